#include "sip/message/canonical_form.h"

#include <algorithm>

#include "sip/message/characters.h"

namespace sigedge::sip {
namespace {

bool resembles_content_length(const Header& header) {
  return is_equal_ignoring_case(header.name, "Content_Length");
}

// Kamailio accepts fewer characters in a name than RFC 3261, and always parses Retry-After.
bool can_stop_parser(const Header& header) {
  const auto is_refused = [](char character) {
    return character == '!' || character == '%' || character == '*' || character == '`' ||
           character == '\'';
  };
  return header.type == HeaderType::kOther && (is_equal_ignoring_case(header.name, "Retry-After") ||
                                               std::ranges::any_of(header.name, is_refused));
}

bool has_optional_whitespace(std::string_view via_list) {
  while (!via_list.empty()) {
    const std::string_view via = consume_element(via_list);
    const std::size_t index = find_any<' ', '\t'>(via);
    if (index != via.size() &&
        (via[index] == '\t' || find_any<' ', '\t'>(via, index + 1) != via.size())) {
      return true;
    }
  }
  return false;
}

bool needs_rewrite(const Header& header) {
  return header.line[header.name.size()] != ':' ||
         find_any<'\n'>(header.line) != header.line.size() - 1 ||
         (header.type == HeaderType::kVia && has_optional_whitespace(header.value));
}

void append_via(std::string& output, std::string_view element) {
  const auto via = parse_via(element);
  if (!via) return append_parts(output, {element});
  append_parts(output, {"SIP/2.0/", via->transport, " "});
  std::copy_if(via->sent_by.host.data(), via->parameters.data(), std::back_inserter(output),
               [](char character) { return character != ' ' && character != '\t'; });
  std::string_view parameters = via->parameters;
  while (const auto parameter = consume_parameter(parameters)) {
    append_parts(output,
                 {";", parameter->name, parameter->value.empty() ? "" : "=", parameter->value});
  }
}

void append_header(std::string& output, const Header& header) {
  if (resembles_content_length(header)) return;
  if (!needs_rewrite(header)) return append_parts(output, {header.line});
  append_parts(output, {header.name, ": "});
  const std::string value = unfold_lines(header.value);
  if (header.type != HeaderType::kVia) return append_parts(output, {value, kCrlf});
  for (std::string_view list = value; !list.empty();) {
    append_via(output, consume_element(list));
    output += list.empty() ? kCrlf : ", ";
  }
}

}  // namespace

std::optional<std::string> make_canonical_text(const Message& message) {
  const std::string_view start_line(message.text.data(),
                                    message.headers.front().line.data() - kCrlf.size());
  const bool lacks_space = !message.is_request() && start_line.find(' ') == start_line.rfind(' ');
  if (!lacks_space && std::ranges::none_of(message.headers, [](const Header& header) {
        return needs_rewrite(header) || resembles_content_length(header) || can_stop_parser(header);
      })) {
    return std::nullopt;
  }
  std::string text;
  append_parts(text, {start_line, lacks_space ? " " : "", kCrlf});
  for (const bool is_last_group : {false, true}) {
    for (const Header& header : message.headers) {
      if (can_stop_parser(header) == is_last_group) append_header(text, header);
    }
  }
  append_parts(text, {kCrlf, message.body});
  return text;
}

}  // namespace sigedge::sip
