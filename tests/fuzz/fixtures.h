// Valid values that several targets start from.
#pragma once

#include <memory>

#include "crypto/key_ring.h"
#include "fault_model/seeded_random.h"
#include "protocol/records/flow_record.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::fuzz {

using fault_model::SeededRandom;

inline constexpr MonotonicTime kStartTime(1h);
inline constexpr ClusterTime kStartClusterTime(1'800'000'000s);

const std::shared_ptr<const KeyRing>& get_key_ring();
SocketAddress make_address(std::uint8_t index);
// Each pair of consecutive indexes has one endpoint. The flow expires after a minute.
FlowRecord make_flow_record(std::uint8_t index);
SealedRecord make_sealed_record(std::uint8_t index);
FlowGrant make_flow_grant(std::uint8_t index);
// Seed inputs for targets that interpret their input as a sequence of operations.
std::vector<Bytes> make_random_inputs();

}  // namespace sigedge::fuzz
