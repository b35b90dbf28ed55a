#pragma once

#include "messaging/message_types.h"
#include "simulator/nodes/sip_messages.h"

namespace sigedge::simulator {

struct World;

// Checks P4, P5 and I8 on the SIP messages that applications and core nodes send and receive. Each
// method may throw a Violation.
class MessageChecker {
 public:
  explicit MessageChecker(World& world) : world_(world) {}

  // `sender` is `phone` or a core node. Returns the message's index.
  std::size_t record_request(const Host& sender, const Host& phone, std::size_t size);
  // An application answers a request. Returns the response's index.
  std::size_t record_response(std::size_t request_index);
  // These two apply to a message of a phone.
  void record_timeout(std::size_t index);
  void check_completion(std::size_t index, SendOutcome outcome);

  // A gateway has selected a core node for a request. Returns false if one had done so before.
  bool record_submission(std::size_t index) {
    return !std::exchange(messages_[index].has_core_node, true);
  }
  void check_request_at_core(const Host& node, ProcessId gateway, const sip::Message& request);
  void check_response_at_core(const Host& node, const sip::Message& response);
  // A core node concludes that none of its `copy_count` copies of a request was sent.
  void check_final_refusal(std::size_t index, std::size_t copy_count);
  // A phone's flow has delivered `message`, which its application may not get.
  void check_message_at_phone(const Host& phone, const sip::Message& message);
  void check_request_at_application(const Host& phone, const sip::Message& request);

  // A gateway loses a proxy or a core node for `duration`. Under a delivery bound, nothing else may
  // make a retransmission reach the core twice.
  void record_gateway_fault(Duration duration);
  // Returns whether the request's sender has received the response of its recipient.
  [[nodiscard]] bool is_answered(std::size_t index) const { return messages_[index].is_answered; }

 private:
  struct Message {
    const Host* sender = nullptr;
    const Host* phone = nullptr;
    std::size_t size = 0;
    std::set<ProcessId> delivering_processes;  // Gateways, or the phone.
    // By copy index, which is always 0 in a message of a phone.
    std::set<std::size_t> delivered_copies;
    std::set<std::size_t> refused_copies;  // A response said that they were not sent.
    std::set<std::pair<ProcessId, std::size_t>> phone_receptions;
    std::vector<std::size_t> response_indexes;  // One for each process of the phone.
    std::optional<SendOutcome> outcome;
    bool has_core_node = false;
    bool has_timed_out = false;
    bool overlaps_gateway_fault = false;
    bool is_answered = false;
  };

  // Returns the index of the request, after checking that one exists.
  [[nodiscard]] std::size_t find_request(const sip::Message& message) const;
  void check_content(const Host& receiver, const sip::Message& request, bool has_right_phone) const;
  void record_delivery(const Host& receiver, std::size_t index, std::size_t copy_index);
  void check_local_response(const Host& receiver, const sip::Message& response);
  void check_refusal(std::size_t index, std::size_t copy_index) const;

  World& world_;
  std::vector<Message> messages_;
  Duration gateway_fault_end_{};
};

}  // namespace sigedge::simulator
