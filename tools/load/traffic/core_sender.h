#pragma once

#include <deque>

#include "load/generator/lane_state.h"
#include "net/tcp.h"
#include "sip/message/message.h"

namespace sigedge::load {

// The sending half of the simulated core, for one lane. It selects gateways as the shipped Kamailio
// does: by a hash of the Call-ID, among those that answer its probes with 200 and whose own probes
// say that they are preferred. It repeats a request that is unanswered at any other gateway. It
// tries one other gateway after a 503, refuses the requests that an overloaded gateway has asked it
// to, and sends a connection's unfinished requests again if it is closed or its TCP acknowledges
// nothing.
//
// Each region's core uses only that region's gateways, and fails with them. The other regions'
// cores then take over its requests, the unfinished ones too, until one of its gateways answers a
// probe with 200. Not thread-safe.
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
    std::size_t index = 0;
    std::size_t gateway_index = 0;
    std::optional<net::TcpStream> stream;
    std::deque<checker::MessageIndex> sent_indexes;  // From the oldest that is still in flight.
    std::uint64_t acknowledged_byte_count = 0;
    MonotonicTime progressed_at;
  };

  struct Gateway {
    std::size_t region_index = 0;
    std::vector<Connection*> established;
    MonotonicTime unanswered_since = kNoDeadline;  // Of its probes.
    bool is_available = true;
    std::uint32_t admitted_percent = 100;
    MonotonicTime admitted_at;
  };

  // Returns the gateways for new requests. It is empty if none has a connection.
  [[nodiscard]] std::vector<Gateway*> list_candidates(std::size_t region_index);
  [[nodiscard]] bool has_core_failed(std::size_t region_index, MonotonicTime now) const;
  [[nodiscard]] bool is_preferred(const Gateway& gateway, MonotonicTime now) const;
  void send_probes();
  void repeat_unanswered_messages(Connection& connection, MonotonicTime now);
  void flush_messages();
  void write_message(Connection& connection, checker::MessageIndex index);
  void handle_response(const Connection& connection, const sip::Message& response);
  // Closes the connections that have timed out, and opens the missing ones.
  void check_connections();
  void open_connection(Connection& connection);
  void close_connection(Connection& connection);
  void resend_messages(std::deque<checker::MessageIndex>& indexes);
  void append_index(std::deque<checker::MessageIndex>& indexes, checker::MessageIndex index);

  LaneState& state_;
  MessageFactory make_message_;
  std::deque<Connection> connections_;
  std::vector<Gateway> gateways_;
  std::deque<checker::MessageIndex> unsent_indexes_;
  net::DeferredTask flush_task_;
  net::Timer reconnect_timer_;
  net::Timer probe_timer_;
};

}  // namespace sigedge::load
