#pragma once

#include <string>

#include "protocol/records/revocation_batch.h"
#include "protocol/records/revocations.h"

namespace sigedge::test {

struct RevokedPhone {
  std::string identity;
  std::string serial;
  ClusterTime revoked_until = ClusterTime::max();
};

// The digest is the number of `phones`.
inline std::shared_ptr<const Revocations> make_revocations(
    const std::vector<RevokedPhone>& phones) {
  const auto revocations = std::make_shared<Revocations>();
  for (const auto& [identity, serial, revoked_until] : phones) {
    const RevocationEntry entry{make_identity_digest(identity), serial, 1, revoked_until};
    revocations->buckets[entry.identity[0]].push_back(*RevocationBatch::parse(
        RevocationBatch::encode(entry.identity[0], {&entry, 1}), 1, /*has_signature=*/false));
    ++revocations->digest;
  }
  return revocations;
}

}  // namespace sigedge::test
