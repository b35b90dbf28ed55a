// The hashes by which flows and lists remember a certificate. `serial` is as in
// net::CertificateInfo.
#pragma once

#include "base/byte_io.h"
#include "crypto/hash.h"

namespace sigedge {

// Takes the place of the tag in a flow that was granted for a token.
inline constexpr std::uint32_t kTokenTag = 2;

// Always odd.
inline std::uint32_t make_certificate_tag(std::string_view serial) {
  const Digest digest = compute_sha256({to_byte_view(serial)});
  return ByteReader(digest).read_u32() | 1;
}

// The certificate's tag, and then its issuer tag: a hash of both its issuer and its serial number.
using CertificateId = std::uint64_t;
inline constexpr std::uint32_t kIssuerTagMarker = 1U << 31;  // Set in every issuer tag.

inline CertificateId make_certificate_id(std::uint32_t issuer_hash, std::string_view serial) {
  ByteArray<4> issuer;
  ByteWriter(issuer).write_u32(issuer_hash);
  const Digest digest = compute_sha256({issuer, to_byte_view(serial)});
  return CertificateId{make_certificate_tag(serial)} << 32 | ByteReader(digest).read_u32() |
         kIssuerTagMarker;
}

}  // namespace sigedge
