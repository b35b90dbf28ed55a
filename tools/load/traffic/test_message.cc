#include "load/traffic/test_message.h"

#include <fmt/compile.h>

#include <charconv>

namespace sigedge::load {
namespace {

constexpr int kMessageIndexBitCount = 40;
constexpr std::size_t kTagDigitCount = 16;
constexpr std::size_t kMinBodySize = 8;
constexpr std::string_view kCallIdPrefix = "Call-ID: ";

std::uint64_t pack_tag(const MessageTag& tag) {
  return std::uint64_t{tag.lane_index} << kMessageIndexBitCount | tag.message_index;
}

// The result ends before the value of Content-Length.
fmt::memory_buffer format_headers(const MessageEnvelope& envelope) {
  fmt::memory_buffer headers;
  const std::uint64_t tag = pack_tag(envelope.tag);
  fmt::format_to(fmt::appender(headers),
                 FMT_COMPILE("MESSAGE sip:peer@load.test SIP/2.0\r\n"
                             "Via: SIP/2.0/TCP {};branch=z9hG4bK{:016x}\r\n"),
                 envelope.sent_by, tag);
  if (!envelope.route_uri.empty()) {
    fmt::format_to(fmt::appender(headers), FMT_COMPILE("Route: <{}>\r\n"), envelope.route_uri);
  }
  headers.append(envelope.extra_headers);
  fmt::format_to(fmt::appender(headers),
                 FMT_COMPILE("Max-Forwards: 70\r\n"
                             "From: <{}>;tag=1\r\n"
                             "To: <sip:peer@load.test>\r\n"
                             "Call-ID: {:016x}\r\n"
                             "CSeq: 1 MESSAGE\r\n"
                             "Content-Type: text/plain\r\n"
                             "Content-Length: "),
                 envelope.sender_uri, tag);
  return headers;
}

// Returns the 8 printable characters of the body that start at `offset`. They depend on
// `body_size`, so a truncated body is detected.
std::uint64_t get_body_word(const MessageTag& tag, std::size_t body_size, std::size_t offset) {
  constexpr std::uint64_t kOddMultiplier = 0x9e37'79b9'7f4a'7c15;
  std::uint64_t word =
      (pack_tag(tag) * kOddMultiplier + (body_size << 20) + offset) * kOddMultiplier;
  word ^= word >> 29;
  return (word & 0x1f1f'1f1f'1f1f'1f1f) | 0x4040'4040'4040'4040;
}

}  // namespace

Bytes make_test_message(const MessageEnvelope& envelope, std::size_t message_size) {
  fmt::memory_buffer headers = format_headers(envelope);
  const std::size_t header_size = headers.size() + std::string_view("65536\r\n\r\n").size();
  const std::size_t body_size = std::max(message_size, header_size + kMinBodySize) - header_size;
  fmt::format_to(fmt::appender(headers), FMT_COMPILE("{:5}\r\n\r\n"), body_size);

  Bytes message(headers.size() + body_size + sizeof(std::uint64_t));
  std::memcpy(message.data(), headers.data(), headers.size());
  for (std::size_t offset = 0; offset < body_size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = get_body_word(envelope.tag, body_size, offset);
    std::memcpy(&message[headers.size() + offset], &word, sizeof(word));
  }
  message.resize(headers.size() + body_size);
  return message;
}

std::string format_message_tag(const MessageTag& tag) {
  return fmt::format("{:016x}", pack_tag(tag));
}

std::optional<MessageTag> find_message_tag(std::string_view text) {
  const std::size_t offset = text.find(kCallIdPrefix);
  if (offset == std::string_view::npos) return std::nullopt;
  const std::string_view digits = text.substr(offset + kCallIdPrefix.size(), kTagDigitCount);
  std::uint64_t tag = 0;
  if (digits.size() != kTagDigitCount ||
      std::from_chars(digits.begin(), digits.end(), tag, 16).ptr != digits.end()) {
    return std::nullopt;
  }
  return MessageTag{static_cast<std::uint32_t>(tag >> kMessageIndexBitCount),
                    tag % (std::uint64_t{1} << kMessageIndexBitCount)};
}

std::optional<MessageTag> find_rejected_tag(const sip::Message& message) {
  if (message.status_code < 300 || message.cseq_method != "MESSAGE") return std::nullopt;
  return find_message_tag(message.text);
}

bool is_not_sent_response(const sip::Message& response) {
  const sip::Header* const reason = response.find_header("Sigedge-Reason");
  return reason != nullptr && reason->value != "timeout" && reason->value != "phone-silent";
}

std::optional<MessageTag> verify_test_message(const sip::Message& message) {
  const std::optional<MessageTag> tag = find_message_tag(message.text);
  const sip::Header* const content_type = message.find_header("Content-Type");
  if (!tag || !message.is_valid() || message.method != "MESSAGE" ||
      message.request_uri != "sip:peer@load.test" || message.cseq_number != 1 ||
      message.get_value(sip::HeaderType::kTo) != "<sip:peer@load.test>" ||
      content_type == nullptr || content_type->value != "text/plain" ||
      message.body.size() < kMinBodySize) {
    return std::nullopt;
  }
  const std::string_view body = message.body;
  for (std::size_t offset = 0; offset < body.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = get_body_word(*tag, body.size(), offset);
    const std::size_t remaining_size = body.size() - offset;
    // The first comparison has a constant size, and compiles to one instruction.
    if (remaining_size >= sizeof(word) ? std::memcmp(&body[offset], &word, sizeof(word)) != 0
                                       : std::memcmp(&body[offset], &word, remaining_size) != 0) {
      return std::nullopt;
    }
  }
  return tag;
}

}  // namespace sigedge::load
