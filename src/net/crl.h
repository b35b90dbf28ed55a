#pragma once

#include <map>
#include <memory>

#include "crypto/certificate_tag.h"
#include "net/certificate.h"

namespace sigedge::net {

// The certificate revocation lists (RFC 5280 section 5) of one file: one in DER, or any in PEM.
struct CrlFile {
  // The time and number of each list, in a form that sorts, by its issuer and scope.
  using Revisions = std::map<std::string, std::string, std::less<>>;

  // Each list must be complete, valid at `now`, and signed by a certificate in `authority_path`. An
  // revision in `previous` needs a successor, unless its issuer is no longer there.
  static Result<std::shared_ptr<const CrlFile>> load(const std::string& path,
                                                     const std::string& authority_path,
                                                     ClusterTime now, const Revisions& previous);

  std::vector<CertificateId> revoked_ids;  // Sorted.
  ClusterTime next_update = ClusterTime::max();
  Revisions revisions;
};

}  // namespace sigedge::net
