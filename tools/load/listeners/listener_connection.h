#pragma once

#include "load/listeners/tls_phone.h"
#include "sip/message/message.h"

namespace sigedge::load {

// A phone's SIP connection over TLS, or over WSS (RFC 7118). It shares no code with the listener's
// framing. No callback may destroy it.
class ListenerConnection {
 public:
  struct Callbacks {
    net::Task on_open;
    std::function<void(const sip::Message&)> on_message;
    net::Task on_pong;
    std::function<void(const Error&)> on_close;
  };

  ListenerConnection(net::EventLoop& loop, SSL_CTX& context, const TlsPhone::Options& options,
                     bool uses_websocket, Callbacks callbacks);

  void send_message(ByteView message);
  void send_ping() { send_message(to_byte_view("\r\n\r\n")); }

  [[nodiscard]] const TlsPhone& get_tls() const { return tls_; }

 private:
  void handle_established();
  void handle_plaintext(std::string_view text);
  // These return how many bytes of `input` they have consumed: 0 if it is incomplete.
  std::size_t read_upgrade_response(std::string_view input);
  std::size_t read_websocket_frame(std::string_view input);
  std::size_t read_stream_message(std::string_view input);
  void deliver_text(std::string_view text);

  Callbacks callbacks_;
  bool uses_websocket_;
  bool awaits_upgrade_ = uses_websocket_;
  std::string input_;
  TlsPhone tls_;
};

}  // namespace sigedge::load
