#include "load/listeners/listener_fleet.h"

#include <charconv>

#include "sip/message/response.h"

namespace sigedge::load {
namespace {

constexpr Duration kAttemptTimeout = 3s;
constexpr Duration kPongTimeout = 10s;  // RFC 5626 section 4.4.1.
// A phone waits a random part of this after a failure, doubled for each of up to two more.
constexpr Duration kReconnectDelay = 500ms;
// Bounds the time for which handshakes delay the other phones of the thread.
constexpr std::size_t kMaxStartsPerStep = 4;
constexpr std::size_t kMaxConnectingCount = 64;  // For each listener.
constexpr std::size_t kMaxBacklogSize = 64 << 10;
constexpr std::string_view kUriPrefix = "sip:listener-phone-";

std::string make_phone_uri(std::uint32_t phone_index) {
  return fmt::format("{}{}@load.test", kUriPrefix, phone_index);
}

}  // namespace

ListenerFleet::Phone::Phone(ListenerFleet& fleet, std::uint32_t phone_index)
    : index(phone_index), timer(fleet.state_.loop, [&fleet, this] { fleet.handle_timer(*this); }) {}

ListenerFleet::ListenerFleet(ListenerLaneState& state)
    : state_(state),
      issuer_(state.context.phone_credentials),
      tls_context_(make_tls_client_context(*state.context.phone_credentials.tls_context)),
      connecting_counts_(state.context.listeners.size()),
      step_task_(state.loop, [this] { start_queued_phones(); }) {
  for (std::uint32_t index = 0; index < state.phone_count; ++index) {
    Phone& phone = phones_.emplace_back(*this, index);
    phone.uses_websocket = state.random.generate_bernoulli(state.settings.websocket_probability);
    phone.uses_tls12 = state.random.generate_bernoulli(state.settings.tls12_probability);
    phone.has_password = state.random.generate_bernoulli(state.settings.password_probability);
    phone.listener_index = index % state.scenario.cluster.initial_node_counts[Role::kListener];
    queued_indexes_.push_back(index);
  }
  step_task_.schedule();
}

void ListenerFleet::send_request(std::uint32_t phone_index, checker::MessageIndex index,
                                 std::size_t size) {
  phones_[phone_index].connection->send_message(make_test_message(
      {.tag = {MessageTag::kListenerLaneIndex, index},
       .sender_uri = make_phone_uri(phone_index),
       .sent_by = "phone.invalid",
       .extra_headers = fmt::format("P-Asserted-Identity: <{0}>\r\nSigedge-Registered: <{0}>\r\n",
                                    make_phone_uri(phone_index + 1))},
      size));
}

void ListenerFleet::reconnect_phone(std::uint32_t phone_index) {
  if (is_registered(phone_index)) close_phone(phones_[phone_index], /*is_voluntary=*/true);
}

bool ListenerFleet::has_backlog(std::uint32_t phone_index) const {
  return phones_[phone_index].connection->get_tls().get_queued_byte_count() > kMaxBacklogSize;
}

std::uint32_t ListenerFleet::identify_sender(const sip::Message& message) const {
  const auto asserted = message.get_elements(sip::HeaderType::kAssertedIdentity);
  const auto registered = message.get_elements(sip::HeaderType::kRegisteredIdentity);
  if (asserted.size() + registered.size() != 1) return UINT32_MAX;
  const std::string_view uri =
      sip::parse_name_address(asserted.empty() ? registered.front() : asserted.front()).uri;
  std::uint32_t index = UINT32_MAX;
  if (uri.starts_with(kUriPrefix))
    std::from_chars(uri.begin() + kUriPrefix.size(), uri.end(), index);
  return index < phones_.size() && uri == make_phone_uri(index) &&
                 phones_[index].has_password == asserted.empty()
             ? index
             : UINT32_MAX;
}

// A phone whose listener has enough attempts in progress tries the next one.
void ListenerFleet::start_queued_phones() {
  for (const std::uint32_t index : std::exchange(closed_indexes_, {})) {
    phones_[index].connection.reset();
  }
  const auto has_capacity = [](std::size_t count) { return count < kMaxConnectingCount; };
  for (std::size_t count = 0; count < kMaxStartsPerStep; ++count) {
    if (queued_indexes_.empty() || std::ranges::none_of(connecting_counts_, has_capacity)) return;
    Phone& phone = phones_[queued_indexes_.front()];
    queued_indexes_.pop_front();
    while (!has_capacity(connecting_counts_[phone.listener_index])) {
      phone.listener_index = (phone.listener_index + 1) % connecting_counts_.size();
    }
    connect_phone(phone);
  }
}

void ListenerFleet::connect_phone(Phone& phone) {
  phone.phase = Phase::kConnecting;
  ++connecting_counts_[phone.listener_index];
  phone.timer.start_after(kAttemptTimeout);
  const cluster::Node& listener = state_.context.listeners[phone.listener_index];
  phone.connection.emplace(
      state_.loop, *tls_context_,
      TlsPhone::Options{.address = phone.uses_websocket ? listener.peer_address : listener.address,
                        .source_ip = state_.context.shard.phone_addresses.get_address(phone.index),
                        .ticket = phone.ticket.get(),
                        .configure_session = [&](SSL& ssl) { configure_session(phone, ssl); }},
      phone.uses_websocket,
      ListenerConnection::Callbacks{
          [this, &phone] { handle_open(phone); },
          [this, &phone](const sip::Message& message) { handle_message(phone, message); },
          [this, &phone] { handle_pong(phone); },
          [this, &phone](const Error&) { close_phone(phone, /*is_voluntary=*/false); }});
}

void ListenerFleet::configure_session(Phone& phone, SSL& ssl) {
  const int version = phone.uses_tls12 ? TLS1_2_VERSION : TLS1_3_VERSION;
  SSL_set_min_proto_version(&ssl, version);
  SSL_set_max_proto_version(&ssl, version);
  if (phone.has_password) return;
  if (!phone.certificate) {
    const Bytes der = issuer_.issue_certificate(make_phone_uri(phone.index));
    const std::uint8_t* cursor = der.data();
    phone.certificate.reset(d2i_X509(nullptr, &cursor, std::ssize(der)));
  }
  SIGEDGE_CHECK(SSL_use_certificate(&ssl, phone.certificate.get()) == 1);
}

void ListenerFleet::handle_open(Phone& phone) {
  if (phone.ticket && !phone.connection->get_tls().is_resumed()) {
    state_.add_violation("P6: a listener did not accept a session ticket");
  }
  if (phone.has_password) send_request(phone.index, MessageTag::kUnauthorizedIndex, 0);
  send_register(phone, /*has_credentials=*/false);
}

void ListenerFleet::send_register(Phone& phone, bool has_credentials) {
  const std::string uri = make_phone_uri(phone.index);
  phone.connection->send_message(to_byte_view(fmt::format(
      "REGISTER sip:load.test SIP/2.0\r\n"
      "Via: SIP/2.0/TLS phone.invalid;branch=z9hG4bK{1}\r\n"
      "Max-Forwards: 70\r\nFrom: <{0}>;tag=1\r\nTo: <{0}>\r\n"
      "Call-ID: {1}\r\nCSeq: 1 REGISTER\r\n"
      "Contact: <sip:peer@load.test>;+sip.instance=\"<urn:load:{2}>\";reg-id=1\r\n"
      "{3}Content-Length: 0\r\n\r\n",
      uri,
      format_message_tag(
          {MessageTag::kListenerLaneIndex, MessageTag::kFirstFloodIndex + register_count_++}),
      phone.index, has_credentials ? "Authorization: Digest username=\"phone\"\r\n" : "")));
}

void ListenerFleet::handle_message(Phone& phone, const sip::Message& message) {
  if (phone.phase == Phase::kWaiting) return;
  const std::optional<MessageTag> tag =
      message.is_request() ? verify_test_message(message) : find_message_tag(message.text);
  if (!tag || !message.is_valid() || tag->lane_index != MessageTag::kListenerLaneIndex) {
    return state_.add_violation("P4: a listener phone received a forged or altered message");
  }
  if (!message.is_request() && message.status_code < 200) return;
  if (message.cseq_method == "REGISTER") return handle_register_response(phone, message);
  if (tag->is_flood()) return;
  checker::ListenerLedger::Arrival arrival{tag->message_index, state_.read_time(),
                                           Direction::kUplink, phone.index};
  if (!message.is_request()) {
    return state_.ledger.record_response(arrival, message.status_code,
                                         is_not_sent_response(message));
  }
  if (phone.has_password && phone.phase != Phase::kRegistered) {
    state_.add_violation("P4: a listener passed a request before the core had accepted the phone");
  }
  arrival.direction = Direction::kDownlink;
  state_.ledger.record_delivery(arrival, std::hash<std::string_view>()(message.top_via.branch));
  phone.connection->send_message(sip::make_response(message, {200, "OK"}, "phone"));
}

void ListenerFleet::handle_register_response(Phone& phone, const sip::Message& response) {
  if (phone.phase != Phase::kConnecting) return;
  if (response.status_code == 401) return send_register(phone, /*has_credentials=*/true);
  if (response.status_code != 200) return close_phone(phone, /*is_voluntary=*/false);
  const std::string_view path_uri =
      sip::parse_name_address(response.get_value(sip::HeaderType::kPath)).uri;
  const auto get_token = [](std::string_view uri) { return uri.substr(0, uri.find('@')); };
  if (phone.ticket && get_token(path_uri) != get_token(phone.path_uri)) {
    state_.add_violation("P4: a listener phone got another endpoint with its ticket");
  }
  phone.path_uri = path_uri;
  phone.ticket.reset(SSL_SESSION_dup(phone.connection->get_tls().get_ticket()));
  phone.phase = Phase::kRegistered;
  phone.failure_count = 0;
  --connecting_counts_[phone.listener_index];
  ++registered_count_;
  state_.ledger.record_registration(phone.index, phone.listener_index, state_.read_time());
  phone.timer.start_after(state_.random.generate_duration(0s, state_.settings.keepalive_interval));
  step_task_.schedule();
}

void ListenerFleet::handle_pong(Phone& phone) {
  if (phone.phase != Phase::kRegistered || phone.ping_sent_at == kNoDeadline) return;
  state_.ledger.record_pong(phone.index,
                            state_.to_run_time(std::exchange(phone.ping_sent_at, kNoDeadline)),
                            state_.read_time());
  phone.timer.start_after(state_.settings.keepalive_interval);
}

void ListenerFleet::handle_timer(Phone& phone) {
  if (phone.phase == Phase::kWaiting) {
    phone.phase = Phase::kQueued;
    queued_indexes_.push_back(phone.index);
    step_task_.schedule();
  } else if (phone.phase == Phase::kRegistered && phone.ping_sent_at == kNoDeadline) {
    phone.ping_sent_at = net::read_monotonic_time();
    phone.connection->send_ping();
    phone.timer.start_after(kPongTimeout);
  } else {
    close_phone(phone, /*is_voluntary=*/false);
  }
}

void ListenerFleet::close_phone(Phone& phone, bool is_voluntary) {
  const Phase phase = std::exchange(phone.phase, Phase::kWaiting);
  if (phase == Phase::kWaiting) return;
  if (phase == Phase::kRegistered) {
    --registered_count_;
    state_.ledger.record_close(phone.index, state_.read_time(), is_voluntary);
  } else {
    --connecting_counts_[phone.listener_index];
  }
  phone.ping_sent_at = kNoDeadline;
  // It skips a random number of listeners at first, as a load balancer would spread the phones.
  const std::size_t listener_count = connecting_counts_.size();
  const std::size_t skipped_count = phase == Phase::kRegistered && listener_count > 2
                                        ? state_.random.generate_index(listener_count - 1)
                                        : 0;
  phone.listener_index = (phone.listener_index + 1 + skipped_count) % listener_count;
  phone.timer.start_after(state_.random.generate_duration(
      1ms, kReconnectDelay * (1 << std::min(phone.failure_count++, 2U))));
  closed_indexes_.push_back(phone.index);
  step_task_.schedule();
}

}  // namespace sigedge::load
