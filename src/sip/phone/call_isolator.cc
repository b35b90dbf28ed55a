#include "sip/phone/call_isolator.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/byte_io.h"
#include "crypto/hash.h"
#include "sip/message/dialog_reference.h"
#include "sip/message/privacy.h"
#include "sip/message/response.h"

namespace sigedge::sip {
namespace {

// The scope of a private token is a hash.
constexpr std::uint64_t kPublicScope = 0;
constexpr std::uint64_t kPrivateDialogScope = 1;
constexpr std::size_t kMinScopeCount = 8192;

}  // namespace

CallIsolator::CallIsolator(RandomSource& random)
    : prefix_(fmt::format("{:016x}", random.generate_u64())) {}

Bytes CallIsolator::isolate_message(ByteView content) {
  const std::string_view text = to_string_view(content);
  const Message request = parse_message(text);
  const std::optional<Scope> scope = find_request_scope(request);
  if (!request.is_request() || !scope) return copy_bytes(content);

  std::vector<const char*> positions;
  const std::string_view call_id = find_call_id(request.get_value(HeaderType::kCallId));
  const std::uint64_t key = hash_identifier(call_id);
  const bool is_initial = get_to_tag(request).empty();
  // An INVITE's copy, CANCEL or PRACK can cross the response that makes its dialog private.
  const bool continues_request =
      (is_initial || request.method == "PRACK") && initial_requests_.find_scope(key) == scope;
  if (!continues_request && has_other_scope(key, *scope)) {
    positions.push_back(call_id.data());
  } else if (is_initial) {
    initial_requests_.set_scope(key, *scope);
  }
  // With a private token, the gateway has verified the references.
  for (const DialogReference& reference : list_dialog_references(request)) {
    if (scope == kPublicScope && !reference.call_id.empty() &&
        has_other_scope(hash_identifier(reference.call_id), *scope)) {
      positions.push_back(reference.call_id.data());
    }
  }

  std::ranges::sort(positions);
  std::string result;
  const char* start = text.data();
  for (const char* position : positions) {
    result.append(std::exchange(start, position), position).append(prefix_);
  }
  return copy_bytes(to_byte_view(result.append(start, text.data() + text.size())));
}

void CallIsolator::record_sent_message(const Message& message) {
  const bool is_initial_request =
      message.is_request() && message.method != "CANCEL" && get_to_tag(message).empty();
  // The caller may have a public copy of an answer whose privacy is presumed, and use its tokens.
  const bool is_answer = message.cseq_method == "INVITE" && message.status_code / 100 == 2 &&
                         find_request_scope(message) &&
                         !find_parameter(message.top_via.parameters, kPresumedPrivacyParameter);
  if (!message.is_valid() || (!is_initial_request && !is_answer)) return;

  const std::uint64_t key = hash_identifier(find_call_id(message.get_value(HeaderType::kCallId)));
  if (is_initial_request ? is_privacy_requested(message) : is_private_response(message)) {
    private_dialogs_.set_scope(key, kPrivateDialogScope);
  } else if (is_initial_request) {
    // After 433, a phone may repeat its call with the same Call-ID and without privacy.
    private_dialogs_.erase_scope(key);
    initial_requests_.set_scope(key, kPublicScope);
  }
}

Bytes CallIsolator::restore_message(ByteView content) const {
  const std::string_view text = to_string_view(content);
  const std::string_view section = text.substr(0, text.find("\r\n\r\n"));
  std::string result;
  std::size_t start = 0;
  for (std::size_t index = section.find(prefix_); index != section.npos;
       index = section.find(prefix_, start)) {
    result += section.substr(start, index - start);
    start = index + prefix_.size();
  }
  return copy_bytes(start == 0 ? content : to_byte_view(result.append(text.substr(start))));
}

// Some phones ignore the letter case of a Call-ID, and a quoted one may have escapes.
std::uint64_t CallIsolator::hash_identifier(std::string_view identifier) const {
  std::string text = prefix_;
  for (const char character : unescape_uri_text(identifier)) {
    if (character != '\\') text += absl::ascii_tolower(character);
  }
  const Digest digest = compute_sha256({to_byte_view(text)});
  return ByteReader(digest).read_u64();
}

// Returns nothing in a private dialog that the gateway has verified.
std::optional<CallIsolator::Scope> CallIsolator::find_request_scope(const Message& message) const {
  const std::string_view parameters = message.top_via.parameters;
  if (find_parameter(parameters, kPublicParameter)) return kPublicScope;
  const std::string_view token_id = get_parameter_value(parameters, kPrivateParameter);
  return token_id.empty() ? std::nullopt : std::optional(hash_identifier(token_id));
}

bool CallIsolator::has_other_scope(std::uint64_t key, Scope scope) const {
  return private_dialogs_.find_scope(key) ||
         initial_requests_.find_scope(key).value_or(scope) != scope;
}

std::optional<CallIsolator::Scope> CallIsolator::ScopeTable::find_scope(std::uint64_t key) const {
  for (const auto* scopes : {&newer_scopes_, &older_scopes_}) {
    if (const auto entry = scopes->find(key); entry != scopes->end()) return entry->second;
  }
  return std::nullopt;
}

void CallIsolator::ScopeTable::set_scope(std::uint64_t key, Scope scope) {
  if (newer_scopes_.size() == kMinScopeCount) older_scopes_ = std::exchange(newer_scopes_, {});
  newer_scopes_[key] = scope;
}

void CallIsolator::ScopeTable::erase_scope(std::uint64_t key) {
  older_scopes_.erase(key);
  newer_scopes_.erase(key);
}

}  // namespace sigedge::sip
