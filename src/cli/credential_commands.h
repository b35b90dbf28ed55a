// sigedge cert and sigedge key.
#pragma once

#include "cluster/certificates.h"
#include "service/key_ring_file.h"

namespace sigedge::cli {

struct CertificateArguments {
  std::string subject;  // An authority's name, a node's ROLE:INDEX or a phone's identity.
  std::vector<std::string> hosts;
  std::string authority_prefix;
  std::string output_prefix;
  std::string request_path;  // Empty generates a key.
  std::optional<std::chrono::seconds> lifetime;
};

Result<> create_authority(const CertificateArguments& arguments);
Result<> issue_node_certificate(const CertificateArguments& arguments);
Result<> issue_phone_certificate(const CertificateArguments& arguments);

Result<> list_keys(const std::string& path);
Result<> add_key(const std::string& path);
Result<> activate_key(const std::string& path, KeyId key_id);
Result<> set_key_phase(const std::string& path, KeyId key_id, service::KeyPhase phase);
Result<> remove_key(const std::string& path, KeyId key_id);

}  // namespace sigedge::cli
