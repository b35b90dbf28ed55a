#include "protocol/wire/renewal_proof.h"

namespace sigedge {
namespace {

constexpr Duration kMaxProofAge = 10s;

}  // namespace

RenewalKey derive_renewal_key(const KeyRing& key_ring, KeyId key_id, const FlowId& flow_id) {
  return derive_key<RenewalKey>(*key_ring.find_key(key_id, KeyPurpose::kRenewal), "renewal",
                                flow_id.bytes);
}

RenewalKey derive_renewal_key(const KeyRing& key_ring, const FlowId& flow_id) {
  return derive_renewal_key(key_ring, key_ring.get_active_key_id(), flow_id);
}

SecretKey derive_absence_secret(const RenewalKey& key) {
  return derive_key<SecretKey>(key, "absence");
}

Preamble make_renewal_preamble(const FlowId& flow_id, const RenewalKey& key, ClusterTime now) {
  Preamble preamble{.purpose = ConnectionPurpose::kRenewal, .flow_id = flow_id, .sent_at = now};
  constexpr std::size_t kProofSize = sizeof(preamble.proof);
  const auto encoded = encode_preamble(preamble);
  preamble.proof = copy_prefix<kProofSize>(
      compute_hmac(key, {ByteView(encoded).first(Preamble::kSize - kProofSize)}));
  return preamble;
}

std::optional<KeyId> verify_renewal_preamble(const KeyRing& key_ring, const Preamble& preamble,
                                             ClusterTime now) {
  if (preamble.purpose != ConnectionPurpose::kRenewal ||
      std::chrono::abs(now - preamble.sent_at) > kMaxProofAge) {
    return std::nullopt;
  }
  for (const KeyId key_id : key_ring.get_key_ids()) {
    const RenewalKey key = derive_renewal_key(key_ring, key_id, preamble.flow_id);
    if (is_equal_in_constant_time(
            make_renewal_preamble(preamble.flow_id, key, preamble.sent_at).proof, preamble.proof)) {
      return key_id;
    }
  }
  return std::nullopt;
}

}  // namespace sigedge
