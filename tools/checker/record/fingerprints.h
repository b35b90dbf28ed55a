// Sets of flows in 4 bytes each in memory, and 1 to 2 in a file. A collision can hide a missing
// record (0.3% of them among 12 million flows), but never reports one.
#pragma once

#include <optional>
#include <vector>

#include "protocol/flow_id.h"

namespace sigedge::checker {

using Fingerprint = std::uint32_t;

inline Fingerprint get_fingerprint(const FlowId& flow_id) {
  return static_cast<Fingerprint>(get_random_bits(flow_id));
}

// An unordered multiset.
struct Fingerprints {
  std::vector<Fingerprint> values;
};

// The encoding is the Rice code of the differences between the sorted values.
Bytes encode_fingerprints(Fingerprints fingerprints);
std::optional<Fingerprints> decode_fingerprints(ByteView encoding);

}  // namespace sigedge::checker
