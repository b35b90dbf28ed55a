#include "listener/endpoint_session.h"

#include "protocol/wire/core_node_header.h"
#include "sip/message/privacy.h"

namespace sigedge::listener {
namespace {

constexpr Duration kSweepInterval = 5s;
// What the tables and timers hold for a request, besides its text.
constexpr std::size_t kRequestOverhead = 1024;

bool expects_response(const sip::Message& message) {
  return message.is_request() && message.method != "ACK";
}

}  // namespace

EndpointSession::EndpointSession(const EndpointId& endpoint, RandomSource& random,
                                 FairPool& request_bytes, SessionOutput& output)
    : endpoint_(endpoint), request_bytes_(request_bytes), output_(output), call_isolator_(random) {}

EndpointSession::~EndpointSession() {
  for (const auto& [key, request] : open_requests_) {
    request_bytes_.release(request.identity, request.size);
  }
}

bool EndpointSession::send_message(MonotonicTime now, ConnectionId connection,
                                   IdentityHash identity, Bytes content) {
  now_ = now;
  const sip::Message message = sip::parse_message(to_string_view(content));
  if (expects_response(message)) {
    const sip::RequestKey key = sip::make_request_key(message, message.method);
    const std::size_t size = content.size() + kRequestOverhead;
    if (!open_requests_.contains(key)) {
      if (!request_bytes_.try_acquire(identity, size)) return false;
      open_requests_[key] = {
          .identity = identity, .size = size, .expires_at = now + sip::get_record_lifetime(false)};
    }
    open_requests_[key].connection = connection;
  }
  extend_lifetime(message);
  transactions_.send_message(now, Transport::kTcp, std::move(content));
  return true;
}

void EndpointSession::complete_send(MonotonicTime now, std::uint64_t message_number,
                                    SendOutcome outcome, CoreNodeId core_node) {
  now_ = now;
  const auto send = pending_sends_.extract(message_number);
  if (send.empty()) return;
  if (const auto request =
          send.mapped() ? open_requests_.find(*send.mapped()) : open_requests_.end();
      request != open_requests_.end() && core_node != CoreNodeId{}) {
    request->second.core_node = core_node;
  }
  const Bytes refusal =
      refusable_requests_.complete_send(message_number, outcome == SendOutcome::kRefused);
  transactions_.complete_send(now, message_number, outcome);
  if (!refusal.empty()) receive_message(now, refusal);
}

void EndpointSession::receive_message(MonotonicTime now, ByteView content) {
  now_ = now;
  const Bytes isolated = call_isolator_.isolate_message(content);
  const sip::Message message = sip::parse_message(to_string_view(isolated));
  if (!message.is_valid()) return;
  extend_lifetime(message);
  const auto [is_delivered, response] = request_filter_.receive_message(now, message);
  if (!response.empty()) send_local_response(response);
  if (is_delivered && transactions_.receive_message(now, message, Transport::kTcp)) {
    deliver_message(message);
  }
}

void EndpointSession::handle_timeout(MonotonicTime now) {
  now_ = now;
  transactions_.handle_timeout(now);
  if (now < next_sweep_at_) return;
  next_sweep_at_ = now + kSweepInterval;
  request_filter_.remove_expired_records(now);
  absl::erase_if(open_requests_, [&](const auto& entry) {
    const OpenRequest& request = entry.second;
    if (request.expires_at <= now) request_bytes_.release(request.identity, request.size);
    return request.expires_at <= now;
  });
}

MonotonicTime EndpointSession::get_next_deadline() const {
  if (is_idle()) return kNoDeadline;
  return std::min(transactions_.get_next_deadline(), std::max(next_sweep_at_, now_));
}

bool EndpointSession::is_idle() const {
  return open_requests_.empty() && pending_sends_.empty() && now_ >= needed_until_;
}

std::vector<ConnectionId> EndpointSession::list_requesters() const {
  std::vector<ConnectionId> connections;
  for (const auto& [key, request] : open_requests_) connections.push_back(request.connection);
  return connections;
}

std::optional<std::uint64_t> EndpointSession::send_on_flow(Bytes content) {
  sip::Message message = sip::parse_message(to_string_view(content));
  if (!private_calls_ && sip::is_privacy_requested(message)) private_calls_.emplace();
  if (private_calls_ && private_calls_->record_sent_message(message) != nullptr) {
    has_private_call_ = true;
    sip::MessageEditor editor(message);
    sip::add_identity_privacy(editor);
    content = editor.apply_edits();
    message = sip::parse_message(to_string_view(content));
  }
  const std::optional<MessagePriority> priority =
      refusable_requests_.select_priority(now_, message);
  if (!priority) return std::nullopt;
  call_isolator_.record_sent_message(message);
  Bytes restored = call_isolator_.restore_message(content);

  SendOptions options{.priority = *priority};
  std::optional<sip::RequestKey> key;
  if (expects_response(message)) {
    key = sip::make_request_key(message, message.method);
    const auto request = open_requests_.find(*key);
    if (request != open_requests_.end() && request->second.core_node != CoreNodeId{}) {
      add_core_node_header(restored, request->second.core_node);
    }
  }
  // A callee refuses a request with a lower CSeq than its predecessor.
  if (message.is_request() && sip::is_in_dialog(message)) {
    options.ordering_key = sip::make_call_key(endpoint_, message).hash;
  }
  const auto message_number = output_.send_to_gateway(endpoint_, std::move(restored), options);
  if (message_number) pending_sends_[*message_number] = key;
  if (message_number && priority != MessagePriority::kNormal) {
    refusable_requests_.record_sent_request(now_, *message_number, message);
  }
  for (const Bytes& response : request_filter_.record_sent_message(now_, message)) {
    send_local_response(response);
  }
  return message_number;
}

void EndpointSession::send_to_phone(ByteView content) {
  deliver_message(sip::parse_message(to_string_view(content)));
}

void EndpointSession::deliver_message(const sip::Message& message) {
  ConnectionId requester = 0;
  const auto entry = message.is_request()
                         ? open_requests_.end()
                         : open_requests_.find(sip::make_request_key(message, message.cseq_method));
  if (entry != open_requests_.end()) {
    OpenRequest& request = entry->second;
    requester = request.connection;
    request.expires_at = now_ + sip::get_record_lifetime(message.cseq_method == "INVITE");
    if (message.status_code >= 200) {
      request_bytes_.release(request.identity, request.size);
      open_requests_.erase(entry);
    }
  }
  output_.send_to_client(endpoint_, requester, message.text);
}

// A response that is refused is made again for the request's next copy.
void EndpointSession::send_local_response(ByteView response) {
  const auto message_number =
      output_.send_to_gateway(endpoint_, call_isolator_.restore_message(response), {});
  if (message_number) pending_sends_[*message_number] = std::nullopt;
}

// Over TLS a client repeats no request, so one of its own other than INVITE ends with its response.
void EndpointSession::extend_lifetime(const sip::Message& message) {
  const bool is_own_transaction =
      open_requests_.contains(sip::make_request_key(message, message.cseq_method));
  const bool is_invite = message.cseq_method == "INVITE";
  if (is_own_transaction && !is_invite) return;
  // The open request of a calling client keeps the session while the call rings.
  const bool may_ring = is_invite && !is_own_transaction && message.status_code < 200;
  needed_until_ = std::max(needed_until_, now_ + sip::get_record_lifetime(may_ring));
}

}  // namespace sigedge::listener
