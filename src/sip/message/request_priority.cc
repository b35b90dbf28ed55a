#include "sip/message/request_priority.h"

#include "sip/message/characters.h"
#include "sip/transaction/proxied_message.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

// The numbers and their notations are those that the shipped core routes by default.
bool is_emergency_uri(std::string_view target) {
  constexpr std::string_view kServicePrefix = "urn:service:sos";
  static constexpr CharacterSet kFirstCharacters = {"0123456789().-%"};
  const std::string_view user = target.substr(target.find(':') + 1);
  if (is_equal_ignoring_case(target.substr(0, kServicePrefix.size()), kServicePrefix)) return true;
  const std::string_view escaped_number = user.substr(0, find_any<'@', ';'>(user));
  if (escaped_number.empty() || !kFirstCharacters.contains(escaped_number.front())) return false;
  std::string number = unescape_uri_text(escaped_number);
  std::erase_if(number, [](char character) {
    return std::string_view("().-").find(character) != std::string_view::npos;
  });
  return is_any_ignoring_case(number, {"112", "911", "999", "000"});
}

}  // namespace

bool is_emergency_call(const Message& message) {
  return is_initial_invite(message) && is_emergency_uri(message.request_uri);
}

bool has_emergency_recipient(const Message& message) {
  return is_emergency_uri(parse_name_address(message.get_value(HeaderType::kTo)).uri);
}

MessagePriority get_message_priority(const Message& message) {
  if (!message.is_valid() || !message.is_request() || message.method == "ACK" ||
      message.method == "CANCEL" || is_in_dialog(message) ||
      is_emergency_uri(message.request_uri)) {
    return MessagePriority::kNormal;
  }
  return message.method == "INVITE" ? MessagePriority::kNewCall : MessagePriority::kNewRequest;
}

MessagePriority get_downlink_priority(const Message& message) {
  static const std::string kTokenParameter = fmt::format(";{}=", kViaTokenParameter);
  const MessagePriority priority = get_message_priority(message);
  if (priority != MessagePriority::kNewCall) return priority;
  // The top Via is the core's, or this gateway's own.
  const auto is_phone_via = [&](const Header& header) {
    return header.type == HeaderType::kVia &&
           header.value.find(kTokenParameter) != std::string_view::npos &&
           header.value.data() != message.get_value(HeaderType::kVia).data();
  };
  return std::ranges::any_of(message.headers, is_phone_via) ? MessagePriority::kNormal : priority;
}

std::optional<MessagePriority> RefusableRequests::select_priority(MonotonicTime now,
                                                                  const Message& message) {
  for (; !expirations_.empty() && expirations_.front().first <= now; expirations_.pop_front()) {
    states_.erase(expirations_.front().second);
  }
  const MessagePriority priority = get_message_priority(message);
  const bool is_ack = message.method == "ACK";
  if (priority == MessagePriority::kNormal && !is_ack) return priority;
  const auto entry = states_.find(make_request_key(message, is_ack ? "INVITE" : message.method));
  if (entry == states_.end()) return priority;
  if (entry->second == State::kRefused) return std::nullopt;
  entry->second = State::kRepeated;
  return MessagePriority::kNormal;
}

void RefusableRequests::record_sent_request(MonotonicTime now, std::uint64_t message_number,
                                            const Message& request) {
  const RequestKey key = make_request_key(request, request.method);
  states_[key] = State::kSentOnce;
  expirations_.emplace_back(now + get_record_lifetime(false), key);
  pending_requests_[message_number] = {
      key, make_response(request, {503, "Service Unavailable"}, encode_hex(ByteView(key).first(8)),
                         "Sigedge-Reason: overload\r\n")};
}

Bytes RefusableRequests::complete_send(std::uint64_t message_number, bool is_refused) {
  auto request = pending_requests_.extract(message_number);
  if (request.empty() || !is_refused) return {};
  const auto entry = states_.find(request.mapped().key);
  if (entry == states_.end() || entry->second != State::kSentOnce) return {};
  entry->second = State::kRefused;
  return std::move(request.mapped().refusal);
}

}  // namespace sigedge::sip
