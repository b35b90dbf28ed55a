#include "client/session.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "client/handshake/authority_digest.h"
#include "client/handshake/certificate_expiry.h"
#include "client/handshake/token.h"
#include "protocol/timing.h"
#include "protocol/wire/datagram.h"
#include "sip/message/privacy.h"

namespace sigedge::client {
namespace {

// A timer that is this late shows that the device or the process was suspended.
constexpr Duration kMinSuspendTime = 5s;
// An application may resend a message when it fails. Without a delay, its events would never end.
constexpr Duration kUnsentMessageDelay = 100ms;
// For a driver that reports no established connection, a race ends after this.
constexpr Duration kUnobservedRaceTime = 500ms;
// Covers a renewal with a redirect, and is far below the 32 s of a SIP transaction.
constexpr Duration kMaxChallengeDelay = 4s;

auto get_reported_fields(const ClientStatus& status) {
  return std::tie(status.connectivity, status.transport, status.flow_id, status.serving_address,
                  status.answering_route_count);
}

// A callee refuses a request with a lower CSeq than its predecessor (RFC 3261 section 12.2.2).
std::optional<std::uint64_t> make_ordering_key(const sip::Message& message) {
  if (!message.is_valid() || !message.is_request() || sip::get_to_tag(message).empty())
    return std::nullopt;
  return std::hash<std::string_view>()(message.get_value(sip::HeaderType::kCallId));
}

bool is_registration_response(const sip::Message& message) {
  return message.is_valid() && !message.is_request() && message.cseq_method == "REGISTER";
}

bool is_registration_challenge(const sip::Message& message) {
  return is_registration_response(message) &&
         (message.status_code == 401 || message.status_code == 407);
}

}  // namespace

Session::Session(ClientOptions options, HandshakeOptions handshake_options, RandomSource& random)
    : options_(std::move(options)),
      handshake_options_(std::move(handshake_options)),
      call_isolator_(random),
      identity_(handshake_options_.tls_context->get_certificate_info().identity),
      client_(std::make_unique<Client>(options_, random, static_cast<ClientOutput&>(*this))) {}

Result<> Session::resume_flow(const DeviceTime& now, ByteView state) {
  const Result<Digest> owner = compute_state_owner();
  if (!owner) return owner.error();
  const Result<SavedFlow> saved = decode_saved_flow(state, *owner);
  if (!saved) return saved.error();
  now_ = now.monotonic;
  if (Result<> result = client_->resume_flow(now, *saved); !result) return result;
  // The configured names have yet to resolve.
  if (options_.proxy_addresses.empty()) {
    for (const RouteEntry& entry : saved->grant.routes.entries)
      options_.proxy_addresses.push_back(entry.address);
  }
  // This process cannot renew the registrations of an earlier one.
  client_->set_region_pinned(true);
  identity_ = saved->grant.identity;
  certificate_serial_ = handshake_options_.tls_context->get_certificate_info().serial;
  record_grant(saved->grant, saved->estimate_cluster_time(now));
  return {};
}

Bytes Session::save_flow(const DeviceTime& now) const {
  std::optional<SavedFlow> saved = client_->save_flow(now);
  if (!saved || !state_owners_.contains(saved->grant.flow_id)) return {};
  saved->grant.identity = identity_;
  return encode_saved_flow(*saved, state_owners_.at(saved->grant.flow_id));
}

Result<std::uint64_t, SendError> Session::send_message(MonotonicTime now, Bytes message) {
  if (is_asleep_) handle_wake(now);
  now_ = now;
  sip::Message parsed = sip::parse_message(to_string_view(message));
  if (parsed.is_valid() && private_calls_.record_sent_message(parsed) != nullptr &&
      !sip::is_privacy_requested(parsed)) {
    sip::MessageEditor editor(parsed);
    sip::add_identity_privacy(editor);
    message = editor.apply_edits();
    parsed = sip::parse_message(to_string_view(message));
  }
  const std::optional<MessagePriority> priority = refusable_requests_.select_priority(now, parsed);
  if (!priority || registration_renewer_.is_superseded_request(parsed)) {
    const std::uint64_t message_number = client_->reserve_message_number();
    // kRefused covers all copies, and one of a superseded request may have been delivered.
    const SendOutcome outcome = priority ? SendOutcome::kUnreachable : SendOutcome::kRefused;
    unsent_messages_.emplace_back(now + kUnsentMessageDelay,
                                  SendCompleted{message_number, outcome});
    return message_number;
  }
  call_isolator_.record_sent_message(parsed);
  const auto message_number = client_->send_message(now, call_isolator_.restore_message(message),
                                                    *priority, make_ordering_key(parsed));
  if (message_number && priority != MessagePriority::kNormal) {
    refusable_requests_.record_sent_request(now, *message_number, parsed);
  }
  if (message_number) request_repeater_.record_sent_message(now, *message_number, parsed);
  registration_renewer_.record_sent_message(now, parsed);
  ringing_monitor_.record_sent_message(parsed);
  for (Bytes& response : request_filter_.record_sent_message(now, parsed)) {
    internal_messages_.push_back(std::move(response));
  }
  return message_number;
}

void Session::handle_datagram(MonotonicTime now, ByteView datagram, IpVersion ip_version) {
  now_ = now;
  if (!is_asleep_) receive_datagram(datagram, {Transport::kUdp, ip_version});
}

void Session::handle_stream_open(MonotonicTime now, StreamId stream_id) {
  now_ = now;
  is_stream_open_reported_ = true;
  const std::optional<std::size_t> index = find_attempt(stream_id);
  if (!index) return;
  client_->handle_handshake_connection(*index);
  if (!handshake_->attempt_index) finish_race(*index);
}

void Session::handle_stream_data(MonotonicTime now, StreamId stream_id, ByteView data) {
  now_ = now;
  if (const auto index = find_attempt(stream_id); index && index == handshake_->attempt_index) {
    client_->handle_handshake_connection(*index);
    return advance_handshake(data);
  }
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return;
  DatagramStream& stream = entry->second;
  const Result<std::vector<Bytes>> datagrams = stream.codec.read_datagrams(data);
  if (!datagrams) return handle_stream_close(now, stream_id, datagrams.error().message);
  write_stream(stream_id, stream.codec.take_output());
  for (const Bytes& datagram : *datagrams) {
    stream.has_received = true;
    receive_datagram(datagram, {Transport::kTcp, get_ip_version(stream.destination)});
  }
}

void Session::handle_stream_close(MonotonicTime now, StreamId stream_id, std::string_view reason) {
  now_ = now;
  if (const std::optional<std::size_t> index = find_attempt(stream_id)) {
    driver_events_.emplace_back(CloseStream{stream_id});
    if (handshake_->race->record_failure(*index)) return;
    return finish_handshake(handshake_->state.make_failure(reason));
  }
  const auto stream = streams_.extract(stream_id);
  if (stream.empty()) return;
  driver_events_.emplace_back(CloseStream{stream_id});
  if (get_status().transport == Transport::kTcp && stream.mapped().has_received) {
    client_->handle_stream_loss(now, stream.mapped().destination);
  }
}

void Session::count_unsent_datagram() {
  --counters_.sent_datagrams;
  ++counters_.unsent_datagrams;
}

void Session::handle_timeout(MonotonicTime now) {
  if (is_asleep_) return;
  const bool was_suspended = now - kMinSuspendTime > std::max(get_next_deadline(), now_);
  now_ = now;
  if (get_handshake_deadline() <= now) finish_handshake(handshake_->state.make_timeout_failure());
  if (get_race_deadline() <= now) advance_race();
  if (challenge_deadline_ <= now) {
    cancel_handshake(now);
    client_->discard_next_flow(now);
    release_challenges();
  }
  close_streams_unused_since(now - get_stream_idle_timeout());
  if (expiry_report_deadline_ <= now) {
    expiry_report_deadline_ = kNoDeadline;
    has_reported_expiry_ = true;
    application_events_.emplace_back(
        CertificateExpiring{handshake_options_.tls_context->get_certificate_info().not_after});
  }
  const bool has_new_prefix = std::exchange(new_prefix_deadline_, kNoDeadline) <= now;
  if (was_suspended || has_new_prefix) client_->handle_network_change(now);
  client_->handle_timeout(now);
  for (; !unsent_messages_.empty() && unsent_messages_.front().first <= now;
       unsent_messages_.pop_front()) {
    application_events_.emplace_back(unsent_messages_.front().second);
  }
  request_filter_.remove_expired_records(now);
  while (std::optional<Bytes> request = request_repeater_.take_due_request(now)) {
    if (registration_renewer_.is_superseded_request(sip::parse_message(to_string_view(*request)))) {
      continue;
    }
    internal_messages_.push_back(*std::move(request));
  }
  std::ranges::move(registration_renewer_.take_due_requests(now),
                    std::back_inserter(internal_messages_));
  while (auto request = ringing_monitor_.take_due_request(now)) {
    if (request->destination == sip::Side::kFlow) {
      internal_messages_.push_back(std::move(request->content));
    } else {
      deliver_isolated_message(std::move(request->content));
    }
  }
}

MonotonicTime Session::get_next_deadline() const {
  if (is_asleep_) return kNoDeadline;
  MonotonicTime deadline =
      std::min({client_->get_next_deadline(), get_handshake_deadline(), expiry_report_deadline_,
                request_repeater_.get_next_deadline(), ringing_monitor_.get_next_deadline(),
                registration_renewer_.get_next_deadline(), new_prefix_deadline_,
                get_race_deadline(), challenge_deadline_});
  if (!unsent_messages_.empty()) deadline = std::min(deadline, unsent_messages_.front().first);
  for (const auto& [stream_id, stream] : streams_) {
    deadline = std::min(deadline, stream.last_sent_at + get_stream_idle_timeout());
  }
  return deadline;
}

void Session::handle_network_change(MonotonicTime now) {
  close_streams_unused_since(now);
  cancel_handshake(now);
  options_.nat64_prefix.reset();
  handle_resume(now);
  driver_events_.emplace_back(ResolveNames{});
}

void Session::handle_resume(MonotonicTime now) {
  now_ = now;
  if (!is_asleep_) client_->handle_network_change(now);
}

void Session::handle_sleep(MonotonicTime now) {
  if (is_asleep_) return;
  now_ = now;
  send_internal_messages();
  cancel_handshake(now);
  client_->close_flow(now);
  close_streams_unused_since(now);
  is_asleep_ = true;
}

void Session::handle_wake(MonotonicTime now) {
  is_asleep_ = false;
  handle_resume(now);
}

ClientStatus Session::get_status() const {
  ClientStatus status = client_->get_status();
  if (is_asleep_) {
    status.connectivity = Connectivity::kAsleep;
    status.answering_route_count = 0;
  }
  return status;
}

Result<> Session::set_credentials(MonotonicTime now,
                                  std::shared_ptr<const net::TlsContext> tls_context,
                                  bool signs_asynchronously) {
  const std::string identity = tls_context->get_certificate_info().identity;
  if (identity_.empty()) identity_ = identity;
  if (tls_context->has_certificate() && identity != identity_) {
    return make_error("the certificate's identity is \"{}\", expected \"{}\"", identity, identity_);
  }
  now_ = now;
  handshake_options_.tls_context = std::move(tls_context);
  handshake_options_.signs_asynchronously = signs_asynchronously;
  expiry_report_deadline_ = kNoDeadline;
  has_reported_expiry_ = false;
  cancel_handshake(now);
  client_->renew_flow(now);
  return {};
}

void Session::complete_signature(MonotonicTime now, std::uint64_t request_id, ByteView signature) {
  now_ = now;
  if (!handshake_ || handshake_->get_stream_id() != request_id || !handshake_->signing_task) return;
  std::exchange(handshake_->signing_task, nullptr)
      ->resume_step(signature.empty() ? std::nullopt : std::optional(copy_bytes(signature)));
  apply_handshake_output();
}

void Session::provide_token(MonotonicTime now, const Result<std::string>& text) {
  now_ = now;
  if (!handshake_ || !handshake_->state.needs_token()) return;
  const Result<std::string> token = text ? parse_token(*text) : text;
  if (!token) return finish_handshake(handshake_->state.make_failure(token.error().message));
  handshake_->state.set_token(*token);
  start_race();
}

void Session::set_proxy_addresses(std::vector<SocketAddress> addresses) {
  SIGEDGE_CHECK(!addresses.empty());
  options_.proxy_addresses = std::move(addresses);
}

void Session::set_nat64_prefix(const std::optional<Nat64Prefix>& prefix) {
  if (std::exchange(options_.nat64_prefix, prefix) != prefix &&
      get_status().connectivity != Connectivity::kConnected) {
    new_prefix_deadline_ = now_;
  }
}

void Session::close_flow() {
  is_closed_ = true;
  // The queued datagrams may acknowledge messages that will now never be delivered.
  if (!application_events_.empty()) driver_events_.clear();
  application_events_.clear();
  if (!is_asleep_) client_->close_flow(now_);
}

void Session::abandon_flow() { client_.reset(); }

std::optional<SessionEvent> Session::take_event() {
  if (!is_closed_) {
    update_status();
    send_internal_messages();
  } else if (!application_events_.empty()) {
    return std::nullopt;  // Input after close_flow() must not be acknowledged.
  }
  std::deque<SessionEvent>& events =
      application_events_.empty() ? driver_events_ : application_events_;
  if (events.empty()) return std::nullopt;
  std::optional<SessionEvent> event = std::move(events.front());
  events.pop_front();
  return event;
}

void Session::send_datagram(const SocketAddress& destination, Transport transport,
                            ByteView datagram) {
  ++counters_.sent_datagrams;
  if (transport == Transport::kUdp) {
    driver_events_.emplace_back(SendDatagram{destination, copy_bytes(datagram)});
    return;
  }
  const FlowId flow_id{copy_prefix<FlowId::kSize>(datagram.subspan(kDatagramFlowIdOffset))};
  const StreamId stream_id = find_or_open_stream(destination, flow_id);
  DatagramStream& stream = streams_.at(stream_id);
  stream.last_sent_at = now_;
  stream.codec.write_datagram(datagram);
  write_stream(stream_id, stream.codec.take_output());
}

void Session::start_handshake(const HandshakeRequest& request) {
  HandshakeOptions options = handshake_options_;
  options.verdict_timeout = request.verdict_timeout;
  options.stops_at_verdict = request.stops_at_verdict();
  std::optional<Handshake> redirected = std::exchange(redirected_handshake_, std::nullopt);
  if (!redirected || request.stops_at_verdict())
    redirected.emplace(std::move(options), request.preamble);
  handshake_.emplace(RunningHandshake{request, now_, *std::move(redirected),
                                      handshake_options_.tls_context->get_certificate_info().serial,
                                      handshake_options_.signs_asynchronously});
  if (!handshake_->state.needs_token()) return start_race();
  application_events_.emplace_back(
      TokenRequested{last_handshake_failure_ && last_handshake_failure_->is_credential_error});
}

void Session::start_race() {
  RunningHandshake& running = *handshake_;
  const std::string identity =
      identity_.empty() ? guess_token_identity(running.state.get_token()) : identity_;
  running.state.restart(
      running.request.make_preamble(make_endpoint_id(identity, handshake_options_.instance)));
  running.started_at = now_;
  running.race.emplace(
      now_, list_attempts(running.request.proxy_address, running.request.other_attempts));
  running.first_stream_id = last_stream_id_ + 1;
  last_stream_id_ += running.race->get_attempt_count();
  advance_race();
}

void Session::advance_race() {
  RunningHandshake& running = *handshake_;
  const bool suspects_mtu = last_handshake_failure_ && !last_handshake_failure_->retry_after;
  while (const std::optional<std::size_t> index = running.race->take_due_attempt(now_)) {
    driver_events_.emplace_back(
        OpenStream{running.first_stream_id + *index,
                   get_stream_destination(handshake_options_, running.race->get_address(*index)),
                   suspects_mtu ? kSafeSegmentSize : 0, timing::kHandshakeTimeout});
  }
  if (running.race->get_attempt_count() == 1 || get_race_deadline() <= now_)
    finish_race(*running.race->find_open_attempt());
}

void Session::finish_race(std::size_t winner_index) {
  RunningHandshake& running = *handshake_;
  running.attempt_index = winner_index;
  write_stream(running.get_stream_id(), running.state.take_output());
  for (const std::size_t index : running.race->end_race(winner_index))
    driver_events_.emplace_back(CloseStream{running.first_stream_id + index, /*may_reset=*/true});
}

void Session::close_handshake_streams(bool may_reset) {
  if (!handshake_->race) return;
  for (const std::size_t index : handshake_->race->end_race(std::nullopt))
    driver_events_.emplace_back(CloseStream{handshake_->first_stream_id + index, may_reset});
}

void Session::deliver_message(ByteView content) {
  deliver_isolated_message(call_isolator_.isolate_message(content));
}

Result<Digest> Session::compute_state_owner() const {
  const HandshakeOptions& options = handshake_options_;
  const net::TlsContext& context = *options.tls_context;
  if (!context.has_certificate() && options.user.empty()) {
    return Error{"user is not set, expected the name of the tokens' owner"};
  }
  const net::CertificateInfo certificate = context.get_certificate_info();
  const std::string names =
      fmt::format("{}\n{}\n{}", options.service_name, certificate.serial,
                  context.has_certificate() ? certificate.identity : options.user);
  return compute_sha256(
      {options.instance.bytes, compute_authority_digest(context), to_byte_view(names)});
}

void Session::record_grant(const FlowGrant& grant, ClusterTime cluster_time) {
  std::erase_if(state_owners_,
                [&](const auto& entry) { return entry.first != get_status().flow_id; });
  if (const Result<Digest> owner = compute_state_owner()) state_owners_[grant.flow_id] = *owner;
  keepalive_interval_ = grant.keepalive.interval;
  if (!has_reported_expiry_ && handshake_options_.tls_context->has_certificate()) {
    expiry_report_deadline_ =
        now_ + (compute_replacement_time(*handshake_options_.tls_context) - cluster_time);
  }
}

void Session::deliver_isolated_message(Bytes message) {
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  const bool is_for_application = registration_renewer_.receive_message(now_, parsed);
  update_region_pin(parsed, is_for_application);
  if (!is_for_application) return;
  request_repeater_.record_received_message(parsed);
  auto [is_delivered, response] = request_filter_.receive_message(now_, parsed);
  counters_.requests = request_filter_.get_statistics();
  if (is_delivered && ringing_monitor_.receive_message(now_, parsed)) {
    if (challenge_deadline_ != kNoDeadline && is_registration_challenge(parsed)) {
      held_challenges_.push_back(std::move(message));
    } else {
      application_events_.emplace_back(MessageReceived{std::move(message)});
    }
  }
  if (!response.empty()) internal_messages_.push_back(std::move(response));
}

// After a challenge, only the application can register the phone in another region. So the region
// can change only while the application waits for one.
void Session::update_region_pin(const sip::Message& response, bool is_for_application) {
  if (!is_registration_response(response) || challenge_deadline_ != kNoDeadline) return;
  const bool is_challenge = is_registration_challenge(response);
  was_registration_challenged_ |= is_challenge;
  if (is_challenge && is_for_application && client_->try_renew_early(now_)) {
    challenge_deadline_ = now_ + kMaxChallengeDelay;
    client_->set_region_pinned(false);
  } else if (is_challenge || response.status_code / 100 == 2) {
    client_->set_region_pinned(was_registration_challenged_);
  }
}

void Session::release_challenges() {
  if (std::exchange(challenge_deadline_, kNoDeadline) == kNoDeadline) return;
  client_->set_region_pinned(true);
  for (Bytes& challenge : std::exchange(held_challenges_, {}))
    application_events_.emplace_back(MessageReceived{std::move(challenge)});
}

void Session::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  if (internal_message_numbers_.erase(message_number) != 0) return;
  request_repeater_.complete_send(now_, message_number, outcome == SendOutcome::kAcknowledged);
  application_events_.emplace_back(SendCompleted{message_number, outcome});
  Bytes refusal =
      refusable_requests_.complete_send(message_number, outcome == SendOutcome::kRefused);
  if (!refusal.empty()) application_events_.emplace_back(MessageReceived{std::move(refusal)});
}

// A message that the flow refuses is made again for the request's next copy or repetition.
void Session::send_internal_messages() {
  for (const Bytes& message : std::exchange(internal_messages_, {})) {
    const auto message_number =
        client_->send_message(now_, call_isolator_.restore_message(message));
    if (message_number) internal_message_numbers_.insert(*message_number);
  }
}

void Session::receive_datagram(ByteView datagram, ArrivalPath path) {
  ++counters_.received_datagrams;
  const auto drop_reason = client_->handle_datagram(now_, datagram, path);
  if (drop_reason) ++counters_.dropped_datagrams[static_cast<std::size_t>(*drop_reason)];
  counters_.dropped_fragments = client_->get_dropped_fragment_count();
}

StreamId Session::find_or_open_stream(const SocketAddress& destination, const FlowId& flow_id) {
  for (const auto& [stream_id, stream] : streams_) {
    if (stream.destination == destination && stream.flow_id == flow_id) return stream_id;
  }
  const StreamId stream_id = ++last_stream_id_;
  streams_.emplace(stream_id,
                   DatagramStream{destination, flow_id, StreamCodec(handshake_options_, flow_id)});
  driver_events_.emplace_back(OpenStream{stream_id,
                                         get_stream_destination(handshake_options_, destination),
                                         kSafeSegmentSize, kStreamStallTimeout});
  return stream_id;
}

void Session::write_stream(StreamId stream_id, Bytes data) {
  if (!data.empty()) driver_events_.emplace_back(WriteStream{stream_id, std::move(data)});
}

void Session::close_streams_unused_since(MonotonicTime time) {
  std::erase_if(streams_, [&](const auto& entry) {
    if (entry.second.last_sent_at > time) return false;
    driver_events_.emplace_back(CloseStream{entry.first});
    return true;
  });
}

void Session::cancel_handshake(MonotonicTime now) {
  redirected_handshake_.reset();
  if (!handshake_) return;
  close_handshake_streams(/*may_reset=*/false);
  handshake_.reset();
  client_->handle_handshake_failure(now, std::nullopt);
}

void Session::advance_handshake(ByteView input) {
  RunningHandshake& running = *handshake_;
  if (running.signing_task) {
    // Only an alert can precede the client's last flight.
    return finish_handshake(running.state.make_failure("the proxy did not wait for the signature"));
  }
  const auto step = [&running, bytes = copy_bytes(input)] {
    running.result = running.state.handle_input(bytes);
  };
  if (!running.signs_asynchronously) {
    step();
  } else if (auto task = std::make_unique<net::SigningTask>(step); task->get_digest()) {
    application_events_.emplace_back(
        SignatureRequested{running.get_stream_id(), *task->get_digest()});
    running.signing_task = std::move(task);
    return;
  }
  apply_handshake_output();
}

void Session::apply_handshake_output() {
  const std::optional<HandshakeResult> result = std::move(handshake_->result);
  write_stream(handshake_->get_stream_id(), handshake_->state.take_output());
  if (result) finish_handshake(*result);
}

void Session::finish_handshake(HandshakeResult result) {
  if (result && identity_.empty()) identity_ = result->grant.identity;
  if (result && !result->grant.identity.empty() && result->grant.identity != identity_) {
    result =
        HandshakeFailure{.message = fmt::format("the token's identity is \"{}\", expected \"{}\"",
                                                result->grant.identity, identity_),
                         .is_credential_error = true,
                         .was_admitted = true};
  }
  const HandshakeRequest request = handshake_->request;
  if (result) certificate_serial_ = handshake_->certificate_serial;
  const SocketAddress address =
      handshake_->race ? handshake_->race->get_address(handshake_->attempt_index.value_or(0))
                       : request.proxy_address;
  close_handshake_streams(has_sent_all(result));
  const bool is_redirect = !result && !result.error().homes.empty();
  if (is_redirect && request.home_scope < HomeScope::kThisCell)
    redirected_handshake_.emplace(std::move(handshake_->state));
  handshake_.reset();
  if (is_redirect) return client_->handle_redirect(now_, result.error().homes);
  if (result) {
    ++counters_.established_handshakes;
    last_handshake_failure_.reset();
    record_grant(result->grant, result->grant.issued_at);
    if (request.reason == HandshakeReason::kSilence) {
      registration_renewer_.record_flow_loss();
      recover_bindings();
    }
    return client_->handle_handshake_success(now_, result->grant, result->secret);
  }
  if (request.stops_at_verdict() && result.error().was_admitted) {
    return client_->handle_admission(now_);
  }
  const HandshakeFailure failure =
      add_proxy_address(result.error(), get_stream_destination(handshake_options_, address));
  release_challenges();
  ++(failure.retry_after ? counters_.refused_handshakes : counters_.failed_handshakes);
  // A revoked flow can expire before its silence shows that it is lost.
  if (failure.is_credential_error) registration_renewer_.record_flow_loss();
  last_handshake_failure_ = failure;
  application_events_.emplace_back(failure);
  if (!failure.retry_after) driver_events_.emplace_back(ResolveNames{});
  client_->handle_handshake_failure(now_, failure.retry_after, failure.is_unavailable);
}

void Session::update_status() {
  const ClientStatus status = get_status();
  if (get_reported_fields(status) == get_reported_fields(reported_status_)) return;
  if (status.connectivity == Connectivity::kConnected) update_registration_flow(status);
  if (status.flow_id != reported_status_.flow_id) release_challenges();
  reported_status_ = status;
  if (status.connectivity == Connectivity::kInterrupted)
    driver_events_.emplace_back(ResolveNames{});
  application_events_.emplace_back(StatusChanged{status});
}

void Session::update_registration_flow(const ClientStatus& status) {
  // The name is in Call-IDs and branches, which must differ between the processes of a flow.
  std::string flow_name = encode_hex(status.flow_id.bytes);
  if (status.client_epoch != ClientEpoch{})
    flow_name += fmt::format("{:016x}", static_cast<std::uint64_t>(status.client_epoch));
  registration_renewer_.set_flow(now_, std::move(flow_name));
  const std::pair credentials(certificate_serial_, status.requested_renewal_count);
  const auto previous = std::exchange(connected_credentials_, credentials);
  if (!previous || previous->first != certificate_serial_) {
    registration_renewer_.request_owner_update(now_);
  }
  if (credentials != previous.value_or(std::pair(certificate_serial_, 0U))) recover_bindings();
}

void Session::recover_bindings() {
  if (create_binding_query_)
    registration_renewer_.recover_bindings(now_, create_binding_query_(identity_));
}

Duration Session::get_stream_idle_timeout() const {
  return compute_stream_idle_timeout(reported_status_.transport, keepalive_interval_);
}

MonotonicTime Session::get_race_deadline() const {
  if (!handshake_ || !handshake_->race || handshake_->attempt_index) return kNoDeadline;
  const MonotonicTime deadline = handshake_->race->get_next_deadline();
  return deadline != kNoDeadline || is_stream_open_reported_
             ? deadline
             : handshake_->started_at + kUnobservedRaceTime;
}

std::optional<std::size_t> Session::find_attempt(StreamId stream_id) const {
  if (!handshake_ || !handshake_->race) return std::nullopt;
  const std::size_t index = stream_id - handshake_->first_stream_id;
  return handshake_->race->is_open(index) ? std::optional(index) : std::nullopt;
}

MonotonicTime Session::get_handshake_deadline() const {
  return handshake_ ? handshake_->started_at + handshake_->state.get_timeout() : kNoDeadline;
}

}  // namespace sigedge::client
