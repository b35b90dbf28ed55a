#pragma once

#include "crypto/openssl_pointer.h"
#include "net/memory_bio.h"
#include "net/tcp.h"
#include "net/tls_credentials.h"

namespace sigedge {

using TlsTicket = OpensslPointer<SSL_SESSION, SSL_SESSION_free>;

// A TLS client connection that can resume a session. It does not verify the server, which would
// cost only the load generator.
class TlsPhone {
 public:
  struct Callbacks {
    net::Task on_established;
    std::function<void(std::string_view plaintext)> on_plaintext;
    std::function<void(const Error&)> on_error;
  };

  // `ticket` may be null.
  TlsPhone(net::EventLoop& loop, const net::TlsContext& context, const SocketAddress& address,
           const IpAddress& source_ip, SSL_SESSION* ticket, Callbacks callbacks)
      : callbacks_(std::move(callbacks)),
        ssl_(SSL_new(net::TlsSession::get_native_context(context))),
        stream_(loop, address,
                {.on_data = [this](ByteView data) { return handle_ciphertext(data); },
                 .on_close = callbacks_.on_error},
                {.retains_queue_capacity = false, .source_ip = source_ip}) {
    net::attach_buffers(*ssl_, buffers_);
    SSL_set_verify(ssl_.get(), SSL_VERIFY_NONE, nullptr);
    SSL_clear_options(ssl_.get(), SSL_OP_NO_TICKET);
    if (ticket != nullptr) SSL_set_session(ssl_.get(), TlsTicket(SSL_SESSION_dup(ticket)).get());
    SSL_connect(ssl_.get());
    flush_output();
  }

  [[nodiscard]] SocketAddress get_address() const { return stream_.get_local_address(); }
  [[nodiscard]] bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  [[nodiscard]] SSL_SESSION* get_ticket() const { return SSL_get0_session(ssl_.get()); }

  void send_bytes(ByteView bytes) {
    SIGEDGE_CHECK(SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0);
    flush_output();
  }

 private:
  void flush_output() { stream_.write(std::exchange(buffers_.output, {})); }

  std::size_t handle_ciphertext(ByteView ciphertext) {
    buffers_.input = ciphertext;
    const bool was_established = SSL_is_init_finished(ssl_.get()) == 1;
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> plaintext;
    int size = 0;
    while ((size = SSL_read(ssl_.get(), plaintext.data(), plaintext.size())) > 0) {
      callbacks_.on_plaintext({plaintext.data(), static_cast<std::size_t>(size)});
    }
    if (SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ) {
      callbacks_.on_error(make_error("TLS failed: {}", net::take_openssl_error()));
    }
    flush_output();
    if (!was_established && SSL_is_init_finished(ssl_.get()) == 1) callbacks_.on_established();
    return ciphertext.size();
  }

  Callbacks callbacks_;
  net::BioBuffers buffers_;
  OpensslPointer<SSL, SSL_free> ssl_;
  net::TcpStream stream_;
};

}  // namespace sigedge
