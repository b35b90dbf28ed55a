#include "load/phones/phone_fleet.h"

#include <fmt/compile.h>

#include "base/prefetch.h"
#include "load/phones/route_frames.h"
#include "load/traffic/test_message.h"

namespace sigedge::load {
namespace {

using checker::Counter;

// Bounds the time between two reads of the sockets.
constexpr std::size_t kMaxWorkItemCount = 2048;
// Phones that wait for a retry hint or for their first keepalive replies, per running handshake.
constexpr std::size_t kConnectingPhonesPerHandshake = 64;

std::uint32_t get_phone_index(std::uint32_t timer_index) { return timer_index; }
std::uint32_t get_phone_index(const Transit& transit) { return transit.phone_index; }

std::size_t count_fragments(ByteView message) {
  return (message.size() + kFragmentSize - 1) / kFragmentSize;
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

}  // namespace

PhoneFleet::PhoneFleet(LaneState& state, HandshakeQueue& handshakes,
                       std::vector<net::UdpSocket> sockets)
    : state_(state),
      handshakes_(handshakes),
      keeps_latest_uplink_(state.scenario.has_action(Action::kForgeryFlood) ||
                           state.scenario.has_action(Action::kStreamReplay)),
      traces_during_faults_(traces_during_faults(state.scenario)),
      network_(state, std::move(sockets), std::bind_front(&PhoneFleet::receive_batch, this),
               make_stream_callbacks()),
      timers_(state.phone_count, created_at_),
      phones_(state.phone_count),
      serving_proxies_(state.phone_count, kNotReady) {
  owners_by_flow_.reserve(state.phone_count * 9 / 8);
  if (state.scenario.records_histories) history_.emplace(state.context, state.phone_count);
}

template <typename Function>
void PhoneFleet::call_client(std::uint32_t phone_index, Function call) {
  current_index_ = phone_index;
  now_ = net::read_monotonic_time();
  client::Client& client = *phones_[phone_index].client;
  call(client);
  timers_.set_deadline(phone_index, client.get_next_deadline());
  if (history_ && client.find_route_table() != nullptr) {
    history_->record_routes(phone_index, now_ - state_.origin, *client.find_route_table());
  }

  const client::ClientStatus status = client.get_status();
  if (phones_[phone_index].is_resuming && status.connectivity == client::Connectivity::kConnected) {
    phones_[phone_index].is_resuming = false;
    state_.record.resumption_delay.add_value(now_ -
                                             resumption_times_.extract(phone_index).mapped());
  }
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

FallbackStreams::Callbacks PhoneFleet::make_stream_callbacks() {
  const auto handle_datagram = [this](std::uint16_t proxy_index, ByteView datagram) {
    receive_datagram(net::read_monotonic_time(), AccessNetwork::kStreamSocketIndex, proxy_index,
                     datagram);
  };
  const auto get_transport = [this](std::uint32_t phone_index) {
    return phones_[phone_index].client->get_status().transport;
  };
  const auto handle_loss = [=, this](std::uint32_t phone_index, std::uint16_t proxy_index) {
    if (get_transport(phone_index) != Transport::kTcp) return;
    call_client(phone_index, [&](client::Client& client) {
      record_note("TCP connection lost");
      client.handle_stream_loss(now_, state_.context.proxy_addresses[proxy_index]);
    });
  };
  return {handle_datagram, handle_loss, get_transport};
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
  // In a shard that is late, traffic can select a phone that has yet to start.
  for (const auto prefetch : {&client::Client::prefetch_flow, &client::Client::prefetch_routes}) {
    for (const std::uint32_t index : phone_indexes) {
      if (const auto& client = phones_[index].client) std::invoke(prefetch, *client);
    }
  }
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
  while (started_count_ < state_.phone_count && handshakes_.get_active_count() < concurrency &&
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
    state_.record_packets(phone_index, now_, {.demand_count = count_fragments(message)});
    if (const auto number =
            client.send_message(now_, std::move(message), MessagePriority::kNewRequest)) {
      pending_sends_[std::pair(phone_index, *number)] = message_index;
    } else {
      state_.messages.record_rejection(message_index, now_ - state_.origin, /*is_not_sent=*/true);
    }
  });
}

std::optional<std::uint64_t> PhoneFleet::send_untracked_message(std::uint32_t phone_index,
                                                                Bytes message,
                                                                MessagePriority priority) {
  std::optional<std::uint64_t> message_number;
  call_client(phone_index, [&](client::Client& client) {
    state_.record_packets(phone_index, now_, {.demand_count = count_fragments(message)});
    if (const auto number = client.send_message(now_, std::move(message), priority)) {
      message_number = *number;
    }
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

void PhoneFleet::close_phone(std::uint32_t phone_index, RunTime end) {
  withdraw_phone(phone_index);
  state_.routes.record_flow_end(phone_index, net::read_monotonic_time() - state_.origin);
  call_client(phone_index, [this](client::Client& client) { client.close_flow(now_); });
  timers_.set_deadline(phone_index, kNoDeadline);
  start_link_outage(phone_index, end);
}

void PhoneFleet::rebind_phone(std::uint32_t phone_index) {
  phones_[phone_index].nat.rebind_mappings();
  state_.routes.record_rebinding(phone_index, net::read_monotonic_time() - state_.origin,
                                 AccessNetwork::kStreamSocketIndex);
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
  state_.routes.record_flow_end(phone_index, net::read_monotonic_time() - state_.origin);
  state_.control_rates.reset_phone(phone_index);
  ++phone.client_generation;
  phone.is_rehandshaking = false;
  phone.is_withdrawn = false;
  state_.connections.start_waiting(phone_index, net::read_monotonic_time() - state_.origin);
  start_client(phone_index);
}

std::optional<client::SavedFlow> PhoneFleet::save_flow(std::uint32_t phone_index) const {
  const Phone& phone = phones_[phone_index];
  if (!is_ready(phone_index) ||
      get_random_bits(phone.client->get_status().flow_id) != phone.flow.key) {
    return std::nullopt;
  }
  return phone.client->save_flow({net::read_monotonic_time(), net::read_wall_time()});
}

void PhoneFleet::resume_phone(std::uint32_t phone_index, const client::SavedFlow& saved) {
  Phone& phone = phones_[phone_index];
  const client::DeviceTime now{net::read_monotonic_time(), net::read_wall_time()};
  phone.is_withdrawn = false;
  ++state_.record.counters[Counter::kResumptions];
  ++phone.client_generation;
  phone.nat = generate_nat();
  phone.flow.next_sequence_number = 0;
  phone.is_resuming = true;
  const Duration one_way_delay = get_one_way_delay(phone_index);
  resumption_times_[phone_index] = now.monotonic + 4 * one_way_delay;
  owners_by_flow_[phone.flow.key] = {phone_index, one_way_delay};
  const checker::ListedProxies listed = list_proxies(state_.context, saved.grant.routes);
  state_.control_rates.record_restart(phone_index);
  state_.control_rates.record_flow(phone_index, now.monotonic, listed);
  state_.routes.record_flow(phone_index, now.monotonic - state_.origin, listed,
                            phone.nat.get_timeout());

  client::ClientOutput& output = *this;
  phone.client.emplace(state_.context.client_options, state_.random, output);
  call_client(phone_index, [&](client::Client& client) {
    record_note(client.resume_flow(now, saved) ? "flow resumed" : "saved flow expired");
  });
}

void PhoneFleet::replace_phone(std::uint32_t phone_index, bool closes_flow) {
  Phone& phone = phones_[phone_index];
  current_index_ = phone_index;
  now_ = net::read_monotonic_time();
  state_.routes.record_flow_end(phone_index, now_ - state_.origin);
  if (closes_flow) phone.client->close_flow(now_);
  phone.nat = generate_nat();
  ++phone.endpoint_generation;
  reconnect_phone(phone_index);
}

void PhoneFleet::start_handshake(const client::HandshakeRequest& request) {
  Phone& phone = phones_[current_index_];
  const bool is_admission_check = request.stops_at_verdict();
  const auto handle_result = [=, this, index = current_index_,
                              generation =
                                  phone.client_generation](const client::HandshakeResult& result) {
    if (phones_[index].client_generation != generation) return;
    if (is_admission_check && result.error().was_admitted) {
      call_client(index, [&](client::Client& client) {
        record_note("admitted");
        client.handle_admission(now_);
      });
    } else {
      handle_handshake_result(index, result);
    }
  };
  record_note(is_admission_check ? "admission check started" : "handshake started");
  state_.record_packets(current_index_, now_, {.control_count = 1 + request.other_attempts.size()});
  if (is_offline(now_, current_index_)) {
    state_.loop.post([=] { handle_result(client::HandshakeFailure{"the phone is offline"}); });
    return;
  }
  const bool has_had_flow = phone.flow.key != 0;
  if (has_had_flow && !is_admission_check && request.reason != client::HandshakeReason::kRenewal &&
      !std::exchange(phone.is_rehandshaking, true)) {
    ++state_.record.counters[Counter::kRehandshakes];
    state_.homes.record_rehandshake(current_index_, now_ - state_.origin);
  }
  // It runs on a thread of the pool, and reads only constants.
  const auto get_one_way_delay = [&state = state_, index = current_index_,
                                  delay =
                                      phone.nat.get_one_way_delay()](const SocketAddress& address) {
    return delay + state.get_region_delay(index, *state.context.find_proxy_index(address));
  };
  handshakes_.submit_job(
      {.proxy_address = request.proxy_address,
       .other_attempts = request.other_attempts,
       .access = {.source_ip = network_.get_ip(phone.nat.get_port()),
                  .get_one_way_delay = get_one_way_delay,
                  .is_started_early = phone.client_generation == 0 && !has_had_flow},
       .identity = get_identity(current_index_),
       .options = {.instance = get_instance(current_index_),
                   .waits_for_verdict =
                       state_.scenario.generator.is_batching() && has_latest_handshake_failed_,
                   .stops_at_verdict = is_admission_check,
                   .verdict_timeout = request.verdict_timeout},
       .preamble = request.make_preamble(get_endpoint(current_index_)),
       .on_result = handle_result});
}

void PhoneFleet::deliver_message(ByteView message) {
  state_.messages.prefetch_phone(current_index_);
  state_.record_packets(current_index_, now_, {.demand_count = 1});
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
  if (outcome != SendOutcome::kAcknowledged) {
    record_note(outcome == SendOutcome::kTimedOut ? "message timed out" : "message not sent");
  }
  const auto entry = pending_sends_.extract(std::pair(current_index_, message_number));
  if (!entry && on_untracked_send_complete) {
    on_untracked_send_complete(current_index_, message_number, outcome);
  }
  if (entry && outcome == SendOutcome::kAcknowledged) {
    state_.messages.record_acknowledgement(entry.mapped(), now_ - state_.origin);
  } else if (entry) {
    state_.messages.record_rejection(entry.mapped(), now_ - state_.origin,
                                     /*is_not_sent=*/outcome == SendOutcome::kRefused);
  }
}

void PhoneFleet::start_client(std::uint32_t phone_index) {
  client::ClientOutput& output = *this;
  phones_[phone_index].client.emplace(state_.context.client_options, state_.random, output);
  call_client(phone_index, [&](client::Client& client) { client.handle_timeout(now_); });
}

void PhoneFleet::handle_handshake_result(std::uint32_t phone_index,
                                         const client::HandshakeResult& result) {
  if (!result && !result.error().homes.empty()) {
    return call_client(phone_index, [&](client::Client& client) {
      record_note("handshake redirected");
      client.handle_redirect(now_, result.error().homes);
    });
  }
  has_latest_handshake_failed_ = !result;
  if (!result) {
    call_client(phone_index, [&](client::Client& client) {
      if (const auto index = result.error().attempt_index)
        client.handle_handshake_connection(*index);
      record_note(result.error().retry_after ? "handshake refused" : "handshake failed");
      client.handle_handshake_failure(now_, result.error().retry_after,
                                      result.error().is_unavailable);
    });
    state_.connections.record_refusal(
        phone_index, now_ - state_.origin + result.error().retry_after.value_or(0s));
    return;
  }
  Phone& phone = phones_[phone_index];
  if (phone.previous_flow) owners_by_flow_.erase(phone.previous_flow->key);
  const bool has_had_flow = phone.flow.key != 0;
  if (has_had_flow) phone.previous_flow = std::make_unique<FlowState>(phone.flow);
  phone.flow = {.key = get_random_bits(result->grant.flow_id), .secret = {result->secret}};
  owners_by_flow_[phone.flow.key] = {phone_index, get_one_way_delay(phone_index)};
  const MonotonicTime now = net::read_monotonic_time();
  const checker::ListedProxies listed = list_proxies(state_.context, result->grant.routes);
  state_.control_rates.record_flow(phone_index, now, listed);
  state_.routes.record_flow(phone_index, now - state_.origin, listed, phone.nat.get_timeout());
  const std::size_t region_index = state_.get_phone_region(phone_index);
  state_.connections.record_flow(phone_index, now - state_.origin);
  state_.homes.record_flow(phone_index, region_index, now - state_.origin);
  // A phone keeps its first token, unless that is of another region.
  if (!has_had_flow || region_index != state_.scenario.topology.get_cell_region(
                                           static_cast<std::size_t>(phone.registered_cell)))
    phone.registered_cell = CellId{state_.routes.get_cells(phone_index).home};
  state_.inspector.add_flow(result->grant.flow_id, result->secret);
  call_client(phone_index, [&](client::Client& client) {
    record_note("handshake succeeded");
    client.handle_handshake_success(now_, result->grant, result->secret);
  });
}

void PhoneFleet::deliver_datagram(MonotonicTime now, const Transit& transit) {
  Phone& phone = phones_[transit.phone_index];
  if (is_offline(now, transit.phone_index)) return record_loss(now, transit);
  if (phone.ignores_fragments && has_fragment(transit)) return;
  const Transport transport = AccessNetwork::get_transport(transit);
  if (transport == Transport::kUdp) {
    const NatDecision decision =
        phone.nat.filter_inbound(to_nat_time(now), transit.proxy_index, transit.socket_index);
    // The phone lets its mappings to a cell that it has left expire, which excuses nothing.
    if (decision == NatDecision::kLostMapping &&
        state_.scenario.topology.get_cell_index({Role::kProxy, transit.proxy_index}) ==
            state_.routes.get_cells(transit.phone_index).serving)
      return record_loss(now, transit);
    if (decision != NatDecision::kPass) return record_datagram(now, transit, /*is_lost=*/true);
  }
  const FlowState* const flow =
      find_flow(transit.phone_index, decode_datagram_header(transit.datagram)->flow_id);
  const std::optional<checker::RouteEvidence> evidence =
      flow != nullptr ? read_route_evidence(state_.context, flow->secret, transit) : std::nullopt;
  if (evidence) {
    const std::size_t home = state_.routes.get_cells(transit.phone_index).home;
    state_.control_rates.set_node_change_count(state_.cell_conditions[home].node_change_count);
    state_.control_rates.record_downlink(transit.phone_index, now, *evidence);
  }
  call_client(transit.phone_index, [&](client::Client& client) {
    record_datagram(now_, transit, /*is_lost=*/false);
    const auto drop_reason = client.handle_datagram(now_, transit.datagram, transport);
    if (drop_reason) record_note("dropped: ", kDropReasonNames[static_cast<int>(*drop_reason)]);
    // A route is of no use unless the phone accepts its datagrams.
    if (!drop_reason && evidence && flow == &phone.flow)
      state_.routes.record_downlink(transit.phone_index, now_ - state_.origin, *evidence);
  });
}

Nat PhoneFleet::generate_nat() {
  const PhoneSettings& settings = state_.scenario.phones;
  SeededRandom& random = state_.random;
  return {settings.nat_type,
          random.generate_duration(settings.nat_timeout.minimum, settings.nat_timeout.maximum),
          random.generate_duration(settings.rtt.minimum, settings.rtt.maximum),
          random.generate_index(state_.scenario.generator.phone_socket_count)};
}

InstanceId PhoneFleet::get_instance(std::uint32_t phone_index) const {
  InstanceId instance;
  ByteWriter writer(instance.bytes);
  writer.write_u64(state_.lane.get_phone_number(phone_index));
  writer.write_u64(phones_[phone_index].endpoint_generation);
  return instance;
}

}  // namespace sigedge::load
