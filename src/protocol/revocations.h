#pragma once

#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/time.h"
#include "crypto/certificate_tag.h"
#include "protocol/identity.h"

namespace sigedge {

class RevocationBatch;

// What is revoked of one identity.
struct IdentityRevocations {
  // Flows from before it are invalid. ClusterTime::max(), or the time of the latest restoration.
  ClusterTime revoked_until = ClusterTime::min();
  std::map<std::string, ClusterTime> serials;  // Of revoked certificates, with their expiry.

  [[nodiscard]] bool is_blocked() const { return revoked_until == ClusterTime::max(); }
  // A `certificate_tag` of 0 is from a record that has none, and matches every revoked certificate.
  // An absent argument counts as valid.
  [[nodiscard]] bool is_revoked(std::optional<ClusterTime> flow_created_at,
                                std::optional<std::uint32_t> certificate_tag = {}) const;
};

// The revoked phones. Copies share their entries. The methods accept any spelling of an identity.
struct Revocations {
  using Bucket = std::vector<std::shared_ptr<const RevocationBatch>>;

  [[nodiscard]] IdentityRevocations find_identity(std::string_view identity) const;
  // `prefix` has at least 8 bytes of an IdentityDigest.
  [[nodiscard]] IdentityRevocations find_identity_digest(ByteView prefix) const;

  [[nodiscard]] bool is_revoked(std::string_view identity,
                                std::optional<ClusterTime> flow_created_at,
                                std::optional<std::uint32_t> certificate_tag = {}) const {
    return find_identity(identity).is_revoked(flow_created_at, certificate_tag);
  }
  [[nodiscard]] bool is_blocked(std::string_view identity) const {
    return find_identity(identity).is_blocked();
  }
  [[nodiscard]] bool is_certificate_revoked(std::string_view identity,
                                            const std::string& serial) const {
    return find_identity(identity).serials.contains(serial);
  }
  // Whether the node's CRL has the certificate. An `issuer_tag` of 0 matches any.
  [[nodiscard]] bool is_in_crl(std::uint32_t certificate_tag, std::uint32_t issuer_tag) const;
  [[nodiscard]] bool is_in_crl(std::span<const CertificateId> chain_ids) const;

  // A bucket has one batch, except after concurrent commands or with records of earlier releases.
  std::array<Bucket, 256> buckets;
  std::uint64_t digest = 0;                                   // The sum of the batches' IDs.
  std::shared_ptr<const std::vector<CertificateId>> crl_ids;  // Sorted. Null without a CRL.
};

}  // namespace sigedge
