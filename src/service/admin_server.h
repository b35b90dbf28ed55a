#pragma once

#include <functional>
#include <memory>

#include "base/socket_address.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"
#include "service/metrics.h"

namespace sigedge::service {

// Returns the reason why the process cannot serve, as an error.
using ReadinessCheck = std::function<Result<>()>;

// Takes over a connection whose first byte, which is still unread, starts a TLS handshake.
using TlsConnectionHandler = std::function<void(net::FileDescriptor socket)>;

// Serves GET /ready and GET /metrics on an event loop.
class AdminServer {
 public:
  // Takes a socket from net::listen_tcp_socket(). `metrics` must outlive the server.
  AdminServer(net::EventLoop& loop, net::FileDescriptor socket, const MetricsRegistry& metrics,
              ReadinessCheck check_readiness);
  ~AdminServer();

  // A request whose query is "node=" and another name then gets status 421.
  void set_node_name(std::string name);
  void set_tls_handler(TlsConnectionHandler handler);

  [[nodiscard]] SocketAddress get_local_address() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::service
