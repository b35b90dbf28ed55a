#include "sip/phone/agent_transactions.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sip/transaction/proxied_message.h"

namespace sigedge::sip {
namespace {

// Precedes the phone's own timeout, whose 408 would end an established call.
constexpr Duration kResponseTimeout = kTransactionTimeout - 2s;
// A running phone responds to an INVITE within 200 ms (RFC 3261 section 17.2.1), and to another
// request within 3.5 s (RFC 4320 section 4.1).
constexpr Duration kSilentPhoneInviteTimeout = 5s;
constexpr Duration kSilentPhoneTimeout = 10s;
// For an app that the core wakes with a push notification (RFC 8599).
constexpr Duration kPushedInviteTimeout = 20s;

constexpr ShareLimits kAgentTableLimits{std::size_t{64} << 20, std::size_t{64} << 20};

bool is_pushed_invite(const Message& request) {
  const auto target = parse_uri(request.request_uri);
  return is_initial_invite(request) && target && find_uri_parameter(*target, "pn-prid");
}

// An agent has one flow, so its keys need no endpoint.
TransactionKey make_agent_key(const Message& message, Side requester, std::string_view method) {
  return make_transaction_key({}, message, requester, method);
}

}  // namespace

AgentTransactions::AgentTransactions(AgentTransactionOutput& output)
    : output_(output), table_(kAgentTableLimits, 1) {}

void AgentTransactions::send_message(MonotonicTime now, Transport source_transport, Bytes content) {
  const Message message = parse_message(to_string_view(content));
  const bool is_admitted =
      message.is_request()
          ? admit_phone_request(now, message, source_transport)
          : admit_response(now, message, Side::kFlow, source_transport == Transport::kTcp);
  if (is_admitted) sender_.send_message(now, {}, message, std::move(content));
}

// The timers answer a request that has failed for good.
void AgentTransactions::complete_send(MonotonicTime now, std::uint64_t message_number,
                                      SendOutcome outcome) {
  if (auto entry = pending_messages_.extract(message_number)) {
    sender_.complete_send(now, entry.mapped().key, outcome, std::move(entry.mapped().content));
  }
}

bool AgentTransactions::receive_message(MonotonicTime now, const Message& message,
                                        Transport phone_transport) {
  const bool is_udp = phone_transport == Transport::kUdp;
  if (!message.is_request()) return admit_response(now, message, Side::kPeer, is_udp);
  if (message.method == "ACK") return admit_ack(message, Side::kFlow);
  const TransactionKey invite_key = make_agent_key(message, Side::kFlow, "INVITE");
  if (is_pushed_invite(message)) {
    start_transaction(now, invite_key, message,
                      {.destination = Side::kPeer,
                       .retransmits = is_udp,
                       .max_interval = 2 * kTimerT1,
                       .timeout = kPushedInviteTimeout});
    return true;
  }
  // An app that wakes later must not ring for a cancelled call.
  if (message.method == "CANCEL" && pushed_invite_keys_.erase(invite_key) != 0) {
    timers_.restart_timeout(now, invite_key, kSilentPhoneInviteTimeout);
  }
  start_transaction(
      now, make_agent_key(message, Side::kFlow, message.method), message,
      {.destination = Side::kPeer,
       .retransmits = is_udp,
       .timeout = message.method == "INVITE" ? kSilentPhoneInviteTimeout : kSilentPhoneTimeout});
  return true;
}

bool AgentTransactions::has_matching_invite(const Message& request) {
  return table_.find_record(make_agent_key(request, Side::kPeer, "INVITE")) != nullptr;
}

void AgentTransactions::handle_connection_close(MonotonicTime now) {
  for (const TransactionKey& key : pushed_invite_keys_) timers_.request_retransmission(now, key);
}

void AgentTransactions::handle_timeout(MonotonicTime now) {
  table_.remove_expired_records(now);
  while (const auto expiration = timers_.take_expiration(now)) handle_expiration(now, *expiration);
}

MonotonicTime AgentTransactions::get_next_deadline() const {
  return std::min(table_.get_next_deadline(), timers_.get_next_deadline());
}

bool AgentTransactions::send_on_flow(FlowMessage message) {
  const auto message_number = output_.send_on_flow(message.content);
  if (message_number) pending_messages_[*message_number] = std::move(message);
  return message_number.has_value();
}

// A request is repeated until its response arrives, even after the flow has delivered it: the other
// hop may be UDP, and a gateway may fail while it holds the response.
bool AgentTransactions::admit_phone_request(MonotonicTime now, const Message& request,
                                            Transport source_transport) {
  if (request.method == "ACK") return admit_ack(request, Side::kPeer);
  const TransactionKey key = make_agent_key(request, Side::kPeer, request.method);
  if (const Record* record = table_.find_record(key)) {
    if (record->latest_response.empty()) return true;
    const bool is_answered = request.method == "INVITE" || record->status_code >= 200;
    transmit_message(now, Side::kPeer, record->latest_response);
    return !is_answered;
  }
  start_transaction(now, key, request,
                    {.destination = Side::kFlow,
                     .retransmits = source_transport == Transport::kTcp,
                     .timeout = kResponseTimeout});
  return true;
}

bool AgentTransactions::admit_ack(const Message& ack, Side requester) {
  timers_.stop_timers(make_agent_key(ack, requester, "ACK"));
  const Record* invite = table_.find_record(make_agent_key(ack, requester, "INVITE"));
  return invite == nullptr || !invite->is_answered_locally;
}

bool AgentTransactions::admit_response(MonotonicTime now, const Message& response, Side requester,
                                       bool needs_retransmission) {
  const bool is_invite = response.cseq_method == "INVITE";
  const bool is_final = response.status_code >= 200;
  const TransactionKey key = make_agent_key(response, requester, response.cseq_method);
  if (Record* record = table_.find_record(key)) {
    if (pushed_invite_keys_.contains(key) &&
        std::ranges::count(response.headers, kPhoneSilentHeader, &Header::line) > 0) {
      timers_.request_retransmission(now, key);
      return false;
    }
    pushed_invite_keys_.erase(key);
    // Each final response to an INVITE needs its ACK.
    if (record->status_code >= 200) return is_invite && is_final;
    record->status_code = response.status_code;
    if (is_invite) record->expires_at = now + get_record_lifetime(!is_final);
    if (requester == Side::kPeer) store_response(*record, response);
  }

  if (is_final) {
    timers_.stop_timers(key);
  } else if (is_invite) {
    timers_.restart_timeout(now, key, kRingingTimeout);
  } else {
    timers_.extend_timers(key, kResponseTimeout);
  }
  // The callee itself repeats a 2xx response, on any transport.
  if (is_invite && response.status_code >= 300 && needs_retransmission &&
      !timers_.start_timers(now, make_agent_key(response, requester, "ACK"), response.text,
                            {.destination = requester, .retransmits = true})) {
    ++statistics_.overflow_count;
  }
  return true;
}

void AgentTransactions::start_transaction(MonotonicTime now, const TransactionKey& key,
                                          const Message& request,
                                          TransactionTimers::Schedule schedule) {
  const bool is_invite = request.method == "INVITE";
  const bool is_pushed = schedule.destination == Side::kPeer && is_pushed_invite(request);
  if (is_invite && !is_pushed) schedule.max_interval = kTransactionTimeout;
  Record* record = table_.add_record(now, key, {}, get_record_lifetime(is_invite));
  const bool has_timers = timers_.start_timers(now, key, request.text, schedule);
  if (record == nullptr || !has_timers) {
    ++statistics_.overflow_count;
  } else if (is_pushed) {
    pushed_invite_keys_.insert(key);
  }
}

void AgentTransactions::store_response(Record& record, const Message& response) {
  const bool is_admitted = table_.set_heap_size(record, response.text.size());
  record.latest_response = is_admitted ? copy_bytes(to_byte_view(response.text)) : Bytes();
  if (!is_admitted) ++statistics_.overflow_count;
}

void AgentTransactions::handle_expiration(MonotonicTime now,
                                          const TransactionTimers::Expiration& expiration) {
  const auto& [key, destination, is_timeout, content] = expiration;
  if (!is_timeout) {
    ++statistics_.retransmission_count;
    return transmit_message(now, destination, content);
  }
  const Message request = parse_message(to_string_view(content));
  if (!request.is_request()) return;

  pushed_invite_keys_.erase(key);
  if (Record* record = table_.find_record(key)) record->is_answered_locally = true;
  const bool is_phone_silent = destination == Side::kPeer;
  const Side requester = is_phone_silent ? Side::kFlow : Side::kPeer;
  const std::string tag = fmt::format("{:x}", key.hash);
  Bytes response = is_phone_silent ? make_response(request, kUnavailable, tag, kPhoneSilentHeader)
                                   : make_response(request, {504, "Server Time-out"}, tag,
                                                   make_reason_header("timeout"));
  admit_response(now, parse_message(to_string_view(response)), requester,
                 /*needs_retransmission=*/false);
  transmit_message(now, requester, std::move(response));
  if (request.method == "INVITE") transmit_message(now, destination, make_cancel(request));
}

void AgentTransactions::transmit_message(MonotonicTime now, Side destination, Bytes content) {
  if (destination == Side::kPeer) return output_.send_to_phone(content);
  const Message message = parse_message(to_string_view(content));
  sender_.send_message(now, {}, message, std::move(content));
}

}  // namespace sigedge::sip
