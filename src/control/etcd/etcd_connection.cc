#include "control/etcd/etcd_connection.h"

namespace sigedge::control {

EtcdConnection::EtcdConnection(net::EventLoop& loop, const SocketAddress& address,
                               const net::TlsContext& tls_context, Callbacks callbacks)
    : address_(address),
      tls_context_(tls_context),
      callbacks_(std::move(callbacks)),
      session_(tls_context, net::TlsSide::kClient, {.peer_roles = {net::NodeRole::kControl}}),
      stream_(loop, address,
              {.on_data =
                   [this](ByteView data) {
                     handle_ciphertext(data);
                     return data.size();
                   },
               .on_close = callbacks_.on_failure}) {}

void EtcdConnection::send_request(const EtcdRequest& request) {
  parser_.emplace(/*max_body_size=*/std::size_t{256} << 20);
  // With "hasleader", a member that is cut off from its quorum fails requests and ends watches.
  unsent_request_ = fmt::format(
      "POST {} HTTP/1.1\r\nHost: {}\r\nGrpc-Metadata-Hasleader: true\r\n"
      "Content-Length: {}\r\n\r\n{}",
      request.path, to_string(address_), request.body.size(), request.body);
  flush_request();
}

void EtcdConnection::flush_request() {
  if (session_.is_established()) {
    session_.write_plaintext(to_byte_view(std::exchange(unsent_request_, {})));
  }
  stream_.write(session_.get_output());
  session_.clear_output();
}

void EtcdConnection::handle_ciphertext(ByteView ciphertext) {
  Bytes plaintext;
  Result<> result = session_.process_input(ciphertext, plaintext);
  if (result && session_.is_established())
    result = session_.verify_peer_again(tls_context_, net::read_wall_time());
  flush_request();
  if (result) result = parser_->parse_input(plaintext);
  const Callbacks callbacks = callbacks_;  // Either may destroy this object.
  if (!result) {
    callbacks.on_failure(result.error());
  } else if (!plaintext.empty()) {
    callbacks.on_progress(parser_->get_message());
  }
}

}  // namespace sigedge::control
