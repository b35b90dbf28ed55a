#include "sip/message/response.h"

#include <fmt/format.h>

#include <utility>

namespace sigedge::sip {

Bytes make_response(const Message& request, Status status, std::string_view to_tag,
                    std::string_view header_lines) {
  using enum HeaderType;
  std::string response = fmt::format("SIP/2.0 {} {}\r\n", status.code, status.reason_phrase);
  const bool is_trying = status.code == 100;
  bool needs_tag = !is_trying && get_to_tag(request).empty();
  for (const Header& header : request.headers) {
    const HeaderType type = header.type;
    if (type == kVia || type == kFrom || type == kTo || type == kCallId || type == kCSeq ||
        (is_trying && is_equal_ignoring_case(header.name, "Timestamp"))) {
      // The receiver's framer could take a continuation line for Content-Length.
      append_parts(response, {header.name, ": ", unfold_lines(header.value)});
      if (type == kTo && std::exchange(needs_tag, false)) append_parts(response, {";tag=", to_tag});
      response += kCrlf;
    }
  }
  append_parts(response, {header_lines, "Content-Length: 0\r\n\r\n"});
  return copy_bytes(to_byte_view(response));
}

std::string_view get_to_tag(const Message& message) {
  return get_parameter_value(parse_name_address(message.get_value(HeaderType::kTo)).parameters,
                             "tag");
}

std::string_view get_sender_tag(const Message& message) {
  if (!message.is_request()) return get_to_tag(message);
  return get_parameter_value(parse_name_address(message.get_value(HeaderType::kFrom)).parameters,
                             "tag");
}

}  // namespace sigedge::sip
