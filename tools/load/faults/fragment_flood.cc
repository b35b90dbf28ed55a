#include "load/faults/fragment_flood.h"

#include "protocol/wire/frames.h"

namespace sigedge::load {

FragmentFlood::FragmentFlood(LaneState& state, HandshakeQueue& handshakes, AccessNetwork& network,
                             std::size_t instance_count)
    : state_(state), handshakes_(handshakes), network_(network) {
  connect_instances(instance_count);
}

void FragmentFlood::send_fragment() {
  if (instances_.empty()) return;
  Instance& instance = instances_[state_.random.generate_index(instances_.size())];
  const FlowGrant& grant = instance.flow.grant;
  // Using every route keeps the flood running while one proxy has failed.
  const RouteEntry& route = state_.random.choose_element(grant.routes.entries);
  const std::optional<std::uint16_t> proxy_index = state_.context.find_proxy_index(route.address);
  if (!proxy_index) return;

  static constexpr ByteArray<kFragmentSize> kContent{};
  const Duration age = net::read_monotonic_time() - instance.granted_at;
  PlaintextBuffer plaintext_buffer;
  ByteWriter plaintext(plaintext_buffer);
  write_frame(plaintext,
              FragmentFrame{.message_id = {1, instance.sealer.get_next_sequence_number()},
                            .deadline = grant.issued_at + age + kSendTimeout,
                            .count = kMaxFragmentCount,
                            .content = kContent});
  const AeadKey key =
      derive_traffic_key(instance.flow.secret, Direction::kUplink, grant.flow_id, route.epoch);
  DatagramBuffer buffer;
  network_.send_datagram(AccessNetwork::kFloodSocketIndex, *proxy_index,
                         instance.sealer.seal_datagram(key, grant.flow_id, route.epoch,
                                                       plaintext.get_written(), buffer));
  ++state_.record.counters[checker::Counter::kFloodFragmentsSent];
}

// One handshake runs at a time, so that admission control refuses none.
void FragmentFlood::connect_instances(std::size_t count) {
  if (count == 0) return;
  handshakes_.submit_job(
      {.proxy_address = state_.random.choose_element(state_.context.client_options.proxy_addresses),
       .identity = "sip:fragment-flood@load.test",
       .options = {.instance = {state_.random.generate_array<InstanceId::kSize>()}},
       .on_result = [this, count](const client::HandshakeResult& result) {
         if (result && !result->grant.routes.entries.empty()) instances_.emplace_back(*result);
         connect_instances(count - 1);
       }});
}

}  // namespace sigedge::load
