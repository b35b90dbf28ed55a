#include "listener/websocket_framer.h"

#include <openssl/asn1.h>
#include <wslay/wslay.h>

#include "crypto/openssl_pointer.h"
#include "net/buffer.h"
#include "protocol/limits.h"

namespace sigedge::listener {
namespace {

// A browser closes the connection at a text message that is not UTF-8.
bool is_utf8(ByteView text) {
  constexpr unsigned long kMaxCodePoint = 0x10ffff;
  while (!text.empty()) {
    unsigned long code_point = text.front();
    const int size =
        code_point < 0x80 ? 1 : UTF8_getc(text.data(), static_cast<int>(text.size()), &code_point);
    if (size <= 0 || code_point > kMaxCodePoint) return false;
    text = text.subspan(size);
  }
  return true;
}

// wslay accepts only masked frames with the shortest encoding of their length.
std::uint64_t compute_frame_size(std::uint64_t payload_size) {
  if (payload_size < 126) return payload_size + 6;
  return payload_size + (payload_size <= UINT16_MAX ? 8 : 14);
}

}  // namespace

struct WebSocketFramer::Context {
  Context() {
    static constexpr wslay_event_callbacks kCallbacks{.recv_callback = read_input,
                                                      .send_callback = write_output,
                                                      .on_frame_recv_start_callback = start_frame,
                                                      .on_msg_recv_callback = deliver_message};
    wslay_event_context_ptr created = nullptr;
    SIGEDGE_CHECK(wslay_event_context_server_init(&created, &kCallbacks, this) == 0);
    native.reset(created);
    wslay_event_config_set_max_recv_msg_length(created, kMaxApplicationMessageSize);
  }

  static ssize_t read_input(wslay_event_context_ptr native, std::uint8_t* buffer,
                            std::size_t capacity, int /*flags*/, void* argument) {
    ByteView& input = static_cast<Context*>(argument)->input;
    if (input.empty()) {
      wslay_event_set_error(native, WSLAY_ERR_WOULDBLOCK);
      return -1;
    }
    const std::size_t size = std::min(capacity, input.size());
    std::copy_n(input.begin(), size, buffer);
    input = input.subspan(size);
    return static_cast<ssize_t>(size);
  }

  static ssize_t write_output(wslay_event_context_ptr /*native*/, const std::uint8_t* data,
                              std::size_t size, int /*flags*/, void* argument) {
    net::append_bytes(static_cast<Context*>(argument)->output, {data, size});
    return static_cast<ssize_t>(size);
  }

  static void start_frame(wslay_event_context_ptr /*native*/,
                          const wslay_event_on_frame_recv_start_arg* frame, void* argument) {
    auto& context = *static_cast<Context*>(argument);
    context.framed_size += compute_frame_size(frame->payload_length);
    if (!wslay_is_ctrl_frame(frame->opcode)) context.is_in_message = true;
  }

  static void deliver_message(wslay_event_context_ptr /*native*/,
                              const wslay_event_on_msg_recv_arg* message, void* argument) {
    if (wslay_is_ctrl_frame(message->opcode)) return;
    auto& context = *static_cast<Context*>(argument);
    context.is_in_message = false;
    (*context.on_message)({message->msg, message->msg_length});
  }

  void flush_output(const ByteSink& sink) {
    wslay_event_send(native.get());
    if (!output.empty()) sink(std::exchange(output, {}));
  }

  OpensslPointer<wslay_event_context, wslay_event_context_free> native;
  ByteView input;
  const ByteSink* on_message = nullptr;
  Bytes output;
  std::uint64_t received_size = 0;
  std::uint64_t framed_size = 0;  // Of the frames whose header has been received.
  bool is_in_message = false;
};

WebSocketFramer::WebSocketFramer() = default;
WebSocketFramer::WebSocketFramer(WebSocketFramer&&) noexcept = default;
WebSocketFramer::~WebSocketFramer() = default;

Result<> WebSocketFramer::process_input(ByteView input, const ByteSink& on_message,
                                        const ByteSink& sink) {
  // wslay allocates for each fragment, including an empty one.
  constexpr std::size_t kMaxReceivedSize = 2 * kMaxApplicationMessageSize;
  if (!context_) context_ = std::make_unique<Context>();
  Context& context = *context_;
  wslay_event_context* const native = context.native.get();
  const ByteSink deliver_message = [&](ByteView message) {
    context.received_size -= std::exchange(context.framed_size, 0);
    on_message(message);
  };
  context.input = input;
  context.on_message = &deliver_message;
  context.received_size += input.size();
  int status = 0;
  while (status == 0 && !context.input.empty() && wslay_event_want_read(native) != 0) {
    status = wslay_event_recv(native);
  }
  if (!context.is_in_message && context.received_size >= context.framed_size) {
    context.received_size -= std::exchange(context.framed_size, 0);
  }
  if (context.received_size > kMaxReceivedSize) {
    wslay_event_queue_close(native, WSLAY_CODE_MESSAGE_TOO_BIG, nullptr, 0);
  }
  context.flush_output(sink);
  if (status != 0 || wslay_event_get_close_sent(native) != 0) {
    return make_error("WebSocket closed with status {}", wslay_event_get_status_code_sent(native));
  }
  if (!context.is_in_message && context.received_size == 0) context_.reset();
  return {};
}

void WebSocketFramer::write_message(ByteView message, const ByteSink& sink) {
  Context context;
  const std::uint8_t opcode = is_utf8(message) ? WSLAY_TEXT_FRAME : WSLAY_BINARY_FRAME;
  const wslay_event_msg frame{opcode, message.data(), message.size()};
  SIGEDGE_CHECK(wslay_event_queue_msg(context.native.get(), &frame) == 0);
  context.flush_output(sink);
}

void WebSocketFramer::write_close(const ByteSink& sink) {
  Context context;
  wslay_event_queue_close(context.native.get(), WSLAY_CODE_GOING_AWAY, nullptr, 0);
  context.flush_output(sink);
}

}  // namespace sigedge::listener
