#pragma once

#include <variant>

#include "listener/websocket_framer.h"
#include "listener/websocket_upgrade.h"
#include "sip/message/stream_framer.h"

namespace sigedge::listener {

enum class ClientTransport : std::uint8_t { kTls, kWebSocket };

// Converts between a client's plaintext and SIP messages. It performs no I/O, and
// holds no buffer between messages.
class MessageStream {
 public:
  using FrameCallback = std::function<void(const sip::Frame&)>;

  // `origin_policy` applies to a WebSocket, and its list must outlive the stream.
  MessageStream(ClientTransport transport, const OriginPolicy& origin_policy);

  // `on_frame` also gets pings, and may call write_message(). An error ends the input.
  Result<> process_input(ByteView input, const FrameCallback& on_frame, const ByteSink& sink);
  // Requires is_open().
  void write_message(ByteView message, const ByteSink& sink) const;
  // Tells the client that the listener closes the connection.
  void write_close(const ByteSink& sink) const;

  // False until a WebSocket's upgrade.
  [[nodiscard]] bool is_open() const { return !std::holds_alternative<Upgrade>(state_); }
  [[nodiscard]] bool has_partial_message() const;

 private:
  struct Upgrade {
    OriginPolicy origin_policy;
    std::string request;
  };

  Result<> process_upgrade(ByteView input, const FrameCallback& on_frame, const ByteSink& sink);
  Result<> process_sip_stream(ByteView input, const FrameCallback& on_frame);

  std::variant<sip::StreamFramer, Upgrade, WebSocketFramer> state_;
};

}  // namespace sigedge::listener
