#include "protocol/revocations.h"

#include <algorithm>

#include "protocol/revocation_batch.h"

namespace sigedge {

bool IdentityRevocations::is_revoked(std::optional<ClusterTime> flow_created_at,
                                     std::optional<std::uint32_t> certificate_tag) const {
  return is_blocked() || (flow_created_at && *flow_created_at < revoked_until) ||
         std::ranges::any_of(serials, [&](const auto& serial) {
           return certificate_tag == 0U || certificate_tag == make_certificate_tag(serial.first);
         });
}

IdentityRevocations Revocations::find_identity(std::string_view identity) const {
  return digest == 0 ? IdentityRevocations() : find_identity_digest(make_identity_digest(identity));
}

IdentityRevocations Revocations::find_identity_digest(ByteView prefix) const {
  std::vector<RevocationEntry> entries;
  for (const auto& batch : buckets[prefix[0]]) batch->append_entries(prefix, entries);
  join_entries(entries);
  IdentityRevocations revocations;
  for (const RevocationEntry& entry : entries) {
    if (entry.serial.empty()) {
      revocations.revoked_until = entry.revoked_until;
    } else if (entry.revoked_until == ClusterTime::max()) {
      revocations.serials.emplace(entry.serial, std::chrono::seconds(entry.expiry_s));
    }
  }
  return revocations;
}

bool Revocations::is_in_crl(std::uint32_t certificate_tag, std::uint32_t issuer_tag) const {
  if (!crl_ids) return false;
  const CertificateId id = CertificateId{certificate_tag} << 32 | issuer_tag;
  const auto listed = std::ranges::lower_bound(*crl_ids, id);
  return listed != crl_ids->end() && (issuer_tag == 0 ? *listed >> 32 == id >> 32 : *listed == id);
}

bool Revocations::is_in_crl(std::span<const CertificateId> chain_ids) const {
  return std::ranges::any_of(chain_ids, [&](CertificateId id) { return is_in_crl(id >> 32, id); });
}

}  // namespace sigedge
