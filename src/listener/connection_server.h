#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <set>

#include "control/diagnostics/phone_diagnostics.h"
#include "listener/config.h"
#include "listener/connection_metrics.h"
#include "listener/drain.h"
#include "listener/input_limiter.h"
#include "listener/tls_handshake.h"
#include "net/tcp.h"

namespace sigedge::listener {

// What SIGHUP replaces.
struct ServerKeys {
  std::shared_ptr<const TlsServerContext> tls_context;
  std::shared_ptr<const KeyRing> ticket_keys;
};

// A worker's connections, from their acceptance to their end. It passes their SIP messages to and
// from a Router.
class ConnectionServer final : public RouterOutput {
 public:
  // `sockets` has one listening socket for each of config.ports. The references must outlive the
  // server, which uses `router` only from the loop.
  ConnectionServer(net::EventLoop& loop, const ListenerConfig& config,
                   std::vector<net::FileDescriptor> sockets, Router& router,
                   service::MetricsRegistry& metrics, control::PhoneDiagnostics& diagnostics);

  // Also checks all open connections again, as a change of the router's revocations requires.
  void set_keys(ServerKeys keys);
  // A listener that `is_excluded` does not wait for its trunks to return.
  void handle_tick(MonotonicTime now, bool is_excluded);
  // Stops accepting, and closes the connections evenly over config.drain_period.
  void start_drain(MonotonicTime now);

  [[nodiscard]] bool has_connections() const { return !connections_.empty(); }
  [[nodiscard]] Duration get_idle_time(MonotonicTime now, ConnectionId id) const {
    return now - connections_.at(id).last_read_at;
  }

  void send_to_connection(ConnectionId id, ByteView message) override;
  void accept_connection(ConnectionId id, std::string_view identity) override;

 private:
  struct Opening {
    const PortConfig* port = nullptr;
    SocketAddress destination;
    bool awaits_proxy_header = false;
    bool is_queued = false;
    bool has_sent_flight = false;           // Until then, its steps wait their source's turn.
    std::optional<TlsHandshake> handshake;  // From its first step.
  };
  struct Channel {
    TlsRecords records;
    MessageStream messages;
  };
  struct Connection {
    ConnectionId id = 0;
    std::optional<net::TcpStream> stream;
    SocketAddress source;
    std::unique_ptr<Opening> opening;  // Null once `channel` is set.
    std::optional<Channel> channel;
    Bytes input;  // That waits for a handshake step, or for the rest of its record.
    // Set while the connection counts against that identity's share, instead of being admitted.
    std::optional<IdentityHash> identity;
    bool is_closing = false;
    bool is_paused = false;
    bool awaits_pong = false;  // As in `unanswered_pings_`.
    MonotonicTime last_read_at;
    MonotonicTime resume_at;
    MonotonicTime authentication_deadline = kNoDeadline;
    MonotonicTime stall_deadline = kNoDeadline;  // Or that of any flush, if `is_closing`.
    MonotonicTime timer = kNoDeadline;           // As in `timers_`.
  };

  void open_connection(const PortConfig& port, net::FileDescriptor socket,
                       const SocketAddress& peer);
  void admit_connection(MonotonicTime now, Connection& connection);
  void handle_input(Connection& connection, ByteView input);
  void handle_opening_input(MonotonicTime now, Connection& connection, ByteView input);
  void run_handshakes();
  void run_handshake_step(MonotonicTime now, Connection& connection);
  void establish_connection(MonotonicTime now, Connection& connection);
  void authenticate_connection(Connection& connection, std::string_view identity);
  void read_records(MonotonicTime now, Connection& connection, ByteView input);
  void answer_ping(Connection& connection);
  void send_message(Connection& connection, ByteView message);
  // Returns a sink that encrypts for `connection`.
  ByteSink make_plaintext_sink(Connection& connection);
  void write_bytes(Connection& connection, ByteView bytes);
  [[nodiscard]] Result<> check_credential(MonotonicTime now, const Credential& credential) const;

  void update_timer(Connection& connection);
  void handle_timer(MonotonicTime now, Connection& connection);
  void check_next_connections(MonotonicTime now);
  void handle_outage(MonotonicTime now, bool is_excluded);
  [[nodiscard]] std::vector<ConnectionId> list_connections() const;
  void drain_connections(MonotonicTime now, Drain& drain, CloseReason reason, const Error& cause);
  // Any callback may call it: the connection is removed later.
  void close_connection(Connection& connection, CloseReason reason, const Error& cause);
  void release_closed_connections();
  void remove_connection(Connection& connection);

  net::EventLoop& loop_;
  const ListenerConfig& config_;
  Router& router_;
  ConnectionMetrics metrics_;
  control::PhoneDiagnostics& diagnostics_;
  ServerKeys keys_;
  Admission admission_;
  InputLimiter limiter_;
  std::list<net::TcpListener> listeners_;
  absl::node_hash_map<ConnectionId, Connection> connections_;
  ConnectionId last_id_ = 0;
  std::set<std::pair<MonotonicTime, ConnectionId>> timers_;
  std::vector<ConnectionId> closed_connections_;     // The router still has them.
  std::vector<ConnectionId> unchecked_connections_;  // In the current pass over all of them.
  MonotonicTime next_check_at_;
  MonotonicTime next_maintenance_at_;
  std::optional<Drain> drain_;
  MonotonicTime last_served_at_;
  // These two are empty while the worker has a trunk.
  std::optional<Drain> outage_drain_;
  std::vector<ConnectionId> unanswered_pings_;
  // The first runs handshakes in the iteration of their input, and the second continues a backlog.
  net::DeferredTask handshake_task_;
  net::Timer handshake_timer_;
  net::DeferredTask release_task_;
};

}  // namespace sigedge::listener
