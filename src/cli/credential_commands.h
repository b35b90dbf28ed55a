// sigedge cert.
#pragma once

#include "cluster/plan/certificates.h"

namespace sigedge::cli {

struct CertificateArguments {
  std::string subject;  // An authority's name, a node's ROLE:INDEX or a phone's identity.
  std::vector<std::string> hosts;
  std::optional<CellId> cell_id;
  std::string authority_prefix;
  std::string output_prefix;
  std::string request_path;  // Empty generates a key.
  std::optional<std::chrono::seconds> lifetime;
};

Result<> create_authority(const CertificateArguments& arguments);
Result<> issue_node_certificate(const CertificateArguments& arguments);
Result<> issue_phone_certificate(const CertificateArguments& arguments);

}  // namespace sigedge::cli
