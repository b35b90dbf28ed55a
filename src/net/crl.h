#pragma once

#include <map>
#include <memory>

#include "crypto/certificate_tag.h"
#include "net/certificate.h"

namespace sigedge::net {

// The certificate revocation lists (RFC 5280 section 5) of one file: one in DER, or any in PEM.
struct CrlFile {
  // Each list must be complete, unexpired at `now`, signed by a certificate in `authority_path`,
  // and no older than that of `previous`, if given. Returns null if `path` is empty.
  static Result<std::shared_ptr<const CrlFile>> load(const std::string& path,
                                                     const std::string& authority_path,
                                                     ClusterTime now, const CrlFile* previous);

  std::vector<CertificateId> revoked_ids;  // Sorted.
  ClusterTime next_update = ClusterTime::max();
  // The time and the number of each issuer's newest list, by the hash of its name.
  std::map<std::uint32_t, std::pair<ClusterTime, std::uint64_t>> editions;
};

}  // namespace sigedge::net
