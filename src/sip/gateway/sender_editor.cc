#include "sip/gateway/sender_editor.h"

#include <span>

#include "sip/gateway/dialog_contact.h"
#include "sip/message/privacy.h"
#include "sip/message/response.h"
#include "sip/tokens/call_alias.h"

namespace sigedge::sip {
namespace {

std::string join_elements(std::span<const std::string_view> elements) {
  return fmt::to_string(fmt::join(elements, ", "));
}

// Unlike Privacy, From is sure to be the same in a CANCEL.
bool starts_anonymous_call(const Message& message) {
  return message.is_request() && message.method != "REGISTER" && get_to_tag(message).empty() &&
         has_anonymous_sender(message);
}

}  // namespace

SenderEditor::SenderEditor(const KeyRing& key_ring, const EndpointId& endpoint,
                           const std::optional<TokenCells>& cells, MessageEditor& editor,
                           bool is_private, ByteView endpoint_secret)
    : key_ring_(key_ring),
      endpoint_(endpoint),
      cells_(cells),
      editor_(editor),
      is_private_(is_private) {
  const Message& message = editor.get_message();
  if (starts_anonymous_call(message)) {
    core_call_id_ = derive_call_alias(endpoint_secret, message.get_value(HeaderType::kCallId));
  } else if (is_private) {
    core_call_id_ = find_core_call_id(message);
  }
  has_private_tokens_ = core_call_id_ || (is_private && message.method != "REGISTER");
}

void SenderEditor::edit_headers() {
  const Message& message = editor_.get_message();
  if (is_private_ || is_privacy_requested(message)) add_identity_privacy(editor_);
  if (core_call_id_) translate_for_core(editor_, *core_call_id_);
  // It names no target of the dialog, but a phone may add its own to every response.
  if (has_private_tokens_ && message.status_code >= 400)
    editor_.remove_headers(HeaderType::kContact);
  const std::string_view contact = find_dialog_contact(message);
  if (contact.empty()) return;
  if (has_private_tokens_) {
    conceal_contact(editor_, contact,
                    make_token({.contact_uri = std::string(parse_name_address(contact).uri)}));
  } else {
    add_contact_token(editor_, contact, make_token({}));
  }
}

std::string SenderEditor::conceal_vias() {
  return make_token({.vias = take_elements(HeaderType::kVia)});
}

std::string SenderEditor::conceal_request_routes() {
  return make_token({.routes = take_elements(HeaderType::kRecordRoute)});
}

void SenderEditor::conceal_response_routes(std::size_t own_index) {
  auto entries = editor_.get_message().get_elements(HeaderType::kRecordRoute);
  const std::string_view old_token = parse_uri(parse_name_address(entries[own_index]).uri)->user;
  if (!core_call_id_) return editor_.replace_text(old_token, {make_token({})});

  // The other party's requests pass these entries in the opposite order.
  const auto phone_entries = std::span(entries).first(own_index);
  std::ranges::reverse(phone_entries);
  std::string own_entry(entries[own_index]);
  own_entry.replace(old_token.data() - entries[own_index].data(), old_token.size(),
                    make_token({.routes = join_elements(phone_entries)}));
  entries[own_index] = own_entry;
  editor_.remove_headers(HeaderType::kRecordRoute);
  editor_.prepend_header(HeaderType::kRecordRoute,
                         {join_elements(std::span(entries).subspan(own_index))});
}

std::string SenderEditor::take_elements(HeaderType type) {
  if (!core_call_id_) return {};
  editor_.remove_headers(type);
  return join_elements(editor_.get_message().get_elements(type));
}

std::string SenderEditor::make_token(TokenContent content) const {
  content.cells = cells_;
  if (!has_private_tokens_) return make_endpoint_token(key_ring_, endpoint_, content.get_cells());
  const Message& message = editor_.get_message();
  const std::string_view call_id = message.get_value(HeaderType::kCallId);
  content.endpoint = endpoint_;
  if (core_call_id_) content.call_id = call_id;
  return make_private_token(key_ring_, content,
                            {core_call_id_ ? *core_call_id_ : call_id, get_sender_tag(message)});
}

}  // namespace sigedge::sip
