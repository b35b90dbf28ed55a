#include "sip/response.h"

#include <fmt/format.h>

namespace sigedge::sip {

Bytes make_response(const Message& request, Status status, std::string_view to_tag) {
  using enum HeaderType;
  fmt::memory_buffer response;
  const fmt::appender output(response);
  fmt::format_to(output, "SIP/2.0 {} {}\r\n", status.code, status.reason_phrase);
  bool needs_tag = get_to_tag(request).empty();
  for (const Header& header : request.headers) {
    const HeaderType type = header.type;
    if (type == kTo && needs_tag) {
      fmt::format_to(output, "{}: {};tag={}\r\n", header.name, header.value, to_tag);
      needs_tag = false;
    } else if (type == kVia || type == kFrom || type == kTo || type == kCallId || type == kCSeq) {
      fmt::format_to(output, "{}: {}\r\n", header.name, header.value);
    }
  }
  fmt::format_to(output, "Content-Length: 0\r\n\r\n");
  return copy_bytes(to_byte_view({response.data(), response.size()}));
}

std::string_view get_to_tag(const Message& message) {
  return get_parameter_value(parse_name_address(message.get_value(HeaderType::kTo)).parameters,
                             "tag");
}

}  // namespace sigedge::sip
