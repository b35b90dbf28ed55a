#include "sip/tokens/call_alias.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "crypto/hash.h"
#include "sip/message/response.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kSuffixSeparator = ".edge.";
constexpr std::size_t kAliasSize = 15;

struct TagSuffix {
  std::string_view text;
  std::string call_id;
};

std::string make_tag_suffix(std::string_view call_id) {
  return std::string(kSuffixSeparator) + encode_base64url(to_byte_view(call_id));
}

// Either party can forge a suffix, so its Call-ID must not be able to end a header.
std::optional<TagSuffix> parse_tag_suffix(std::string_view tag) {
  const std::size_t offset = tag.rfind(kSuffixSeparator);
  if (offset == tag.npos) return std::nullopt;
  TagSuffix suffix{tag.substr(offset)};
  const std::string encoded(suffix.text.substr(kSuffixSeparator.size()));
  if (!absl::WebSafeBase64Unescape(encoded, &suffix.call_id) || suffix.call_id.empty() ||
      !std::ranges::all_of(suffix.call_id, absl::ascii_isgraph)) {
    return std::nullopt;
  }
  return suffix;
}

Parameter get_recipient_tag(const Message& message) {
  const HeaderType type = message.is_request() ? HeaderType::kTo : HeaderType::kFrom;
  return find_parameter(parse_name_address(message.get_value(type)).parameters, "tag")
      .value_or(Parameter{});
}

// Returns nothing unless the header `name` names a dialog whose tag has the suffix.
std::optional<std::string> translate_reference(std::string_view name, std::string_view value) {
  for (const DialogReference& reference : list_header_references(name, value)) {
    const auto suffix = parse_tag_suffix(reference.recipient_tag);
    if (!suffix || reference.call_id.empty()) continue;
    std::size_t call_id_offset = reference.call_id.data() - value.data();
    const std::size_t suffix_offset = suffix->text.data() - value.data();
    if (suffix_offset < call_id_offset) call_id_offset -= suffix->text.size();
    return std::string(value)
        .erase(suffix_offset, suffix->text.size())
        .replace(call_id_offset, reference.call_id.size(), suffix->call_id);
  }
  return std::nullopt;
}

// `uri` may end with "?NAME=VALUE&NAME=VALUE" (RFC 3261 section 19.1.1).
void translate_uri_headers(MessageEditor& editor, std::string_view uri) {
  for (std::size_t offset = uri.find('?'); offset != uri.npos; offset = uri.find('&')) {
    uri.remove_prefix(offset + 1);
    const std::string name = unescape_uri_text(consume_token(uri));
    if (!uri.starts_with('=')) continue;
    const std::string_view value = uri.substr(0, uri.find('&')).substr(1);
    if (const auto translated = translate_reference(name, unescape_uri_text(value))) {
      editor.replace_text(value, {escape_uri_text(*translated, "-_.")});
    }
  }
}

}  // namespace

std::string derive_call_alias(ByteView secret, std::string_view call_id) {
  const Digest digest = compute_hmac(SecretKey(compute_sha256({secret})), {to_byte_view(call_id)});
  return encode_base64url(ByteView(digest).first(kAliasSize));
}

void translate_for_phone(MessageEditor& editor, const TokenContent& token,
                         bool is_in_token_dialog) {
  const Message& message = editor.get_message();
  const std::string_view call_id = message.get_value(HeaderType::kCallId);
  editor.replace_text(
      call_id, {is_in_token_dialog ? token.call_id
                                   : derive_call_alias(to_byte_view(token.call_id), call_id)});
  if (const std::string_view tag = get_sender_tag(message); !tag.empty()) {
    editor.insert_after(tag, {make_tag_suffix(call_id)});
  } else if (message.is_request()) {
    editor.insert_after(message.get_value(HeaderType::kFrom), {";tag=", make_tag_suffix(call_id)});
  }
  if (!message.is_request()) return;
  for (const DialogReference& reference : list_dialog_references(message)) {
    if (reference.call_id.empty()) continue;
    editor.replace_text(reference.call_id, {token.call_id});
    if (reference.sender_tag.empty()) continue;
    editor.insert_after(reference.sender_tag, {make_tag_suffix(reference.call_id)});
  }
}

std::optional<std::string> find_core_call_id(const Message& message) {
  auto suffix = parse_tag_suffix(get_recipient_tag(message).value);
  if (!suffix) return std::nullopt;
  return std::move(suffix->call_id);
}

void translate_for_core(MessageEditor& editor, std::string_view core_call_id) {
  const Message& message = editor.get_message();
  editor.replace_text(message.get_value(HeaderType::kCallId), {core_call_id});
  const Parameter tag = get_recipient_tag(message);
  if (const auto suffix = parse_tag_suffix(tag.value)) {
    editor.remove_text(suffix->text == tag.value ? tag.text : suffix->text);
  }
}

void translate_references_for_core(MessageEditor& editor) {
  for (const Header& header : editor.get_message().headers) {
    if (header.type != HeaderType::kOther) continue;
    if (is_any_ignoring_case(header.name, {"Refer-To", "r"})) {
      translate_uri_headers(editor, parse_name_address(header.value).uri);
    } else if (const auto translated = translate_reference(header.name, header.value)) {
      editor.replace_text(header.value, {*translated});
    }
  }
}

}  // namespace sigedge::sip
