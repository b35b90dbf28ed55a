#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "load/listeners/listener_fleet.h"

namespace sigedge::load {

// Returns the simulated core's response to a request of a listener's phone. It challenges a
// REGISTER that has neither an asserted identity nor credentials.
Bytes answer_listener_request(const sip::Message& request);

// The simulated core's transactions with the listeners' phones. It repeats an unanswered request
// with the timers of RFC 3261, each time through the next gateway, and tries one other gateway
// after a 503. Not thread-safe.
class ListenerCore {
 public:
  // The arguments must outlive the core.
  ListenerCore(ListenerLaneState& state, const ListenerFleet& fleet);

  // `index` is that of a downlink request in the ledger.
  void send_request(checker::MessageIndex index);
  // Takes a message that a gateway has sent on any connection.
  void handle_message(const sip::Message& message, MonotonicTime received_at);
  void run_due_work(MonotonicTime now);

 private:
  struct Connection {
    std::optional<net::TcpStream> stream;
    bool is_established = false;
  };
  struct Transaction {
    std::size_t gateway_index = 0;  // Of the latest copy.
    std::uint32_t copy_count = 0;
    std::uint32_t not_sent_count = 0;
    Duration timeout = 500ms;
    bool has_failed_over = false;
  };

  void open_connections();
  void send_copy(checker::MessageIndex index, Transaction& transaction);
  void handle_response(checker::MessageIndex index, const sip::Message& response, RunTime time);

  ListenerLaneState& state_;
  const ListenerFleet& fleet_;
  std::string core_address_;
  std::deque<Connection> connections_;  // By gateway index.
  absl::flat_hash_map<checker::MessageIndex, Transaction> transactions_;
  std::set<std::pair<MonotonicTime, checker::MessageIndex>> timeouts_;
  net::Timer reconnect_timer_;
};

}  // namespace sigedge::load
