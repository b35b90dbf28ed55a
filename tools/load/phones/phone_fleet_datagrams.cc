// The part of PhoneFleet that carries and inspects datagrams.

#include "checker/checks/datagram_decryption.h"
#include "load/phones/phone_fleet.h"
#include "load/phones/route_frames.h"

namespace sigedge::load {

void PhoneFleet::send_datagram(const SocketAddress& destination, Transport transport,
                               ByteView datagram) {
  const DatagramHeader header = *decode_datagram_header(datagram);
  const std::optional<std::uint16_t> proxy_index = state_.context.find_proxy_index(destination);
  FlowState* const flow = find_flow(current_index_, header.flow_id);
  if (!proxy_index || flow == nullptr) return;

  const bool is_new_process = flow->next_sequence_number == 0;
  const ClientEpoch previous_epoch = std::exchange(flow->secret.client_epoch, header.client_epoch);
  if (is_new_process && previous_epoch == header.client_epoch && header.sequence_number != 1) {
    state_.record.add_violation("P3: a phone reused a client epoch (I2)",
                                fmt::format("flow {}", to_string(header.flow_id)));
  }
  if (header.sequence_number < flow->next_sequence_number) {
    state_.record.add_violation("P3: a phone reused a sequence number (I2)",
                                fmt::format("flow {}, sequence number {}",
                                            to_string(header.flow_id), header.sequence_number));
  }
  flow->next_sequence_number = header.sequence_number + 1;
  const UplinkKind kind = classify_uplink(flow->secret, datagram);
  if (kind == UplinkKind::kMessage) {
    state_.record_packets(current_index_, now_, {.message_packet_count = 1});
  } else if (transport == Transport::kUdp ||
             network_.get_streams().is_established(header.flow_id, *proxy_index)) {
    state_.record_packets(current_index_, now_, {.control_count = 1});
  }
  if (is_offline(now_, current_index_)) {
    const Transit transit{
        .proxy_index = *proxy_index, .phone_index = current_index_, .datagram = datagram};
    if (transport != Transport::kUdp) network_.get_streams().record_offline_attempt(transit, now_);
    trace_transmission(now_, transit);
    return record_loss(now_, transit);
  }

  const std::uint8_t socket_index = select_socket(*proxy_index, transport);
  if (flow == &phones_[current_index_].flow) {
    const RunTime time = now_ - state_.origin;
    if (kind == UplinkKind::kClose) {
      state_.routes.record_close(current_index_, time, *proxy_index);
    } else {
      state_.routes.record_uplink(current_index_, time, *proxy_index, socket_index);
    }
  }
  state_.inspector.inspect_uplink(header, datagram, transport, *proxy_index, socket_index);
  if (transport == Transport::kUdp && keeps_latest_uplink_) {
    latest_uplink_ = {copy_bytes(datagram), *proxy_index, socket_index};
  }
  enter_network(now_, get_one_way_delay(current_index_),
                {Direction::kUplink, socket_index, *proxy_index, current_index_, datagram});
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
  ++state_.record.counters[checker::Counter::kDatagramsReceived];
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
  trace_transmission(now, transit);
  if (transit.socket_index != AccessNetwork::kStreamSocketIndex &&
      network_.generate_loss(now, transit.phone_index)) {
    record_loss(now, transit, /*is_independent=*/state_.scenario.phones.loss_burst_duration == 0s);
    return;
  }
  if (transit.direction == Direction::kUplink) record_datagram(now, transit, /*is_lost=*/false);
  network_.delay_datagram(
      now, delay + state_.get_region_delay(transit.phone_index, transit.proxy_index), transit);
}

void PhoneFleet::trace_transmission(MonotonicTime now, const Transit& transit) {
  if (is_tracing_ && transit.datagram.size() >= kMinFirstFragmentSize) {
    const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
    state_.inspector.trace_transmission(find_flow(transit.phone_index, flow_id)->secret,
                                        transit.datagram, now - state_.origin, transit.proxy_index);
  }
}

void PhoneFleet::record_loss(MonotonicTime now, const Transit& transit, bool is_independent) {
  record_datagram(now, transit, /*is_lost=*/true);
  state_.messages.record_datagram_loss(transit.phone_index, now - state_.origin);
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  if (const FlowState* const flow = find_flow(transit.phone_index, flow_id)) {
    if (is_independent && !carries_message(flow->secret, transit.datagram))
      state_.routes.record_control_loss(transit.phone_index, now - state_.origin);
    state_.inspector.trace_loss(flow->secret, transit.datagram);
  }
}

void PhoneFleet::record_datagram(MonotonicTime now, const Transit& transit, bool is_lost) {
  if (!history_) return;
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  if (const FlowState* const flow = find_flow(transit.phone_index, flow_id)) {
    history_->record_datagram(transit.phone_index, now - state_.origin,
                              {transit.proxy_index, AccessNetwork::get_transport(transit), is_lost},
                              transit.datagram, flow->secret,
                              phones_[transit.phone_index].client->find_route_table());
  }
}

void PhoneFleet::record_note(std::string_view text, std::string_view detail) {
  if (history_) history_->record_note(current_index_, now_ - state_.origin, text, detail);
}

std::uint8_t PhoneFleet::select_socket(std::uint16_t proxy_index, Transport transport) {
  if (transport == Transport::kTcp) return AccessNetwork::kStreamSocketIndex;
  const Nat::Translation translation =
      phones_[current_index_].nat.translate_outbound(to_nat_time(now_), proxy_index);
  if (translation.has_lost_mapping) state_.control_rates.record_lost_mapping(current_index_);
  return translation.port;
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

PhoneFleet::FlowState* PhoneFleet::find_flow(std::uint32_t phone_index, const FlowId& flow_id) {
  const std::uint64_t key = get_random_bits(flow_id);
  Phone& phone = phones_[phone_index];
  if (phone.flow.key == key) return &phone.flow;
  return phone.previous_flow && phone.previous_flow->key == key ? phone.previous_flow.get()
                                                                : nullptr;
}

Nat::Time PhoneFleet::to_nat_time(MonotonicTime time) const {
  return std::chrono::floor<Nat::Time>(time - created_at_);
}

}  // namespace sigedge::load
