#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "sip/transaction/request_key.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {

// Cancels an incoming call whose core node has failed or restarted, since no other node can relay
// the caller's CANCEL, or whose CANCEL was lost. While the application has not answered, the
// monitor queries that node with OPTIONS (docs/trunk.md). It performs no I/O and reads no clock.
// Not thread-safe.
class RingingMonitor {
 public:
  struct Request {
    Side destination{};  // The flow for a query, and the application for a CANCEL.
    Bytes content;
  };

  // Takes a message that has passed the RequestFilter. Returns false for the response to a query,
  // which is not for the application.
  bool receive_message(MonotonicTime now, const Message& message);
  // Takes a message of the application.
  void record_sent_message(const Message& message);

  std::optional<Request> take_due_request(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }

 private:
  struct Call {
    std::string invite;
    MonotonicTime started_at;
    MonotonicTime due_at;
    std::uint32_t pending_cseq_number = 0;  // Of the latest query, until its response.
    int loss_report_count = 0;              // Since the latest other response.
  };
  using Calls = std::map<std::string, Call, std::less<>>;  // By the Call-ID of the queries.

  void schedule_request(Calls::iterator entry, MonotonicTime due_at);
  void erase_call(Calls::iterator entry);

  Calls calls_;
  std::set<std::pair<MonotonicTime, std::string_view>> deadlines_;  // Views of the keys of calls_.
  std::size_t invite_byte_count_ = 0;
};

}  // namespace sigedge::sip
