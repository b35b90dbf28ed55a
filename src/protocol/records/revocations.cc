#include "protocol/records/revocations.h"

#include <algorithm>

namespace sigedge {

bool Revocations::is_revoked(std::string_view identity, std::optional<ClusterTime> flow_created_at,
                             std::optional<std::uint32_t> certificate_tag) const {
  if (digest == 0) return false;
  const auto has_match = [&](ByteView prefix) {
    return std::ranges::any_of(list_entries(prefix), [&](const RevocationEntry& entry) {
      return entry.matches_flow(flow_created_at, certificate_tag);
    });
  };
  const IdentityDigest hash = make_identity_digest(identity);
  if (certificate_tag == 0U) return has_match(hash);
  return has_match(make_entry_prefix(hash, 0)) ||
         (certificate_tag && has_match(make_entry_prefix(hash, *certificate_tag)));
}

bool Revocations::is_certificate_revoked(std::string_view identity, std::string_view serial) const {
  const auto prefix =
      make_entry_prefix(make_identity_digest(identity), make_certificate_tag(serial));
  return std::ranges::count(list_entries(prefix), serial, &RevocationEntry::serial) != 0;
}

std::vector<RevocationEntry> Revocations::list_entries(ByteView prefix) const {
  std::vector<RevocationEntry> entries;
  for (const auto& batch : buckets[prefix[0]]) batch->append_entries(prefix, entries);
  join_entries(entries);
  std::erase_if(entries, [](const RevocationEntry& entry) {
    return !entry.serial.empty() && entry.revoked_until != ClusterTime::max();
  });
  return entries;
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
