#include "sip/dialog_reference.h"

#include <algorithm>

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

}  // namespace

std::vector<DialogReference> list_dialog_references(const Message& request) {
  std::vector<DialogReference> references;
  for (const Header& header : request.headers) {
    std::vector<std::string_view> call_ids;
    if (is_any_ignoring_case(header.name, {"Replaces", "Join", "Target-Dialog"})) {
      call_ids = {header.value};
    } else if (request.method == "SUBSCRIBE" && is_any_ignoring_case(header.name, {"Event", "o"})) {
      call_ids = list_parameter_values(header.value, {"call-id"});
    }
    if (call_ids.empty()) continue;
    const auto tags = list_parameter_values(header.value, {"to-tag", "local-tag"});
    for (const std::string_view call_id : call_ids) {
      references.push_back({find_call_id(call_id), tags.size() == 1 ? tags.front() : ""});
    }
  }
  return references;
}

std::string_view find_call_id(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("\"< \t"), text.size()));
  return text.substr(0, text.find_first_of("\"> \t\r;,"));
}

}  // namespace sigedge::sip
