// Issues the X.509 certificates of nodes and phones. Generated keys are ECDSA P-256.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "net/certificate.h"
#include "net/file.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::cluster {

inline constexpr std::chrono::seconds kDefaultCertificateLifetime = std::chrono::days(365);
inline constexpr std::chrono::seconds kDefaultAuthorityLifetime = std::chrono::days(3650);

struct Credential {
  std::string certificate_pem;  // The certificate, then any intermediate authorities.
  std::string private_key_pem;
};

struct CertificateProfile {
  std::string common_name;
  std::string uri;                 // A URI subject alternative name, unless empty.
  std::vector<std::string> hosts;  // DNS and IP subject alternative names.
  bool is_server = false;          // Every certificate can authenticate a client.
  std::chrono::seconds lifetime = kDefaultCertificateLifetime;
  // As in net::CertificateInfo. The certificate gets one of these, or else a random one.
  std::vector<std::string> serials;
  std::optional<CellId> cell_id;  // For a second URI.
};

// Returns every serial number that a certificate of this node can get. etcd rejects a node only by
// serial numbers, and a plan from a backup cannot know which ones were issued.
std::vector<std::string> list_node_serials(std::string_view node_name);

// The profile has the URI sigedge://ROLE/NAME. A proxy needs the service name among its `hosts`,
// and an etcd member its addresses.
CertificateProfile make_node_profile(net::NodeRole role, std::string_view node_name,
                                     std::vector<std::string> hosts,
                                     std::optional<CellId> cell_id = {});
// An `identity` that is a sip:, sips: or tel: URI becomes a URI name, any other the common name.
CertificateProfile make_phone_profile(std::string_view identity);

// A certificate authority with its private key. Immutable, and therefore thread-safe.
class Authority {
 public:
  static Result<Authority> create(std::string_view common_name,
                                  std::chrono::seconds lifetime = kDefaultAuthorityLifetime);
  // Accepts a root or an intermediate, with an RSA or ECDSA key.
  static Result<Authority> parse(const Credential& credential);
  // Reads `path_prefix`.crt and `path_prefix`.key.
  static Result<Authority> load(const std::filesystem::path& path_prefix);

  [[nodiscard]] const Credential& get_credential() const;

  // Generates a key and certifies it.
  [[nodiscard]] Result<Credential> issue_credential(const CertificateProfile& profile) const;
  // Generates a credential and saves it with save_credential(). It gets the serial number of
  // `profile` that follows that of the certificate which it replaces.
  Result<> issue_files(CertificateProfile profile, const std::filesystem::path& path_prefix,
                       net::IfExists if_exists = net::IfExists::kFail) const;
  // Certifies the key of a PKCS #10 request. Names and extensions come only from `profile`.
  [[nodiscard]] Result<std::string> sign_request(std::string_view request_pem,
                                                 const CertificateProfile& profile) const;
  // Returns a certificate revocation list in DER. `serials` are as in net::CertificateInfo.
  [[nodiscard]] Result<std::string> sign_revocation_list(
      const std::vector<std::string>& serials) const;

 private:
  struct State;
  explicit Authority(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

// Returns copies of the authorities in `pem` with a name constraint, which rejects the nodes of
// every cell but `cell_id`. They serve only as trust anchors, whose signatures are not
// verified.
Result<std::string> constrain_authorities(std::string_view pem, CellId cell_id);

// Describes the first certificate of a PEM file.
Result<net::CertificateInfo> read_certificate_file(const std::filesystem::path& path);

// etcd skips the PEM blocks that need net::normalize_pem(). An unreadable file counts as
// normalized.
bool is_pem_file_normalized(const std::filesystem::path& path);
Result<> normalize_pem_file(const std::filesystem::path& path);

// Writes `path_prefix`.crt and `path_prefix`.key with mode 0600. With kFail, writes both or
// neither.
Result<> save_credential(const Credential& credential, const std::filesystem::path& path_prefix,
                         net::IfExists if_exists = net::IfExists::kFail);
Result<> save_certificate(std::string_view pem, const std::filesystem::path& path_prefix,
                          net::IfExists if_exists = net::IfExists::kFail);

}  // namespace sigedge::cluster
