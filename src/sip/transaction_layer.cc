#include "sip/transaction_layer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace sigedge::sip {
namespace {

using StoredMessages = TransactionRecord::Messages;

// A requester's last copy can spend the send timeout on the flow.
constexpr Duration kRecordLifetime = kTransactionTimeout + timing::kSendTimeout;
// Timer C ends a ringing call whose core node has died, so it exceeds the core's 3 minutes.
constexpr Duration kRingingTimeout = 190s;
constexpr Duration kRingingRecordLifetime = kRingingTimeout + kRecordLifetime;
// Precedes the phone's own timeout, whose 408 would end an established call.
constexpr Duration kResponseTimeout = kTransactionTimeout - 2s;
// An overloaded core can lose a response without closing its connection.
constexpr Duration kLostResponseTimeout = 7s;
// A running phone responds to an INVITE within 200 ms (RFC 3261 section 17.2.1), and to another
// request within 3.5 s (RFC 4320 section 4.1).
constexpr Duration kSilentPhoneInviteTimeout = 5s;
constexpr Duration kSilentPhoneTimeout = 10s;

constexpr ShareLimits kAgentTableLimits{std::size_t{64} << 20, std::size_t{64} << 20};
constexpr ShareLimits kGatewayTableLimits{std::size_t{256} << 20, std::size_t{16} << 20};
constexpr std::size_t kGatewaySegmentCount = 256;

// Executing one of these twice, even on two nodes, has the effect of executing it once.
bool is_idempotent_method(std::string_view method) {
  return method == "BYE" || method == "REGISTER" || method == "OPTIONS";
}

Duration get_record_lifetime(bool may_ring) {
  return may_ring ? kRingingRecordLifetime : kRecordLifetime;
}

Side get_opposite_side(Side side) { return side == Side::kPeer ? Side::kFlow : Side::kPeer; }

}  // namespace

TransactionLayer::TransactionLayer(TransactionRole role, TransactionOutput& output)
    : is_agent_(role == TransactionRole::kAgent),
      output_(output),
      sender_(output),
      table_(is_agent_ ? kAgentTableLimits : kGatewayTableLimits,
             is_agent_ ? 1 : kGatewaySegmentCount) {}

void TransactionLayer::send_message(MonotonicTime now, const EndpointId& endpoint,
                                    Transport source_transport, Bytes content) {
  const Message message = parse_message(to_string_view(content));
  const bool is_admitted = message.is_request()
                               ? admit_peer_request(now, endpoint, message, source_transport)
                               : admit_peer_response(now, endpoint, message, source_transport);
  if (is_admitted) sender_.send_message(now, endpoint, message, std::move(content));
}

std::optional<UndeliveredMessage> TransactionLayer::complete_send(
    MonotonicTime now, const TransactionKey& key, std::optional<SendOutcome> outcome) {
  return sender_.complete_send(now, key, outcome);
}

Reception TransactionLayer::receive_message(MonotonicTime now, const EndpointId& endpoint,
                                            const Message& message, const NextHop& next_hop,
                                            IdentityHash identity) {
  Reception reception = Reception::kForward;
  if (message.method == "ACK") {
    if (!admit_ack(endpoint, message, Side::kFlow)) reception = Reception::kAbsorb;
  } else if (message.is_request()) {
    reception = receive_request(now, endpoint, message, next_hop, identity);
  } else if (is_agent_ && !admit_response(now, endpoint, message, Side::kPeer,
                                          next_hop.peer.transport == Transport::kUdp)) {
    reception = Reception::kAbsorb;
  }
  if (reception == Reception::kAbsorb) ++statistics_.absorbed_count;
  return reception;
}

std::optional<Peer> TransactionLayer::find_transaction_peer(const EndpointId& endpoint,
                                                            const Message& request) {
  std::string_view method = request.method;
  if (is_idempotent_method(method)) return std::nullopt;
  if (method == "CANCEL" || method == "ACK") method = "INVITE";
  const TransactionRecord* record =
      table_.find_record(make_transaction_key(endpoint, request, Side::kFlow, method));
  return record == nullptr ? std::nullopt : std::optional(record->next_hop.peer);
}

void TransactionLayer::record_progress(const TransactionKey& key, RequestProgress progress) {
  TransactionRecord* record = table_.find_record(key);
  if (record == nullptr) return;
  record->progress = progress;
  record->may_have_arrived |= progress != RequestProgress::kNotSent;
  if (!record->may_have_arrived) table_.remove_record(key);
}

void TransactionLayer::watch_response(const TransactionKey& key) {
  if (TransactionRecord* record = table_.find_record(key)) record->is_response_watched = true;
}

void TransactionLayer::handle_timeout(MonotonicTime now) {
  table_.remove_expired_records(now);
  while (const auto expiration = timers_.take_expiration(now)) handle_expiration(now, *expiration);
}

MonotonicTime TransactionLayer::get_next_deadline() const {
  return std::min(table_.get_next_deadline(), timers_.get_next_deadline());
}

// A request is repeated until its response arrives, even after the flow has delivered it: the other
// hop may be UDP, and a gateway may fail while it holds the response.
bool TransactionLayer::admit_peer_request(MonotonicTime now, const EndpointId& endpoint,
                                          const Message& request, Transport source_transport) {
  if (!is_agent_) return true;
  if (request.method == "ACK") return admit_ack(endpoint, request, Side::kPeer);

  const bool is_invite = request.method == "INVITE";
  const TransactionKey key = make_transaction_key(endpoint, request, Side::kPeer, request.method);
  if (const TransactionRecord* record = table_.find_record(key)) {
    if (!record->messages || record->messages->latest_response.empty()) return true;
    const bool is_answered = is_invite || record->has_final_response();
    transmit_message(now, endpoint, Side::kPeer, record->messages->latest_response);
    return !is_answered;
  }
  if (!table_.add_record(now, key, {}, get_record_lifetime(is_invite))) {
    ++statistics_.overflow_count;
  }
  start_timers(now, key, request,
               {.destination = Side::kFlow,
                .retransmits = source_transport == Transport::kTcp,
                .timeout = kResponseTimeout});
  return true;
}

bool TransactionLayer::admit_peer_response(MonotonicTime now, const EndpointId& endpoint,
                                           const Message& response, Transport source_transport) {
  if (!admit_response(now, endpoint, response, Side::kFlow, source_transport == Transport::kTcp)) {
    return false;
  }
  if (!is_agent_ || response.status_code < 200) return true;
  TransactionRecord* record = table_.find_record(
      make_transaction_key(endpoint, response, Side::kFlow, response.cseq_method));
  if (record != nullptr && record->messages && !record->messages->merged_request.empty()) {
    Bytes copy =
        copy_response(response, parse_message(to_string_view(record->messages->merged_request)));
    table_.store_message(*record, &StoredMessages::merged_request, {});
    send_message(now, endpoint, source_transport, std::move(copy));
  }
  return true;
}

Reception TransactionLayer::receive_request(MonotonicTime now, const EndpointId& endpoint,
                                            const Message& request, const NextHop& next_hop,
                                            IdentityHash identity) {
  const TransactionKey key = make_transaction_key(endpoint, request, Side::kFlow, request.method);
  if (TransactionRecord* record = table_.find_record(key)) {
    return receive_repeated_request(now, endpoint, request, next_hop, *record);
  }

  const bool is_invite = request.method == "INVITE";
  if (TransactionRecord* record =
          table_.add_record(now, key, identity, get_record_lifetime(is_invite))) {
    record->next_hop = next_hop;
  } else {
    ++statistics_.overflow_count;
  }
  if (is_invite &&
      table_.find_record(make_transaction_key(endpoint, request, Side::kFlow, "CANCEL"))) {
    answer_request(now, key, request, Side::kFlow, {487, "Request Terminated"}, "cancelled");
    return Reception::kAbsorb;
  }
  if (!is_agent_) return Reception::kForward;

  if (absorb_merged_request(now, key, request)) return Reception::kAbsorb;
  start_timers(now, key, request,
               {.destination = Side::kPeer,
                .retransmits = next_hop.peer.transport == Transport::kUdp,
                .timeout = is_invite ? kSilentPhoneInviteTimeout : kSilentPhoneTimeout});
  return Reception::kForward;
}

Reception TransactionLayer::receive_repeated_request(MonotonicTime now, const EndpointId& endpoint,
                                                     const Message& request,
                                                     const NextHop& next_hop,
                                                     TransactionRecord& record) {
  if (record.messages && !record.messages->latest_response.empty()) {
    transmit_message(now, endpoint, Side::kFlow, record.messages->latest_response);
  }
  if (is_agent_ || record.is_answered_locally) return Reception::kAbsorb;
  if (record.progress == RequestProgress::kQueued) return Reception::kDefer;

  // A peer on UDP remembers a transaction after its response, and absorbs the copy itself. One on
  // TCP need not (timer J is zero), except that it keeps an INVITE until the ACK.
  const std::string_view method = request.method;
  const bool is_overdue =
      method != "INVITE" && now >= record.expires_at - kRecordLifetime + kLostResponseTimeout;
  const bool may_have_lost_response =
      !record.has_final_response() && (is_overdue || next_hop != record.next_hop);
  const bool is_repeatable =
      is_idempotent_method(method) || method == "INVITE" || method == "CANCEL";
  const bool has_arrived =
      record.progress == RequestProgress::kDelivered || record.status_code != 0;
  if (next_hop.peer.transport == Transport::kUdp ||
      (is_repeatable && (may_have_lost_response || !has_arrived))) {
    record.next_hop = next_hop;
    record.progress = RequestProgress::kQueued;
    return Reception::kForward;
  }
  return has_arrived ? Reception::kAbsorb : Reception::kDefer;
}

// A core that gets no timely response through one gateway tries another, with a new branch. After a
// failure response, an equal request is a new attempt instead, as in a hunt group.
bool TransactionLayer::absorb_merged_request(MonotonicTime now, const TransactionKey& key,
                                             const Message& request) {
  if (request.method == "CANCEL") return false;
  const TransactionKey merge_key = make_merge_key(key.endpoint, request);
  const TransactionRecord* link = table_.find_record(merge_key);
  TransactionRecord* original = link == nullptr || link->original_hash == key.hash
                                    ? nullptr
                                    : table_.find_record({key.endpoint, link->original_hash});
  if (original == nullptr || original->status_code >= 300) {
    TransactionRecord* new_link = table_.add_record(now, merge_key, {}, kRecordLifetime);
    if (new_link != nullptr) new_link->original_hash = key.hash;
    return false;
  }

  if (is_initial_invite(request)) {
    answer_request(now, key, request, Side::kFlow, {482, "Loop Detected"}, "merged");
  } else if (!original->has_final_response()) {
    table_.store_message(*original, &StoredMessages::merged_request, request.text);
  } else if (const Bytes& response = original->messages->latest_response; !response.empty()) {
    send_message(now, key.endpoint, Transport::kUdp,
                 copy_response(parse_message(to_string_view(response)), request));
  }
  return true;
}

bool TransactionLayer::admit_ack(const EndpointId& endpoint, const Message& ack, Side requester) {
  timers_.stop_timers(make_transaction_key(endpoint, ack, requester, "ACK"));
  const TransactionRecord* invite =
      table_.find_record(make_transaction_key(endpoint, ack, requester, "INVITE"));
  return invite == nullptr || !invite->is_answered_locally;
}

bool TransactionLayer::admit_response(MonotonicTime now, const EndpointId& endpoint,
                                      const Message& response, Side requester,
                                      bool needs_retransmission) {
  const bool is_invite = response.cseq_method == "INVITE";
  const bool is_final = response.status_code >= 200;
  const TransactionKey key =
      make_transaction_key(endpoint, response, requester, response.cseq_method);
  if (TransactionRecord* record = table_.find_record(key)) {
    // Each final response to an INVITE needs its ACK.
    if (record->has_final_response()) return !is_agent_ || (is_invite && is_final);
    record->status_code = response.status_code;
    if (std::exchange(record->is_response_watched, false)) {
      const MonotonicTime requested_at = record->expires_at - get_record_lifetime(is_invite);
      output_.report_response(now, record->identity, now - requested_at);
    }
    if (is_invite) record->expires_at = now + get_record_lifetime(!is_final);
    if ((is_agent_ || record->is_answered_locally) &&
        !table_.store_message(*record, &StoredMessages::latest_response, response.text)) {
      ++statistics_.overflow_count;
    }
  }
  if (!is_agent_) return true;

  if (is_final) {
    timers_.stop_timers(key);
  } else if (is_invite) {
    timers_.restart_timeout(now, key, kRingingTimeout);
  } else {
    timers_.extend_timers(key, kResponseTimeout);
  }
  // The callee itself repeats a 2xx response, on any transport.
  if (is_invite && response.status_code >= 300 && needs_retransmission) {
    start_timers(now, make_transaction_key(endpoint, response, requester, "ACK"), response,
                 {.destination = requester, .retransmits = true});
  }
  return true;
}

void TransactionLayer::start_timers(MonotonicTime now, const TransactionKey& key,
                                    const Message& message, TransactionTimers::Schedule schedule) {
  if (message.method == "INVITE") schedule.max_interval = kTransactionTimeout;
  if (!timers_.start_timers(now, key, message.text, schedule)) ++statistics_.overflow_count;
}

void TransactionLayer::handle_expiration(MonotonicTime now,
                                         const TransactionTimers::Expiration& expiration) {
  const auto& [key, destination, is_timeout, content] = expiration;
  if (!is_timeout) {
    ++statistics_.retransmission_count;
    return transmit_message(now, key.endpoint, destination, content);
  }
  const Message message = parse_message(to_string_view(content));
  if (!message.is_request()) return;
  const bool is_phone_silent = destination == Side::kPeer;
  answer_request(
      now, key, message, get_opposite_side(destination),
      is_phone_silent ? Status{480, "Temporarily Unavailable"} : Status{504, "Server Time-out"},
      is_phone_silent ? "phone-silent" : "timeout");
  if (message.method == "INVITE") {
    transmit_message(now, key.endpoint, destination, make_cancel(message));
  }
}

void TransactionLayer::answer_request(MonotonicTime now, const TransactionKey& key,
                                      const Message& request, Side requester, Status status,
                                      std::string_view reason) {
  if (TransactionRecord* record = table_.find_record(key)) record->is_answered_locally = true;
  Bytes response =
      make_response(request, status, fmt::format("{:x}", key.hash), make_reason_header(reason));
  admit_response(now, key.endpoint, parse_message(to_string_view(response)), requester,
                 /*needs_retransmission=*/false);
  transmit_message(now, key.endpoint, requester, std::move(response));
}

void TransactionLayer::transmit_message(MonotonicTime now, const EndpointId& endpoint,
                                        Side destination, Bytes content) {
  if (destination == Side::kPeer) return output_.send_to_peer(content);
  const Message message = parse_message(to_string_view(content));
  sender_.send_message(now, endpoint, message, std::move(content));
}

}  // namespace sigedge::sip
