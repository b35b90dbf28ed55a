// Every node can write every etcd key, so readers rely on signatures
// (journal/0180-signed-control-records.md). A signed value is a JSON object whose last member,
// "signature", covers the value's name and the exact text of the other members.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "crypto/signature.h"
#include "net/tls_context.h"

namespace sigedge::control {

// `object` is the text of a JSON object with at least one member.
std::string sign_admin_value(const SecretKey& signing_key, std::string_view name,
                             std::string_view object);
std::string sign_node_value(const net::TlsContext& tls_context, std::string_view name,
                            std::string_view object);
// For binary records, which start with a label of their kind. The signature is appended.
std::string sign_admin_bytes(const SecretKey& signing_key, std::string bytes);
bool has_signature(std::string_view value);

// The methods return the signed object. Without `admin_public_key` they accept every value.
struct ValueVerifier {
  std::optional<PublicKey> admin_public_key;
  std::shared_ptr<const net::TlsContext> tls_context;

  [[nodiscard]] bool requires_signatures() const { return admin_public_key.has_value(); }
  Result<std::string> verify_admin_value(std::string_view name, std::string_view value) const;
  Result<> verify_admin_bytes(std::string_view bytes) const;
  // An empty `signer_name` accepts any node of `signer_roles`.
  Result<std::string> verify_node_value(std::string_view name, std::string_view value,
                                        std::vector<net::NodeRole> signer_roles,
                                        std::string_view signer_name = {}) const;
};

}  // namespace sigedge::control
