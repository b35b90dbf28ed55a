#pragma once

#include "base/byte_io.h"
#include "crypto/aead.h"

namespace sigedge {

inline ByteArray<kAeadNonceSize> make_nonce(const AeadKey& key, std::uint64_t sequence_number) {
  auto nonce = copy_prefix<kAeadNonceSize>(key.get_bytes().subspan(kAeadKeySize));
  const MutableByteView counter = MutableByteView(nonce).last(sizeof(sequence_number));
  ByteWriter(counter).write_u64(ByteReader(counter).read_u64() ^ sequence_number);
  return nonce;
}

}  // namespace sigedge
