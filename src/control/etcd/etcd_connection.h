#pragma once

#include <memory>

#include "control/etcd/etcd_messages.h"
#include "net/tcp.h"
#include "net/tls_session.h"
#include "service/http_parser.h"

namespace sigedge::control {

// An HTTPS connection to one etcd member, carrying one request at a time.
class EtcdConnection {
 public:
  struct Callbacks {
    // More of the response has arrived. `response` is valid until the next request.
    std::function<void(service::ParsedHttpMessage& response)> on_progress;
    // The owner must destroy the connection.
    std::function<void(const Error& reason)> on_failure;
  };

  // `tls_context` must outlive the connection.
  EtcdConnection(net::EventLoop& loop, const SocketAddress& address,
                 const net::TlsContext& tls_context, Callbacks callbacks);

  void send_request(const EtcdRequest& request);

 private:
  void handle_ciphertext(ByteView ciphertext);
  void flush_request();

  SocketAddress address_;
  const net::TlsContext& tls_context_;
  Callbacks callbacks_;
  std::string unsent_request_;
  std::optional<service::HttpParser> parser_;
  net::TlsSession session_;
  net::TcpStream stream_;
};

}  // namespace sigedge::control
