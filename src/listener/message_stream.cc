#include "listener/message_stream.h"

#include "sip/message/syntax.h"

namespace sigedge::listener {
namespace {

constexpr std::string_view kEmptyLine = "\r\n\r\n";

}  // namespace

MessageStream::MessageStream(ClientTransport transport, const OriginPolicy& origin_policy) {
  if (transport == ClientTransport::kWebSocket) state_.emplace<Upgrade>(Upgrade{origin_policy});
}

Result<> MessageStream::process_input(ByteView input, const FrameCallback& on_frame,
                                      const ByteSink& sink) {
  if (!is_open()) return process_upgrade(input, on_frame, sink);
  auto* const websocket = std::get_if<WebSocketFramer>(&state_);
  if (websocket == nullptr) return process_sip_stream(input, on_frame);
  // Each WebSocket message is one SIP message, with or without Content-Length (RFC 7118 section 5).
  const auto deliver_message = [&](ByteView message) {
    const std::string_view text = to_string_view(message);
    if (text == kEmptyLine) return on_frame({sip::FrameType::kPing});
    if (!sip::trim_whitespace(text).empty()) on_frame({sip::FrameType::kMessage, text});
  };
  return websocket->process_input(input, deliver_message, sink);
}

void MessageStream::write_message(ByteView message, const ByteSink& sink) const {
  if (std::holds_alternative<WebSocketFramer>(state_)) {
    WebSocketFramer::write_message(message, sink);
  } else {
    sink(message);
  }
}

void MessageStream::write_close(const ByteSink& sink) const {
  if (std::holds_alternative<WebSocketFramer>(state_)) WebSocketFramer::write_close(sink);
}

bool MessageStream::has_partial_message() const {
  if (const auto* framer = std::get_if<sip::StreamFramer>(&state_)) {
    return framer->get_unread_size() != 0;
  }
  return !is_open() || std::get<WebSocketFramer>(state_).has_partial_message();
}

Result<> MessageStream::process_upgrade(ByteView input, const FrameCallback& on_frame,
                                        const ByteSink& sink) {
  auto& upgrade = std::get<Upgrade>(state_);
  const std::size_t previous_size = upgrade.request.size();
  upgrade.request += to_string_view(input);
  const std::size_t end_index =
      upgrade.request.find(kEmptyLine, previous_size - std::min(previous_size, kEmptyLine.size()));
  if (std::min(end_index, upgrade.request.size()) > kMaxUpgradeRequestSize) {
    return make_error("HTTP request exceeds the limit of {} bytes", kMaxUpgradeRequestSize);
  }
  if (end_index == std::string::npos) return {};
  const std::size_t size = end_index + kEmptyLine.size();
  const UpgradeDecision decision = answer_upgrade_request(
      std::string_view{upgrade.request}.substr(0, size), upgrade.origin_policy);
  sink(to_byte_view(decision.response));
  if (!decision.result) return decision.result;
  state_.emplace<WebSocketFramer>();
  return process_input(input.subspan(size - previous_size), on_frame, sink);
}

// Unlike a core's connection, this one has a single sender, so an oversized message ends it.
Result<> MessageStream::process_sip_stream(ByteView input, const FrameCallback& on_frame) {
  auto& framer = std::get<sip::StreamFramer>(state_);
  framer.append_bytes(to_string_view(input));
  bool is_oversized = false;
  while (const auto frame = is_oversized ? std::nullopt : framer.read_frame()) {
    on_frame(*frame);
    is_oversized = frame->type == sip::FrameType::kOversized;
  }
  if (is_oversized || framer.get_unread_size() > kMaxApplicationMessageSize) {
    return make_error("SIP message exceeds the limit of {} bytes", kMaxApplicationMessageSize);
  }
  if (framer.has_failed()) return Error{"SIP message has no valid Content-Length"};
  framer.release_empty_buffer();
  return {};
}

}  // namespace sigedge::listener
