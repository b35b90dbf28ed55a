#pragma once

#include <optional>
#include <string>

#include "base/secret.h"
#include "base/time.h"

namespace sigedge::listener {

// What a client has proved in its TLS handshake, with a certificate or a session ticket.
struct Credential {
  [[nodiscard]] bool has_certificate() const { return !identity.empty(); }

  // Every endpoint of the client derives from it. It is a hash of the certificate's identity and
  // serial number, and random for a client without a certificate.
  Secret<16> device_secret;
  ClusterTime authenticated_at;  // Of the full handshake.

  // The rest is set only for a certificate.
  std::string identity;
  std::uint32_t certificate_tag = 0;
  std::vector<std::uint64_t> chain_ids;  // As in net::CertificateInfo.
  std::uint64_t authority_hash = 0;      // Of the trust anchor's public key.
  ClusterTime expires_at;                // The earliest in the chain.
};

// The application data of a session ticket.
Bytes encode_credential(const Credential& credential);
std::optional<Credential> decode_credential(ByteView bytes);

}  // namespace sigedge::listener
