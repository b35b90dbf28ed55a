#include "load/phone_fleet.h"

#include <fmt/compile.h>

#include "base/prefetch.h"
#include "checker/datagram_decryption.h"
#include "client/route_table.h"
#include "load/test_message.h"
#include "proxy/input_queue.h"

namespace sigedge::load {
namespace {

using checker::Counter;

// Bounds the time between two reads of the sockets.
constexpr std::size_t kMaxWorkItemCount = 2048;
// Phones that wait for a retry hint or for their first keepalive replies, per running handshake.
constexpr std::size_t kConnectingPhonesPerHandshake = 64;
// A test message's headers are larger, and keepalives and acknowledgements are smaller.
constexpr std::size_t kMinFirstFragmentSize = 250;

std::uint32_t get_phone_index(std::uint32_t timer_index) { return timer_index; }
std::uint32_t get_phone_index(const Transit& transit) { return transit.phone_index; }

// After a resync, a route is still probing until the proxy has validated the phone's address.
bool has_answered(const client::Client& client, const SocketAddress& proxy_address) {
  const client::RouteTable* const routes = client.find_route_table();
  return routes != nullptr &&
         std::any_of(routes->begin(), routes->end(), [&](const client::Route& route) {
           return route.entry.address == proxy_address && route.path.is_answering() &&
                  route.path.validation == client::Path::Validation::kComplete;
         });
}

// Tracing decrypts each message once more, to count its transmissions and to exclude it if the
// access network loses it. During a fault, no retransmission counts as spurious.
bool traces_during_faults(const Scenario& scenario) {
  const PhoneSettings& phones = scenario.phones;
  return !scenario.generator.is_batching() || phones.loss_probability > 0 ||
         phones.rebind_per_s > 0 ||
         phones.nat_timeout.minimum <= scenario.topology.keepalive_interval ||
         scenario.has_action(Action::kRebind) || scenario.has_action(Action::kAccessOutage) ||
         scenario.has_action(Action::kRadioGaps);
}

// Only an MTU probe is a large datagram without a fragment.
bool is_control_datagram(const SecretKey& flow_secret, ByteView datagram) {
  if (proxy::is_keepalive_size(datagram.size())) return true;
  if (datagram.size() >= kMinFirstFragmentSize && datagram.size() < kMaxDatagramSize) return false;
  PlaintextBuffer buffer;
  const FrameList frames = checker::decrypt_frames(flow_secret, datagram, buffer);
  return find_frame<FragmentFrame>(frames) == nullptr && find_frame<AckFrame>(frames) == nullptr;
}

}  // namespace

PhoneFleet::PhoneFleet(LaneState& state, HandshakeQueue& handshakes,
                       std::vector<net::UdpSocket> sockets)
    : state_(state),
      handshakes_(handshakes),
      keeps_latest_uplink_(state.scenario.has_action(Action::kForgeryFlood) ||
                           state.scenario.has_action(Action::kStreamReplay)),
      traces_during_faults_(traces_during_faults(state.scenario)),
      network_(state, std::move(sockets), std::bind_front(&PhoneFleet::receive_batch, this)),
      timers_(state.phone_count, created_at_),
      phones_(state.phone_count),
      serving_proxies_(state.phone_count, kNotReady) {
  owners_by_flow_.reserve(state.phone_count * 9 / 8);
}

template <typename Function>
void PhoneFleet::call_client(std::uint32_t phone_index, Function call) {
  current_index_ = phone_index;
  now_ = net::read_monotonic_time();
  client::Client& client = *phones_[phone_index].client;
  call(client);
  timers_.set_deadline(phone_index, client.get_next_deadline());
  state_.routes.record_routes(phone_index, now_ - state_.origin, get_routes(client));

  const client::ClientStatus status = client.get_status();
  if (is_ready(phone_index) &&
      status.serving_address == state_.context.proxy_addresses[serving_proxies_[phone_index]]) {
    return;
  }
  const std::optional<std::uint16_t> proxy_index =
      state_.context.find_proxy_index(status.serving_address);
  if (!proxy_index || phones_[phone_index].is_withdrawn) return;
  if (!is_ready(phone_index)) {
    if (status.connectivity != client::Connectivity::kConnected || status.is_probing) return;
    ++ready_count_;
    state_.connections.stop_waiting(phone_index, now_ - state_.origin);
  }
  serving_proxies_[phone_index] = *proxy_index;
}

void PhoneFleet::prefetch_endpoint(std::uint32_t phone_index) const {
  __builtin_prefetch(&serving_proxies_[phone_index]);
  prefetch_memory(&phones_[phone_index].nat, sizeof(Nat));
  __builtin_prefetch(&phones_[phone_index].endpoint_generation);
}

// Each pass follows one more pointer.
void PhoneFleet::prefetch_clients(const PhoneIndexBatch& phone_indexes) const {
  for (const std::uint32_t index : phone_indexes) {
    prefetch_memory(&phones_[index], sizeof(Phone));
    __builtin_prefetch(&serving_proxies_[index]);
    timers_.prefetch_timer(index);
    state_.routes.prefetch_phone(index);
    state_.control_rates.prefetch_phone(index);
  }
  for (const std::uint32_t index : phone_indexes) phones_[index].client->prefetch_flow();
  for (const std::uint32_t index : phone_indexes) phones_[index].client->prefetch_routes();
}

template <typename Item, typename Function>
void PhoneFleet::visit_with_prefetch(std::span<const Item> items, Function visit) {
  while (!items.empty()) {
    PhoneIndexBatch phone_indexes;
    const std::size_t item_count = std::min(items.size(), kPrefetchedPhoneCount);
    for (const Item& item : items.first(item_count)) phone_indexes.push_back(get_phone_index(item));
    prefetch_clients(phone_indexes);
    for (const Item& item : items.first(item_count)) visit(item);
    items = items.subspan(item_count);
  }
}

void PhoneFleet::run_due_work(MonotonicTime now) {
  const GeneratorSettings& settings = state_.scenario.generator;
  const std::size_t concurrency =
      std::max<std::size_t>(settings.connect_concurrency / settings.phone_thread_count, 1);
  while (started_count_ < state_.phone_count && handshakes_.get_running_count() < concurrency &&
         started_count_ - ready_count_ < kConnectingPhonesPerHandshake * concurrency) {
    phones_[started_count_].nat = generate_nat();
    start_client(started_count_++);
  }

  // A late generator must not cause retransmissions, which would make it later still. Uplink
  // datagrams therefore bypass the backlog, and replies and timers are handled in time order.
  network_.release_uplink(now);
  for (std::size_t count = 0; count < kMaxWorkItemCount && get_next_deadline() <= now; ++count) {
    const MonotonicTime tick_time = timers_.get_next_tick_time();
    const std::span<const Transit> transits = network_.release_downlink(std::min(now, tick_time));
    visit_with_prefetch(
        transits, [&](const Transit& transit) { deliver_datagram(std::max(now, now_), transit); });
    if (tick_time > now) return;

    const std::vector<std::uint32_t> expired_indexes = timers_.advance_tick();
    visit_with_prefetch(std::span(expired_indexes), [&](std::uint32_t phone_index) {
      call_client(phone_index, [&](client::Client& client) { client.handle_timeout(now_); });
    });
    count += transits.size() + expired_indexes.size();
  }
}

MonotonicTime PhoneFleet::get_next_deadline() const {
  return std::min(network_.get_next_release_time(), timers_.get_next_tick_time());
}

void PhoneFleet::set_fault_active(bool is_active) {
  is_tracing_ = traces_during_faults_ || !is_active;
  if (!is_tracing_) state_.messages.record_tracing_gap(now_ - state_.origin);
}

std::vector<std::uint32_t> PhoneFleet::find_served_phones(
    const std::vector<NodeId>& proxies) const {
  std::vector<bool> is_selected(kNotReady + 1);
  for (const NodeId& proxy : proxies) is_selected[proxy.index] = true;
  std::vector<std::uint32_t> phone_indexes;
  for (std::uint32_t index = 0; index < serving_proxies_.size(); ++index) {
    if (is_selected[serving_proxies_[index]]) phone_indexes.push_back(index);
  }
  return phone_indexes;
}

std::string PhoneFleet::get_identity(std::uint32_t phone_index) const {
  return fmt::format(FMT_COMPILE("sip:phone-{}-{}@load.test"),
                     state_.lane.get_phone_number(phone_index),
                     phones_[phone_index].endpoint_generation);
}

EndpointId PhoneFleet::get_endpoint(std::uint32_t phone_index) const {
  return make_endpoint_id(get_identity(phone_index), get_instance(phone_index));
}

Duration PhoneFleet::get_one_way_delay(std::uint32_t phone_index) const {
  return phones_[phone_index].nat.get_one_way_delay();
}

void PhoneFleet::send_message(std::uint32_t phone_index, checker::MessageIndex message_index,
                              Bytes message) {
  call_client(phone_index, [&](client::Client& client) {
    if (const auto number = client.send_message(now_, std::move(message))) {
      pending_sends_[std::pair(phone_index, *number)] = message_index;
    } else {
      state_.messages.record_rejection(message_index, now_ - state_.origin, /*is_not_sent=*/true);
    }
  });
}

std::optional<std::uint64_t> PhoneFleet::send_untracked_message(std::uint32_t phone_index,
                                                                Bytes message) {
  std::optional<std::uint64_t> message_number;
  call_client(phone_index, [&](client::Client& client) {
    if (const auto number = client.send_message(now_, std::move(message))) message_number = *number;
  });
  return message_number;
}

void PhoneFleet::start_link_outage(std::uint32_t phone_index, RunTime end) {
  const RunTime start = net::read_monotonic_time() - state_.origin;
  if (end <= start) return;
  phones_[phone_index].has_link_outage = true;
  state_.routes.record_link_outage(phone_index, {start, end});
}

void PhoneFleet::ignore_fragments(std::uint32_t phone_index) {
  phones_[phone_index].ignores_fragments = true;
}

void PhoneFleet::close_phone(std::uint32_t phone_index) {
  withdraw_phone(phone_index);
  call_client(phone_index, [](client::Client& client) { client.close_flow(); });
  timers_.set_deadline(phone_index, kNoDeadline);
  start_link_outage(phone_index, checker::kNever);
  state_.routes.forget_routes(phone_index);
}

void PhoneFleet::rebind_phone(std::uint32_t phone_index) {
  phones_[phone_index].nat.rebind_mappings();
}

void PhoneFleet::withdraw_phone(std::uint32_t phone_index) {
  phones_[phone_index].is_withdrawn = true;
  if (std::exchange(serving_proxies_[phone_index], kNotReady) != kNotReady) --ready_count_;
}

void PhoneFleet::restore_phone(std::uint32_t phone_index) {
  Phone& phone = phones_[phone_index];
  phone.is_withdrawn = phone.ignores_fragments = false;
  if (!is_ready(phone_index))
    state_.connections.start_waiting(phone_index, net::read_monotonic_time() - state_.origin);
  call_client(phone_index, [](client::Client&) {});
}

void PhoneFleet::reconnect_phone(std::uint32_t phone_index) {
  Phone& phone = phones_[phone_index];
  owners_by_flow_.erase(std::exchange(phone.flow, {}).key);
  if (phone.previous_flow) owners_by_flow_.erase(std::exchange(phone.previous_flow, {})->key);
  state_.routes.forget_routes(phone_index);
  ++phone.client_generation;
  phone.is_rehandshaking = false;
  phone.is_withdrawn = false;
  state_.connections.start_waiting(phone_index, net::read_monotonic_time() - state_.origin);
  start_client(phone_index);
}

void PhoneFleet::replace_phone(std::uint32_t phone_index, bool closes_flow) {
  Phone& phone = phones_[phone_index];
  current_index_ = phone_index;
  now_ = net::read_monotonic_time();
  if (closes_flow) phone.client->close_flow();
  phone.nat = generate_nat();
  ++phone.endpoint_generation;
  reconnect_phone(phone_index);
}

void PhoneFleet::send_datagram(const SocketAddress& destination, Transport transport,
                               ByteView datagram) {
  const DatagramHeader header = *decode_datagram_header(datagram);
  const std::optional<std::uint16_t> proxy_index = state_.context.find_proxy_index(destination);
  FlowState* const flow = find_flow(current_index_, header.flow_id);
  if (!proxy_index || flow == nullptr) return;

  if (header.sequence_number < flow->next_sequence_number) {
    state_.record.add_violation("P3: a phone reused a sequence number (I2)",
                                fmt::format("flow {}, sequence number {}",
                                            to_string(header.flow_id), header.sequence_number));
  }
  flow->next_sequence_number = header.sequence_number + 1;
  if (is_control_datagram(flow->secret, datagram)) {
    state_.control_rates.record_control_datagram(current_index_, now_, now_ - state_.origin);
  }
  if (is_offline(now_, current_index_)) {
    return record_loss(now_, {.phone_index = current_index_, .datagram = datagram});
  }

  const std::uint8_t socket_index = select_socket(*proxy_index, transport);
  if (transport == Transport::kUdp) {
    state_.inspector.inspect_uplink(header, datagram, *proxy_index, socket_index);
    if (keeps_latest_uplink_) latest_uplink_ = {copy_bytes(datagram), *proxy_index, socket_index};
  }
  enter_network(now_, get_one_way_delay(current_index_),
                {Direction::kUplink, socket_index, *proxy_index, current_index_, datagram});
}

void PhoneFleet::start_handshake(const client::HandshakeRequest& request) {
  Phone& phone = phones_[current_index_];
  const bool is_admission_check = request.reason == client::HandshakeReason::kAdmissionCheck;
  const auto handle_result = [=, this, index = current_index_,
                              generation =
                                  phone.client_generation](const client::HandshakeResult& result) {
    if (phones_[index].client_generation != generation) return;
    if (is_admission_check && result.error().was_admitted) {
      call_client(index, [&](client::Client& client) { client.handle_admission(now_); });
    } else {
      handle_handshake_result(index, result);
    }
  };
  if (is_offline(now_, current_index_)) {
    state_.loop.post([=] { handle_result(client::HandshakeFailure{"the phone is offline"}); });
    return;
  }
  const bool has_had_flow = phone.flow.key != 0;
  if (has_had_flow && !is_admission_check && request.reason != client::HandshakeReason::kRenewal &&
      !std::exchange(phone.is_rehandshaking, true)) {
    ++state_.record.counters[Counter::kRehandshakes];
  }
  handshakes_.submit_job(
      {.proxy_address = request.proxy_address,
       .identity = get_identity(current_index_),
       .options = {.instance = get_instance(current_index_),
                   .waits_for_verdict =
                       state_.scenario.generator.is_batching() && has_latest_handshake_failed_,
                   .stops_at_verdict = is_admission_check},
       .preamble = request.preamble,
       .on_result = handle_result});
}

void PhoneFleet::deliver_message(ByteView message) {
  state_.messages.prefetch_phone(current_index_);
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  if (on_other_message && parsed.cseq_method != "MESSAGE")
    return on_other_message(current_index_, message);
  if (const std::optional<MessageTag> rejected = find_rejected_tag(parsed)) {
    return state_.messages.record_rejection(rejected->message_index, now_ - state_.origin,
                                            is_not_sent_response(parsed));
  }
  const std::optional<MessageTag> tag = verify_test_message(parsed);
  if (tag && tag->is_flood()) return;
  const RunTime time = now_ - state_.origin;
  const checker::SentMessage* sent =
      tag ? state_.messages.find_message(tag->message_index) : nullptr;
  if (!tag || tag->lane_index != state_.lane.index ||
      (sent != nullptr &&
       (sent->phone_index != current_index_ || sent->direction != Direction::kDownlink))) {
    state_.record.add_violation(
        "P4: a phone received an altered message, or another phone's",
        fmt::format("phone {} at {:.3f} s", current_index_, checker::to_seconds(time)));
    return;
  }
  state_.messages.record_delivery(tag->message_index, time,
                                  phones_[current_index_].client_generation);
}

void PhoneFleet::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  const auto entry = pending_sends_.extract(std::pair(current_index_, message_number));
  if (!entry && on_untracked_send_complete) {
    on_untracked_send_complete(current_index_, message_number, outcome);
  }
  if (entry && outcome == SendOutcome::kAcknowledged) {
    state_.messages.record_acknowledgement(entry.mapped(), now_ - state_.origin);
  }
}

checker::PhoneRoutes PhoneFleet::get_routes(const client::Client& client) const {
  checker::PhoneRoutes routes;
  const client::RouteTable* const table = client.find_route_table();
  if (table == nullptr) return routes;
  for (const client::Route& route : *table) {
    if (const auto proxy_index = state_.context.find_proxy_index(route.entry.address)) {
      routes.add_route(*proxy_index, route.path.is_answering());
    }
  }
  return routes;
}

void PhoneFleet::start_client(std::uint32_t phone_index) {
  client::ClientOutput& output = *this;
  phones_[phone_index].client.emplace(state_.context.client_options, state_.random, output);
  call_client(phone_index, [&](client::Client& client) { client.handle_timeout(now_); });
}

void PhoneFleet::handle_handshake_result(std::uint32_t phone_index,
                                         const client::HandshakeResult& result) {
  has_latest_handshake_failed_ = !result;
  if (!result) {
    call_client(phone_index, [&](client::Client& client) {
      client.handle_handshake_failure(now_, result.error().retry_after);
    });
    state_.connections.record_refusal(
        phone_index, now_ - state_.origin + result.error().retry_after.value_or(0s));
    return;
  }
  Phone& phone = phones_[phone_index];
  if (phone.previous_flow) owners_by_flow_.erase(phone.previous_flow->key);
  if (phone.flow.key != 0) phone.previous_flow = std::make_unique<FlowState>(phone.flow);
  phone.flow = {.key = get_random_bits(result->grant.flow_id), .secret = result->secret};
  owners_by_flow_[phone.flow.key] = {phone_index, get_one_way_delay(phone_index)};
  state_.control_rates.record_handshake(phone_index);
  state_.inspector.add_flow(result->grant.flow_id, result->secret);
  call_client(phone_index, [&](client::Client& client) {
    client.handle_handshake_success(now_, result->grant, result->secret);
  });
}

// Unless it is inlined, GCC deletes the call of prefetch(), which has no side effect.
[[gnu::flatten]] void PhoneFleet::prefetch_batch(
    std::span<const net::ReceivedDatagram> batch) const {
  absl::InlinedVector<std::uint64_t, 64> traced_flow_keys;
  for (const net::ReceivedDatagram& datagram : batch) {
    const std::optional<DatagramHeader> header = decode_datagram_header(datagram.payload);
    if (!header) continue;
    const std::uint64_t flow_key = get_random_bits(header->flow_id);
    owners_by_flow_.prefetch(flow_key);
    state_.inspector.prefetch_downlink(*header);
    if (is_tracing_ && datagram.payload.size() >= kMinFirstFragmentSize) {
      traced_flow_keys.push_back(flow_key);
    }
  }
  for (const std::uint64_t flow_key : traced_flow_keys) {
    if (const auto entry = owners_by_flow_.find(flow_key); entry != owners_by_flow_.end()) {
      prefetch_memory(&phones_[entry->second.phone_index].flow, sizeof(FlowState));
    }
  }
}

void PhoneFleet::receive_batch(std::size_t socket_index,
                               std::span<const net::ReceivedDatagram> batch) {
  const MonotonicTime now = net::read_monotonic_time();
  prefetch_batch(batch);
  for (const net::ReceivedDatagram& datagram : batch) {
    if (const auto proxy_index = state_.context.find_proxy_index(datagram.source)) {
      receive_datagram(now, socket_index, *proxy_index, datagram.payload);
    }
  }
}

void PhoneFleet::receive_datagram(MonotonicTime now, std::size_t socket_index,
                                  std::uint16_t proxy_index, ByteView datagram) {
  ++state_.record.counters[Counter::kDatagramsReceived];
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header) return;
  state_.inspector.inspect_downlink(*header, datagram, proxy_index);

  const auto entry = owners_by_flow_.find(get_random_bits(header->flow_id));
  if (entry == owners_by_flow_.end() || socket_index == AccessNetwork::kFloodSocketIndex) {
    return;
  }
  enter_network(now, entry->second.one_way_delay,
                {Direction::kDownlink, static_cast<std::uint8_t>(socket_index), proxy_index,
                 entry->second.phone_index, datagram});
}

void PhoneFleet::enter_network(MonotonicTime now, Duration delay, const Transit& transit) {
  if (checker::TimeBin* const bin = state_.record.find_bin(now - state_.origin))
    ++bin->datagram_counts[transit.direction];
  if (is_tracing_ && transit.datagram.size() >= kMinFirstFragmentSize) {
    const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
    state_.inspector.trace_transmission(find_flow(transit.phone_index, flow_id)->secret,
                                        transit.datagram, now - state_.origin, transit.proxy_index);
  }
  if (transit.socket_index != AccessNetwork::kStreamSocketIndex &&
      network_.generate_loss(now, transit.phone_index)) {
    record_loss(now, transit);
    return;
  }
  network_.delay_datagram(now, delay, transit);
}

void PhoneFleet::deliver_datagram(MonotonicTime now, const Transit& transit) {
  Phone& phone = phones_[transit.phone_index];
  if (is_offline(now, transit.phone_index)) return record_loss(now, transit);
  if (phone.ignores_fragments && has_fragment(transit)) return;
  const Transport transport =
      transit.socket_index == AccessNetwork::kStreamSocketIndex ? Transport::kTcp : Transport::kUdp;
  if (transport == Transport::kUdp) {
    const NatDecision decision =
        phone.nat.filter_inbound(to_nat_time(now), transit.proxy_index, transit.socket_index);
    if (decision == NatDecision::kLostMapping) {
      state_.routes.record_datagram_loss(transit.phone_index);
      record_loss(now, transit);
    }
    if (decision != NatDecision::kPass) return;
  }
  bool is_accepted = false;
  call_client(transit.phone_index, [&](client::Client& client) {
    is_accepted = !client.handle_datagram(now_, transit.datagram, transport);
  });
  if (is_accepted &&
      has_answered(*phone.client, state_.context.proxy_addresses[transit.proxy_index])) {
    const RunTime time = now_ - state_.origin;
    state_.routes.record_answer(transit.phone_index, time, transit.proxy_index,
                                time - phone.nat.get_one_way_delay());
  }
}

void PhoneFleet::record_loss(MonotonicTime now, const Transit& transit) {
  state_.messages.record_datagram_loss(transit.phone_index, now - state_.origin);
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  if (const FlowState* const flow = find_flow(transit.phone_index, flow_id)) {
    state_.inspector.trace_loss(flow->secret, transit.datagram);
  }
}

std::uint8_t PhoneFleet::select_socket(std::uint16_t proxy_index, Transport transport) {
  if (transport == Transport::kTcp) return AccessNetwork::kStreamSocketIndex;
  const NatTranslation translation =
      phones_[current_index_].nat.translate_outbound(to_nat_time(now_), proxy_index);
  if (translation.is_new_mapping) state_.control_rates.record_new_path(current_index_);
  if (translation.has_lost_mapping) state_.control_rates.record_lost_mapping(current_index_);
  return translation.socket_index;
}

bool PhoneFleet::is_offline(MonotonicTime now, std::uint32_t phone_index) const {
  return phones_[phone_index].has_link_outage &&
         now - state_.origin < state_.routes.get_link_outages(phone_index).back().end;
}

bool PhoneFleet::has_fragment(const Transit& transit) {
  PlaintextBuffer buffer;
  const FrameList frames =
      checker::decrypt_frames(phones_[transit.phone_index].flow.secret, transit.datagram, buffer);
  return find_frame<FragmentFrame>(frames) != nullptr;
}

Nat PhoneFleet::generate_nat() {
  const PhoneSettings& settings = state_.scenario.phones;
  SeededRandom& random = state_.random;
  return {settings.nat_type,
          random.generate_duration(settings.nat_timeout.minimum, settings.nat_timeout.maximum),
          random.generate_duration(settings.rtt.minimum, settings.rtt.maximum),
          random.generate_index(state_.scenario.generator.phone_socket_count)};
}

PhoneFleet::FlowState* PhoneFleet::find_flow(std::uint32_t phone_index, const FlowId& flow_id) {
  const std::uint64_t key = get_random_bits(flow_id);
  Phone& phone = phones_[phone_index];
  if (phone.flow.key == key) return &phone.flow;
  return phone.previous_flow && phone.previous_flow->key == key ? phone.previous_flow.get()
                                                                : nullptr;
}

InstanceId PhoneFleet::get_instance(std::uint32_t phone_index) const {
  InstanceId instance;
  ByteWriter writer(instance.bytes);
  writer.write_u64(state_.lane.get_phone_number(phone_index));
  writer.write_u64(phones_[phone_index].endpoint_generation);
  return instance;
}

Nat::Time PhoneFleet::to_nat_time(MonotonicTime time) const {
  return std::chrono::floor<Nat::Time>(time - created_at_);
}

}  // namespace sigedge::load
