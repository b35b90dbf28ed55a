#include "fuzz/fixtures.h"

#include "protocol/flow_id.h"

namespace sigedge::fuzz {

const std::shared_ptr<const KeyRing>& get_key_ring() {
  static const auto key_ring =
      std::make_shared<const KeyRing>(*KeyRing::create(std::array{ClusterKey{.id = 1}}, 1));
  return key_ring;
}

SocketAddress make_address(std::uint8_t index) {
  return {IpAddress::from_ipv4({192, 0, 2, index}), 7400};
}

FlowRecord make_flow_record(std::uint8_t index) {
  SeededRandom random(index);
  FlowRecord record{.identity = fmt::format("phone-{}", index / 2),
                    .created_at = kStartClusterTime + index * 1ms,
                    .expires_at = kStartClusterTime + 1min};
  record.flow_id = generate_flow_id(*get_key_ring(), make_endpoint_id(record.identity, {}),
                                    record.created_at, random);
  return record;
}

SealedRecord make_sealed_record(std::uint8_t index) {
  SeededRandom random(index);
  return seal_record(*get_key_ring(), make_flow_record(index), random);
}

FlowGrant make_flow_grant(std::uint8_t index) {
  const FlowRecord record = make_flow_record(index);
  return {.flow_id = record.flow_id,
          .issued_at = record.created_at,
          .expires_at = record.expires_at,
          .routes = {.digest = 1, .entries = {{ProxyId{1}, make_address(1), Epoch{{1}}}}}};
}

std::vector<Bytes> make_random_inputs() {
  SeededRandom random(1);
  std::vector<Bytes> inputs(16, Bytes(512));
  for (Bytes& input : inputs) random.fill_bytes(input);
  return inputs;
}

}  // namespace sigedge::fuzz
