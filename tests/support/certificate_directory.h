#pragma once

#include "net/tls_context.h"
#include "support/temporary_directory.h"

namespace sigedge::test {

struct CertificateOptions {
  std::string alternative_names;  // As in "URI:sip:alice@example.org,DNS:example.org".
  std::string issuer = "root";    // Empty for a self-signed certificate.
  bool is_authority = false;
  std::string key_algorithm = "ec -pkeyopt ec_paramgen_curve:P-256";
  int lifetime_days = 30;
};

// Issues certificates with the openssl command, as an operator's own authority would. It starts
// with the authority "root".
class CertificateDirectory : public TemporaryDirectory {
 public:
  CertificateDirectory() { issue_certificate("root", {.issuer = "", .is_authority = true}); }

  // Writes NAME.crt and NAME.key. `name` is also the common name.
  net::TlsFiles issue_certificate(const std::string& name,
                                  const CertificateOptions& options = {}) const {
    std::string extensions = fmt::format("basicConstraints=CA:{}\n", options.is_authority);
    if (!options.alternative_names.empty()) {
      extensions += "subjectAltName=" + options.alternative_names;
    }
    write_file("extensions", extensions);
    const std::string signer = options.issuer.empty()
                                   ? fmt::format("-key {}.key", name)
                                   : fmt::format("-CA {0}.crt -CAkey {0}.key", options.issuer);
    run_command(
        fmt::format("openssl req -newkey {1} -noenc -keyout {0}.key -subj /CN={0} -out request && "
                    "openssl x509 -req -in request {2} -days {3} -extfile extensions -out {0}.crt",
                    name, options.key_algorithm, signer, options.lifetime_days));
    return {get_path(name + ".crt"), get_path(name + ".key"), get_path("root.crt")};
  }

  // The node's name is "ROLE:0".
  net::TlsFiles issue_node_certificate(net::NodeRole role) const {
    const std::string role_name(to_string(role));
    return issue_certificate(
        role_name, {.alternative_names = fmt::format("URI:{},DNS:edge.example.org,IP:127.0.0.1",
                                                     net::make_node_uri(role, role_name + ":0"))});
  }

  [[nodiscard]] std::shared_ptr<net::TlsContext> create_node_context(net::NodeRole role) const {
    return *net::TlsContext::load(issue_node_certificate(role));
  }
};

}  // namespace sigedge::test
