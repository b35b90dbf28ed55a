#include "sip/message/dialog_reference.h"

#include <algorithm>
#include <iterator>

namespace sigedge::sip {
namespace {

// A Call-ID may contain an unbalanced quotation mark, so unlike consume_parameter(), it takes every
// semicolon for a separator.
std::vector<std::string_view> list_parameter_values(std::string_view text, TextParts names) {
  std::vector<std::string_view> values;
  for (std::size_t index = text.find(';'); index != text.npos; index = text.find(';')) {
    text = trim_whitespace(text.substr(index + 1));
    if (!is_any_ignoring_case(consume_token(text), names)) continue;
    const std::string_view assignment = trim_whitespace(text.substr(0, text.find(';')));
    if (assignment.starts_with('=')) values.push_back(trim_whitespace(assignment.substr(1)));
  }
  return values;
}

std::string_view get_single_value(std::string_view text, TextParts names) {
  const auto values = list_parameter_values(text, names);
  return values.size() == 1 ? values.front() : "";
}

bool is_event_header(std::string_view name) { return is_any_ignoring_case(name, {"Event", "o"}); }

}  // namespace

std::vector<DialogReference> list_dialog_references(const Message& request) {
  std::vector<DialogReference> references;
  for (const Header& header : request.headers) {
    if (request.method != "SUBSCRIBE" && is_event_header(header.name)) continue;
    std::ranges::copy(list_header_references(header.name, header.value),
                      std::back_inserter(references));
  }
  return references;
}

std::vector<DialogReference> list_header_references(std::string_view name, std::string_view value) {
  std::vector<std::string_view> call_ids;
  if (is_any_ignoring_case(name, {"Replaces", "Join", "Target-Dialog"})) {
    call_ids = {value};
  } else if (is_event_header(name)) {
    call_ids = list_parameter_values(value, {"call-id"});
  }
  if (call_ids.empty()) return {};
  std::vector<DialogReference> references(
      call_ids.size(), {.recipient_tag = get_single_value(value, {"to-tag", "local-tag"}),
                        .sender_tag = get_single_value(value, {"from-tag", "remote-tag"})});
  for (std::size_t index = 0; index < call_ids.size(); ++index) {
    references[index].call_id = find_call_id(call_ids[index]);
  }
  return references;
}

std::string_view find_call_id(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("\"< \t"), text.size()));
  return text.substr(0, text.find_first_of("\"> \t\r;,"));
}

}  // namespace sigedge::sip
