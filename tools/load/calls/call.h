#pragma once

#include <array>
#include <map>
#include <set>

#include "checker/checks/call_judge.h"
#include "load/calls/call_answer.h"
#include "load/calls/call_messages.h"

namespace sigedge::load {

enum class Party : std::uint8_t { kCaller, kCallee };

template <typename T>
using PerParty = checker::EnumArray<T, Party::kCallee>;

inline constexpr std::string_view kVoicemailTag = "voicemail";

// What the two users intend.
struct CallPlan {
  PerParty<std::string> identities;
  PerParty<std::string> device_hosts;
  Duration ring_time{};
  Duration talk_time{};
  bool is_cancelled = false;  // The caller cancels after `ring_time`.
  Party reinvite_sender = Party::kCaller;
  Party bye_sender = Party::kCaller;
};

struct CallMessage {
  Party sender = Party::kCaller;
  Bytes content;
};

// Both user agents of one call: INVITE, 180, 200 and ACK, and at the end a re-INVITE and a BYE.
// Like user agents on TCP, they repeat only a 2xx response, and execute every request that they
// receive. Performs no I/O, and appends the messages to send to `output`.
class Call {
 public:
  // `history` has the fields up to `placed_at`. Sends the INVITE. `output` must outlive the call.
  Call(CallPlan plan, checker::CallHistory history, std::vector<CallMessage>& output);

  void handle_message(checker::RunTime now, Party receiver, const sip::Message& message);
  void handle_timeout(checker::RunTime now);
  // Returns kNever once the call has ended or timed out. A late message can restart it.
  [[nodiscard]] checker::RunTime get_next_deadline() const;

  void record_first_core_node(checker::CoreNodeSet node) { history_.first_core_nodes |= node; }
  void record_core_node(std::size_t core_index) { history_.core_nodes.set(core_index); }
  // Returns the start of the oldest unfinished transaction. Returns kNever without one, and while
  // the callee rings, since a CANCEL must still reach it.
  [[nodiscard]] checker::RunTime get_oldest_transaction_start() const;
  [[nodiscard]] checker::CallHistory get_history() const;

 private:
  struct Request {
    Party sender = Party::kCaller;
    std::string method;
    std::uint32_t cseq_number = 0;

    friend auto operator<=>(const Request&, const Request&) = default;
    // Returns whether it is the initial INVITE or its CANCEL.
    [[nodiscard]] bool is_initial() const;
    [[nodiscard]] std::string format_description() const;
  };

  struct UserAgent {
    Dialog dialog;
    std::uint32_t last_cseq_number = 0;
    std::optional<UnconfirmedAnswer> answer;
    std::uint32_t answer_cseq_number = 0;
  };

  void handle_request(Party receiver, const sip::Message& request);
  void handle_ack(Party receiver, const sip::Message& ack);
  void handle_response(Party receiver, const sip::Message& response);
  void handle_initial_response(const sip::Message& response);
  // Returns nullptr if no request is pending.
  [[nodiscard]] const Request* find_oldest_pending_request() const;
  void stop_ringing(sip::Status status);
  void retransmit_answer(Party party);
  void schedule_request(Party sender, std::string_view method, Duration delay);

  void send_request(const Dialog& dialog, Request request);
  void send_response(Party sender, const sip::Message& request, sip::Status status);
  void record_failure(const Request& request, std::string_view description);

  const CallPlan plan_;
  checker::CallHistory history_;
  std::vector<CallMessage>& output_;
  checker::RunTime now_;
  checker::RunTime last_message_time_{};

  Dialog initial_dialog_;  // The caller's, before any response.
  PerParty<UserAgent> agents_;
  std::string received_invite_;
  bool has_provisional_response_ = false;
  bool has_cancelled_ = false;
  std::set<std::string> answered_tags_;
  std::set<Request> pending_requests_;
  std::set<Request> executed_requests_;
  std::set<Request> refused_requests_;  // Their response said "not sent".
  std::map<Request, checker::RunTime> send_times_;

  checker::RunTime answer_time_ = checker::kNever;
  checker::RunTime cancel_time_ = checker::kNever;
  checker::RunTime next_request_time_ = checker::kNever;
  Request next_request_;
};

}  // namespace sigedge::load
