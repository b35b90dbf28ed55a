#pragma once

#include <memory>

#include "listener/tls_records.h"

namespace sigedge::listener {

// The server side of WebSocket framing (RFC 6455 section 5), on wslay. A wslay context has 8 kB of
// buffers, so one exists only while a message is incomplete.
class WebSocketFramer {
 public:
  WebSocketFramer();
  WebSocketFramer(WebSocketFramer&&) noexcept;
  ~WebSocketFramer();

  // Passes each complete message to `on_message`, which may call write_message(), and answers
  // control frames through `sink`. An error, which includes the peer's Close, ends the input.
  Result<> process_input(ByteView input, const ByteSink& on_message, const ByteSink& sink);
  [[nodiscard]] bool has_partial_message() const { return context_ != nullptr; }

  static void write_message(ByteView message, const ByteSink& sink);
  static void write_close(const ByteSink& sink);

 private:
  struct Context;
  std::unique_ptr<Context> context_;
};

}  // namespace sigedge::listener
