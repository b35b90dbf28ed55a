#include "load/listeners/listener_connection.h"

#include <charconv>

#include "base/byte_io.h"

namespace sigedge::load {
namespace {

constexpr std::string_view kPongText = "\r\n";
constexpr std::string_view kHeaderSectionEnd = "\r\n\r\n";
// RFC 6455 section 5.2.
constexpr std::uint8_t kFinalTextFrame = 0x81;
constexpr std::uint8_t kFinalBinaryFrame = 0x82;
constexpr std::uint8_t kMaskFlag = 0x80;
constexpr std::uint8_t kShortLengthCode = 126;
constexpr std::uint8_t kLongLengthCode = 127;

}  // namespace

ListenerConnection::ListenerConnection(net::EventLoop& loop, SSL_CTX& context,
                                       const TlsPhone::Options& options, bool uses_websocket,
                                       Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      uses_websocket_(uses_websocket),
      tls_(loop, context, options,
           {[this] { handle_established(); },
            [this](std::string_view text) { handle_plaintext(text); }, callbacks_.on_close}) {}

void ListenerConnection::send_message(ByteView message) {
  if (!uses_websocket_) return tls_.send_bytes(message);
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_u8(kFinalTextFrame);
  if (message.size() < kShortLengthCode) {
    writer.write_u8(kMaskFlag | message.size());
  } else if (message.size() <= UINT16_MAX) {
    writer.write_u8(kMaskFlag | kShortLengthCode);
    writer.write_u16(message.size());
  } else {
    writer.write_u8(kMaskFlag | kLongLengthCode);
    writer.write_u64(message.size());
  }
  constexpr ByteArray<4> kMask = {0x37, 0xfa, 0x21, 0x3d};
  writer.write_bytes(kMask);
  const MutableByteView payload = writer.reserve_bytes(message.size());
  for (std::size_t index = 0; index < message.size(); ++index) {
    payload[index] = message[index] ^ kMask[index % kMask.size()];
  }
  tls_.send_bytes(frame);
}

void ListenerConnection::handle_established() {
  if (!uses_websocket_) return callbacks_.on_open();
  tls_.send_bytes(
      to_byte_view("GET / HTTP/1.1\r\nHost: edge.load.test\r\nUpgrade: websocket\r\n"
                   "Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
                   "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: sip\r\n\r\n"));
}

void ListenerConnection::handle_plaintext(std::string_view text) {
  input_ += text;
  std::string_view input = input_;
  for (std::size_t size = 1; size > 0 && !input.empty(); input.remove_prefix(size)) {
    if (awaits_upgrade_) {
      size = read_upgrade_response(input);
    } else {
      size = uses_websocket_ ? read_websocket_frame(input) : read_stream_message(input);
    }
  }
  input_ = std::string(input);
}

std::size_t ListenerConnection::read_upgrade_response(std::string_view input) {
  const std::size_t end_index = input.find(kHeaderSectionEnd);
  if (end_index == std::string_view::npos) return 0;
  if (input.starts_with("HTTP/1.1 101 ")) {
    awaits_upgrade_ = false;
    callbacks_.on_open();
  }
  return end_index + kHeaderSectionEnd.size();
}

std::size_t ListenerConnection::read_websocket_frame(std::string_view input) {
  ByteReader reader(to_byte_view(input));
  const std::uint8_t first_byte = reader.read_u8();
  std::uint64_t size = reader.read_u8();
  if (size >= kShortLengthCode)
    size = size == kShortLengthCode ? reader.read_u16() : reader.read_u64();
  const ByteView payload = reader.read_bytes(size);
  if (!reader.is_valid()) return 0;
  // The end of the connection follows a Close frame.
  if (first_byte == kFinalTextFrame || first_byte == kFinalBinaryFrame) {
    deliver_text(to_string_view(payload));
  }
  return input.size() - reader.peek_remaining().size();
}

std::size_t ListenerConnection::read_stream_message(std::string_view input) {
  std::size_t size = kPongText.size();
  if (!input.starts_with(kPongText)) {
    constexpr std::string_view kLengthName = "\r\nContent-Length:";
    const std::size_t end_index = input.find(kHeaderSectionEnd);
    if (end_index == std::string_view::npos) return 0;
    const std::string_view digits = input.substr(
        std::min(end_index, input.find_first_of("0123456789", input.find(kLengthName))));
    std::size_t body_size = 0;
    std::from_chars(digits.begin(), digits.end(), body_size);
    size = end_index + kHeaderSectionEnd.size() + body_size;
  }
  if (size > input.size()) return 0;
  deliver_text(input.substr(0, size));
  return size;
}

void ListenerConnection::deliver_text(std::string_view text) {
  if (text == kPongText) return callbacks_.on_pong();
  callbacks_.on_message(sip::parse_message(text));
}

}  // namespace sigedge::load
