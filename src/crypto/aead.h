// AES-128-GCM, the only cipher suite. Thread-safe.
#pragma once

#include "base/bytes.h"
#include "base/secret.h"

namespace sigedge {

inline constexpr std::size_t kAeadTagSize = 16;
inline constexpr std::size_t kAeadKeySize = 16;
inline constexpr std::size_t kAeadNonceSize = 12;

// A key followed by its IV. The nonce of a message is the IV XOR its sequence number.
using AeadKey = Secret<kAeadKeySize + kAeadNonceSize>;

// Writes the ciphertext and the tag. Requires output.size() == plaintext.size() + kAeadTagSize, and
// that `sequence_number` was never used with `key`.
void seal_aead(const AeadKey& key, std::uint64_t sequence_number, ByteView associated_data,
               ByteView plaintext, MutableByteView output);

// Returns whether `sealed` is authentic; if not, the content of `output` must not be used.
// Requires output.size() + kAeadTagSize == sealed.size().
[[nodiscard]] bool open_aead(const AeadKey& key, std::uint64_t sequence_number,
                             ByteView associated_data, ByteView sealed, MutableByteView output);

}  // namespace sigedge
