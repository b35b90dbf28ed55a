#pragma once

#include <deque>

#include "load/lane_state.h"
#include "net/tcp.h"

namespace sigedge::load {

// The sending half of the simulated core, for one lane. It spreads requests over connections to
// the gateways. Like a core that gets a transport error, it sends a closed connection's unfinished
// requests again on another. Not thread-safe.
class CoreSender {
 public:
  using MessageFactory = std::function<Bytes(checker::MessageIndex, std::size_t gateway_index)>;

  // `state` must outlive the sender.
  CoreSender(LaneState& state, MessageFactory make_message);

  void send_message(checker::MessageIndex index);
  // The message is in no ledger, and is sent at most once.
  void send_untracked_message(const std::function<Bytes(std::size_t gateway_index)>& make_message);

 private:
  struct Connection {
    std::size_t gateway_index = 0;
    std::optional<net::TcpStream> stream;
    std::deque<checker::MessageIndex> sent_indexes;  // From the oldest that is still in flight.
  };

  void flush_messages();
  void open_missing_connections();
  void open_connection(Connection& connection);
  void close_connection(Connection& connection);
  void resend_messages(std::deque<checker::MessageIndex>& indexes);
  void append_index(std::deque<checker::MessageIndex>& indexes, checker::MessageIndex index);

  LaneState& state_;
  MessageFactory make_message_;
  std::deque<Connection> connections_;
  std::vector<Connection*> established_;
  std::deque<checker::MessageIndex> unsent_indexes_;
  net::DeferredTask flush_task_;
  net::Timer reconnect_timer_;
};

}  // namespace sigedge::load
