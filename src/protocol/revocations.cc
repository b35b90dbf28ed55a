#include "protocol/revocations.h"

#include <algorithm>

#include "base/byte_io.h"
#include "crypto/hash.h"
#include "protocol/revocation_batch.h"

namespace sigedge {

std::uint32_t make_certificate_tag(std::string_view serial) {
  const Digest digest = compute_sha256({to_byte_view(serial)});
  return ByteReader(digest).read_u32() | 1;
}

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

}  // namespace sigedge
