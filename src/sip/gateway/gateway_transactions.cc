#include "sip/gateway/gateway_transactions.h"

#include <fmt/format.h>

#include <utility>

#include "sip/message/request_priority.h"

namespace sigedge::sip {
namespace {

// An overloaded core can lose a response without closing its connection.
constexpr Duration kLostResponseTimeout = 7s;
constexpr ShareLimits kGatewayTableLimits{std::size_t{256} << 20, std::size_t{16} << 20};
constexpr std::size_t kGatewaySegmentCount = 256;
// For an INVITE that its CANCEL overtook.
constexpr LocalResponse kCancelled{kRequestTerminated, "cancelled"};
constexpr LocalResponse kCoreBusy{{503, "Service Unavailable"}, "core-busy"};

}  // namespace

GatewayTransactions::GatewayTransactions(GatewayTransactionOutput& output)
    : output_(output), sender_(output), requests_(kGatewayTableLimits, kGatewaySegmentCount) {}

void GatewayTransactions::send_message(MonotonicTime now, const EndpointId& endpoint, Bytes content,
                                       const std::optional<RecipientCells>& cells) {
  const Message message = parse_message(to_string_view(content));
  send_message(now, endpoint, message, std::move(content), cells);
}

void GatewayTransactions::send_message(MonotonicTime now, const EndpointId& endpoint,
                                       const Message& message, Bytes content,
                                       const std::optional<RecipientCells>& cells) {
  if (!message.is_request()) {
    if (absorb_surplus_response(endpoint, message)) return;
    record_response(now, endpoint, message);
  }
  sender_.send_message(now, endpoint, message, std::move(content), cells);
}

Reception GatewayTransactions::receive_request(MonotonicTime now, const EndpointId& endpoint,
                                               const Message& request, const NextHop& next_hop,
                                               IdentityHash identity,
                                               std::optional<std::chrono::seconds> retry_delay) {
  const Reception reception =
      select_reception(now, endpoint, request, next_hop, identity, retry_delay);
  if (reception == Reception::kAbsorb) ++statistics_.absorbed_count;
  return reception;
}

void GatewayTransactions::record_cancel_copies(const EndpointId& endpoint, const Message& cancel,
                                               std::size_t count) {
  if (Record* invite = find_request(endpoint, cancel, "INVITE"))
    invite->has_cancel_copies |= count > 0;
  if (Record* record = find_request(endpoint, cancel, "CANCEL")) {
    record->surplus_response_count = static_cast<std::uint16_t>(count);
  }
}

std::optional<Peer> GatewayTransactions::find_transaction_peer(const EndpointId& endpoint,
                                                               const Message& request) {
  std::string_view method = request.method;
  if (is_idempotent_method(method)) return std::nullopt;
  if (method == "CANCEL" || method == "ACK") method = "INVITE";
  const Record* record = find_request(endpoint, request, method);
  return record == nullptr ? std::nullopt : std::optional(record->next_hop.peer);
}

std::optional<ForwardedRequest> GatewayTransactions::find_earlier_copy(const EndpointId& endpoint,
                                                                       const Message& request) {
  const Record* record = find_request(endpoint, request, request.method);
  if (record == nullptr) return std::nullopt;
  return ForwardedRequest{record->next_hop.peer.address, record->requested_at,
                          record->status_code != 0};
}

std::optional<SocketAddress> GatewayTransactions::find_node_of_unanswered_request(
    const TransactionKey& key) {
  const Record* record = requests_.find_record(key);
  if (record == nullptr || record->progress != RequestProgress::kDelivered ||
      record->status_code != 0 || record->is_cancelled) {
    return std::nullopt;
  }
  return record->next_hop.peer.address;
}

void GatewayTransactions::record_resend(const TransactionKey& key, const NextHop& next_hop) {
  if (Record* record = requests_.find_record(key)) {
    record->has_changed_node |= next_hop.peer.address != record->next_hop.peer.address;
    record->next_hop = next_hop;
    record->progress = RequestProgress::kUnconfirmed;
  }
}

bool GatewayTransactions::has_invite(const EndpointId& endpoint, const Message& message) {
  return find_request(endpoint, message, "INVITE") != nullptr;
}

bool GatewayTransactions::has_invite_changed_node(const EndpointId& endpoint,
                                                  const Message& message) {
  const Record* invite = find_request(endpoint, message, "INVITE");
  return invite != nullptr && invite->has_changed_node;
}

void GatewayTransactions::record_shared_response(const TransactionKey& key,
                                                 std::uint16_t status_code) {
  Record* record = requests_.find_record(key);
  if (record != nullptr && record->status_code < 200) record->status_code = status_code;
}

bool GatewayTransactions::has_unanswered_request(MonotonicTime now) const {
  return requests_.has_matching_record([&](const Record& record) {
    return record.may_have_arrived && record.status_code < 200 &&
           now - record.requested_at < kTransactionTimeout;
  });
}

bool GatewayTransactions::record_progress(const TransactionKey& key, RequestProgress progress) {
  const bool may_have_arrived = progress != RequestProgress::kNotSent;
  Record* record = requests_.find_record(key);
  if (record == nullptr) return may_have_arrived;
  record->progress = progress;
  record->may_have_arrived |= may_have_arrived;
  if (record->may_have_arrived) return true;
  requests_.remove_record(key);
  return false;
}

GatewayTransactions::Record* GatewayTransactions::find_request(const EndpointId& endpoint,
                                                               const Message& message,
                                                               std::string_view method) {
  return requests_.find_record(make_transaction_key(endpoint, message, Side::kFlow, method));
}

bool GatewayTransactions::absorb_surplus_response(const EndpointId& endpoint,
                                                  const Message& response) {
  // A callee that got an INVITE through two nodes refuses only the second (RFC 3261
  // section 8.2.2.2).
  if (response.cseq_method == "INVITE" && response.status_code == 482) {
    return has_invite_changed_node(endpoint, response);
  }
  if (response.cseq_method != "CANCEL" || response.status_code < 200) return false;
  Record* record = find_request(endpoint, response, "CANCEL");
  // Only other nodes have had the CANCEL of a call that still rings.
  if (response.status_code == 481 && (record == nullptr || !record->may_have_arrived)) {
    const Record* invite = find_request(endpoint, response, "INVITE");
    if (invite != nullptr && invite->has_cancel_copies && invite->status_code < 200) return true;
  }
  if (record == nullptr || record->surplus_response_count == 0 ||
      (response.status_code < 300 && record->status_code < 200)) {
    return false;
  }
  --record->surplus_response_count;
  return true;
}

void GatewayTransactions::record_response(MonotonicTime now, const EndpointId& endpoint,
                                          const Message& response) {
  const TransactionKey key =
      make_transaction_key(endpoint, response, Side::kFlow, response.cseq_method);
  Record* record = requests_.find_record(key);
  if (record == nullptr || record->status_code >= 200) return;
  const bool is_invite = response.cseq_method == "INVITE";
  if (std::exchange(record->status_code, response.status_code) == 0) {
    output_.report_response(
        {make_call_key(endpoint, response), key, record->identity, now - record->requested_at});
  }
  if (is_invite) record->expires_at = now + get_record_lifetime(response.status_code < 200);
}

Reception GatewayTransactions::select_reception(MonotonicTime now, const EndpointId& endpoint,
                                                const Message& request, const NextHop& next_hop,
                                                IdentityHash identity,
                                                std::optional<std::chrono::seconds> retry_delay) {
  if (request.method == "ACK") {
    const Record* invite = find_request(endpoint, request, "INVITE");
    return invite != nullptr && invite->rejection != nullptr ? Reception::kAbsorb
                                                             : Reception::kForward;
  }
  if (request.method == "CANCEL") {
    if (Record* invite = find_request(endpoint, request, "INVITE")) invite->is_cancelled = true;
  }
  const TransactionKey key = make_transaction_key(endpoint, request, Side::kFlow, request.method);
  const bool is_invite = request.method == "INVITE";
  const Record* cancel = is_invite ? find_request(endpoint, request, "CANCEL") : nullptr;
  if (Record* record = requests_.find_record(key)) {
    // The core has answered only the CANCEL, so this copy would start a call that nobody cancels.
    if (cancel != nullptr && cancel->status_code >= 200 && record->status_code == 0) {
      record->rejection = &kCancelled;
    }
    return record->rejection != nullptr
               ? reject_request(now, key, request, *record->rejection, record->retry_delay_s)
               : receive_copy(now, request, next_hop, *record);
  }

  const LocalResponse* rejection = retry_delay ? &kCoreBusy : nullptr;
  const auto retry_delay_s = static_cast<std::uint16_t>(retry_delay.value_or(0s).count());
  if (cancel != nullptr) rejection = &kCancelled;
  if (Record* record = requests_.add_record(now, key, identity, get_record_lifetime(is_invite))) {
    record->requested_at = now;
    record->next_hop = next_hop;
    record->rejection = rejection;
    record->retry_delay_s = retry_delay_s;
  } else {
    ++statistics_.overflow_count;
  }
  return rejection != nullptr ? reject_request(now, key, request, *rejection, retry_delay_s)
                              : Reception::kForward;
}

// A core on UDP remembers a transaction after its response, and absorbs a copy itself. One on TCP
// need not (timer J is zero), so it gets a copy only if the request or its response may be lost.
Reception GatewayTransactions::receive_copy(MonotonicTime now, const Message& request,
                                            const NextHop& next_hop, Record& record) {
  if (record.progress == RequestProgress::kQueued) return Reception::kDefer;

  // TCP's acknowledgement does not show that the core has read a request. Only a response does.
  const bool is_connection_lost =
      record.progress != RequestProgress::kDelivered || next_hop != record.next_hop;
  // A node that resumes discards an emergency call, which may have moved to another.
  const bool may_have_lost_request =
      (is_connection_lost || is_emergency_call(request)) && record.status_code == 0;

  const std::string_view method = request.method;
  const bool is_overdue = method != "INVITE" && now >= record.requested_at + kLostResponseTimeout;
  const bool may_have_lost_response =
      (is_connection_lost || is_overdue) && record.status_code < 200;
  // Every core keeps an INVITE until its ACK.
  const bool is_repeatable =
      is_idempotent_method(method) || method == "INVITE" || method == "CANCEL";

  if (next_hop.peer.transport == Transport::kUdp || may_have_lost_request ||
      (may_have_lost_response && is_repeatable)) {
    record.has_changed_node |= next_hop.peer.address != record.next_hop.peer.address;
    record.next_hop = next_hop;
    record.progress = RequestProgress::kQueued;
    return Reception::kForward;
  }
  return Reception::kAbsorb;
}

Reception GatewayTransactions::reject_request(MonotonicTime now, const TransactionKey& key,
                                              const Message& request,
                                              const LocalResponse& rejection,
                                              std::uint16_t retry_delay_s) {
  std::string header_lines = make_reason_header(rejection.reason);
  if (retry_delay_s != 0) header_lines += fmt::format("Retry-After: {}\r\n", retry_delay_s);
  send_message(
      now, key.endpoint,
      make_response(request, rejection.status, fmt::format("{:x}", key.hash), header_lines));
  return Reception::kAbsorb;
}

}  // namespace sigedge::sip
