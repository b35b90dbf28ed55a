#include "sip/message/privacy.h"

#include <algorithm>
#include <string>

namespace sigedge::sip {
namespace {

bool is_private_remote_party(std::string_view element) {
  const std::string_view value =
      get_parameter_value(parse_name_address(element).parameters, "privacy");
  return !value.empty() && !is_any_ignoring_case(value, {"off", "\"off\""});
}

}  // namespace

bool has_anonymous_sender(const Message& message) {
  const std::string_view sender =
      message.get_value(message.is_request() ? HeaderType::kFrom : HeaderType::kTo);
  const auto uri = parse_uri(parse_name_address(sender).uri);
  return uri && (is_equal_ignoring_case(uri->user, "anonymous") ||
                 is_equal_ignoring_case(uri->host_port.host, "anonymous.invalid"));
}

bool is_privacy_requested(const Message& message) {
  bool is_declined = false;
  for (const std::string_view value : message.get_tokens(HeaderType::kPrivacy)) {
    if (is_any_ignoring_case(value, {"id", "header", "user"})) return true;
    is_declined = is_declined || is_equal_ignoring_case(value, "none");
  }
  return std::ranges::any_of(message.get_elements(HeaderType::kRemotePartyId),
                             is_private_remote_party) ||
         (!is_declined && has_anonymous_sender(message));
}

bool is_private_response(const Message& response) {
  const std::string_view parameters = response.top_via.parameters;
  return find_parameter(parameters, kPrivateParameter) ||
         (is_privacy_requested(response) &&
          get_parameter_value(parameters, kPublicParameter) != kPublicDialogValue);
}

void add_identity_privacy(MessageEditor& editor) {
  // "id" comes first, because "critical" must be last.
  std::string values = "id";
  for (const std::string_view value : editor.get_message().get_tokens(HeaderType::kPrivacy)) {
    if (!is_any_ignoring_case(value, {"id", "none"})) append_parts(values, {";", value});
  }
  editor.remove_headers(HeaderType::kPrivacy);
  editor.prepend_header(HeaderType::kPrivacy, {values});
}

void add_presumed_privacy(MessageEditor& editor) {
  add_identity_privacy(editor);
  const Message& message = editor.get_message();
  if (message.is_request() || is_privacy_requested(message)) return;
  editor.insert_after(message.get_elements(HeaderType::kVia, 2).back(),
                      {";", kPresumedPrivacyParameter});
}

}  // namespace sigedge::sip
