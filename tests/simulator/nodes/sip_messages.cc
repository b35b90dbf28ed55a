#include "simulator/nodes/sip_messages.h"

#include <charconv>

namespace sigedge::simulator {
namespace {

std::size_t parse_index(std::string_view text) {
  std::size_t index = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), index).ec != std::errc{}) {
    throw Violation("P4", "a message has '{}' instead of an index", text);
  }
  return index;
}

}  // namespace

std::string make_body(std::size_t index, std::size_t size) {
  // The period is a prime, so that no two fragments of a message are equal.
  constexpr std::size_t kPeriod = 251;
  std::string body(std::min(size, kPeriod), '\0');
  for (std::size_t offset = 0; offset < body.size(); ++offset) {
    body[offset] = static_cast<char>(index + offset);
  }
  while (body.size() < size) body.append(body, 0, size - body.size());
  return body;
}

Bytes make_request(const Host& sender, const RequestFields& fields) {
  return copy_bytes(to_byte_view(fmt::format(
      "{0} sip:{1} SIP/2.0\r\n"
      "Via: SIP/2.0/TCP {2};branch=z9hG4bK{3};copy={4}\r\n"
      "Max-Forwards: 70\r\n"
      "From: <sip:sender@{1}>;tag=1\r\n"
      "To: <sip:recipient@{1}>\r\n"
      "Call-ID: {3}\r\n"
      "CSeq: 1 {0}\r\n"
      "{5}Content-Length: {6}\r\n\r\n{7}",
      fields.method, "example.test", to_string(sender.address), fields.index, fields.copy_index,
      fields.header_lines, fields.body_size, make_body(fields.index, fields.body_size))));
}

std::size_t get_request_index(const sip::Message& message) {
  return parse_index(message.get_value(sip::HeaderType::kCallId));
}

std::size_t get_copy_index(const sip::Message& message) {
  const std::string_view via = message.get_elements(sip::HeaderType::kVia).back();
  return parse_index(sip::get_parameter_value(via.substr(via.find(';')), "copy"));
}

std::string_view get_local_reason(const sip::Message& response) {
  const sip::Header* header = response.find_header("Sigedge-Reason");
  return header == nullptr ? "" : header->value;
}

bool reports_not_sent(const sip::Message& response) {
  const std::string_view reason = get_local_reason(response);
  return response.status_code >= 300 && !reason.empty() && reason != "timeout";
}

}  // namespace sigedge::simulator
