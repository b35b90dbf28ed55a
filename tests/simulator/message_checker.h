#pragma once

#include "messaging/message_types.h"
#include "protocol/timing.h"
#include "simulator/host.h"

namespace sigedge::simulator {

struct World;

using timing::kMaxTakeoverDelay;
inline constexpr std::size_t kMinMessageSize = sizeof(std::uint64_t);

// Returns `size` bytes that start with `index` and depend on it throughout.
Bytes make_message_content(std::size_t index, std::size_t size);

// Checks P2, P4, P5 and I8 on the messages that applications and the core send and receive. Each
// method may throw a Violation.
class MessageChecker {
 public:
  explicit MessageChecker(World& world) : world_(world) {}

  // `sender` is `phone` or a gateway. Returns the message's index.
  std::size_t record_send(const Host& sender, const Host& phone, std::size_t size);
  // `receiver` has output `content`, as from or for the phone `identity`. Returns its index.
  std::size_t check_reception(const Host& receiver, std::string_view identity, ByteView content);
  // The message has reached the application or the core.
  void record_delivery(std::size_t index);
  void check_completion(std::size_t index, SendOutcome outcome);

  // P5 lets another gateway repeat what `gateway` has output, and its sender has yet to learn of.
  void record_core_loss(const Host& gateway);
  // While `is_hitless`, every message must arrive without waiting for a timeout.
  void set_hitless(bool is_hitless) { is_hitless_ = is_hitless; }
  // The cluster is saturated: P2 covers no message that is undelivered now, or sent within
  // `duration`.
  void suspend_bound(Duration duration);
  // Call when phones may have lost their last route.
  void update_exemptions();
  // `phone` sends on TCP, which the failure of one of its two proxies must not cause.
  void check_tcp_fallback(const Host& phone) const;
  // Of the messages sent since the bound resumed, 99% must have taken under 500 ms (P8).
  void check_tail_delay() const;
  // Returns whether a message that P2 covers is undelivered.
  [[nodiscard]] bool has_pending_deadline() const;
  [[nodiscard]] bool is_acknowledged(std::size_t index) const {
    return messages_[index].outcome == SendOutcome::kAcknowledged;
  }

 private:
  struct Message {
    const Host* sender = nullptr;
    const Host* phone = nullptr;
    std::size_t size = 0;
    Duration sent_at{};
    std::set<ProcessId> receivers;
    bool may_be_repeated = false;
    bool has_bound = false;  // P2 covers it.
    std::optional<Duration> delivered_at;
    std::optional<SendOutcome> outcome;

    [[nodiscard]] bool is_uplink() const { return sender == phone; }
  };

  void update_exemption(Message& message) const;
  // Returns the time from the send until `time`, less the one-way delay.
  [[nodiscard]] Duration compute_added_delay(const Message& message, Duration time) const;
  void check_hitless_delivery(std::size_t index) const;
  void check_unsent_outcome(std::size_t index) const;
  void check_delivery_deadline(std::size_t index);

  World& world_;
  bool is_hitless_ = false;
  std::vector<Message> messages_;
  Duration bound_resumes_at_{};
};

}  // namespace sigedge::simulator
