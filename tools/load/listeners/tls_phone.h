#pragma once

#include "crypto/openssl_pointer.h"
#include "net/memory_bio.h"
#include "net/tcp.h"
#include "net/tls_credentials.h"

namespace sigedge::load {

using TlsTicket = OpensslPointer<SSL_SESSION, SSL_SESSION_free>;
using TlsClientContext = OpensslPointer<SSL_CTX, SSL_CTX_free>;

// The result does not verify the server, which would cost only the load generator. It has the
// private key of `credentials`, and no certificate.
inline TlsClientContext make_tls_client_context(const net::TlsContext& credentials) {
  TlsClientContext context(SSL_CTX_new(TLS_client_method()));
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // The host's openssl.cnf could select a group that costs ten times as much.
  SIGEDGE_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1 &&
                SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_use_PrivateKey(context.get(),
                                       SSL_CTX_get0_privatekey(
                                           net::TlsSession::get_native_context(credentials))) == 1);
  return context;
}

// A TLS client connection that can resume a session.
class TlsPhone {
 public:
  struct Callbacks {
    net::Task on_established;
    std::function<void(std::string_view plaintext)> on_plaintext;
    std::function<void(const Error&)> on_error;
  };

  struct Options {
    SocketAddress address;
    IpAddress source_ip;
    SSL_SESSION* ticket = nullptr;
    std::function<void(SSL&)> configure_session;  // Optional.
  };

  TlsPhone(net::EventLoop& loop, SSL_CTX& context, const Options& options, Callbacks callbacks)
      : callbacks_(std::move(callbacks)),
        ssl_(SSL_new(&context)),
        stream_(loop, options.address,
                {.on_data = [this](ByteView data) { return handle_ciphertext(data); },
                 .on_close = callbacks_.on_error},
                {.max_queued_bytes = SIZE_MAX,
                 .retains_queue_capacity = false,
                 .source_ip = options.source_ip}) {
    net::attach_buffers(*ssl_, buffers_);
    if (options.configure_session) options.configure_session(*ssl_);
    if (options.ticket != nullptr) {
      SSL_set_session(ssl_.get(), TlsTicket(SSL_SESSION_dup(options.ticket)).get());
    }
    SSL_connect(ssl_.get());
    flush_output();
  }

  [[nodiscard]] SocketAddress get_address() const { return stream_.get_local_address(); }
  [[nodiscard]] bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  [[nodiscard]] SSL_SESSION* get_ticket() const { return SSL_get0_session(ssl_.get()); }
  [[nodiscard]] std::size_t get_queued_byte_count() const {
    return stream_.get_queued_byte_count();
  }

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
      return ciphertext.size();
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

}  // namespace sigedge::load
