#pragma once

#include <optional>

#include "protocol/identity.h"
#include "protocol/records/revocation_batch.h"

namespace sigedge {

// The revoked phones. Copies share their entries. The methods accept any spelling of an identity.
struct Revocations {
  using Bucket = std::vector<std::shared_ptr<const RevocationBatch>>;

  // A `certificate_tag` of 0 is from a record that has none, and matches every revoked certificate.
  // An absent argument counts as valid.
  [[nodiscard]] bool is_revoked(std::string_view identity,
                                std::optional<ClusterTime> flow_created_at,
                                std::optional<std::uint32_t> certificate_tag = {}) const;
  [[nodiscard]] bool is_blocked(std::string_view identity) const {
    return is_revoked(identity, {});
  }
  [[nodiscard]] bool is_certificate_revoked(std::string_view identity,
                                            std::string_view serial) const;
  // Returns the entries that revoke something, of those whose encoding starts with `prefix`.
  [[nodiscard]] std::vector<RevocationEntry> list_entries(ByteView prefix) const;
  // Whether the node's CRL has the certificate. An `issuer_tag` of 0 matches any.
  [[nodiscard]] bool is_in_crl(std::uint32_t certificate_tag, std::uint32_t issuer_tag) const;
  [[nodiscard]] bool is_in_crl(std::span<const CertificateId> chain_ids) const;

  // A bucket has one batch, except after concurrent commands or with records of earlier releases.
  std::array<Bucket, 256> buckets;
  std::uint64_t digest = 0;                                   // The sum of the batches' IDs.
  std::shared_ptr<const std::vector<CertificateId>> crl_ids;  // Sorted. Null without a CRL.
};

}  // namespace sigedge
