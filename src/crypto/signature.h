// Digital signatures on OpenSSL. Thread-safe.
#pragma once

#include "crypto/hash.h"

struct evp_pkey_st;

namespace sigedge {

// With a key of any type that TLS 1.3 accepts, and that type's default digest.
Bytes sign_message(evp_pkey_st& private_key, ByteView message);
[[nodiscard]] bool verify_signature(evp_pkey_st& public_key, ByteView message, ByteView signature);

// With Ed25519, whose private key is any 32 random bytes (RFC 8032).
using PublicKey = ByteArray<32>;
PublicKey derive_public_key(const SecretKey& private_key);
Bytes sign_message(const SecretKey& private_key, ByteView message);
[[nodiscard]] bool verify_signature(const PublicKey& public_key, ByteView message,
                                    ByteView signature);

}  // namespace sigedge
