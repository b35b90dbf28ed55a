// A renewal proves its current flow in the preamble to get priority in admission. The MAC key
// derives from the cluster key, so a proxy verifies the proof without reading the flow's record.
#pragma once

#include "crypto/key_ring.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge {

RenewalKey derive_renewal_key(const KeyRing& key_ring, KeyId key_id, const FlowId& flow_id);
// For the active key.
RenewalKey derive_renewal_key(const KeyRing& key_ring, const FlowId& flow_id);

// Replaces the flow's secret in the resync of a partner cell that lacks the flow's record.
SecretKey derive_absence_secret(const RenewalKey& key);

Preamble make_renewal_preamble(const FlowId& flow_id, const RenewalKey& key, ClusterTime now);

// Accepts a proof made within 10 s of `now`. An observer can replay it during that time, so the
// caller must limit the rate of priority admissions per flow ID. Returns the ID of the flow's key.
[[nodiscard]] std::optional<KeyId> verify_renewal_preamble(const KeyRing& key_ring,
                                                           const Preamble& preamble,
                                                           ClusterTime now);

}  // namespace sigedge
