#pragma once

#include "base/byte_io.h"
#include "base/bytes.h"
#include "base/time.h"

namespace sigedge {

// The randomness of a state machine: secure in production, seeded in simulation.
class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(MutableByteView output) = 0;

  template <std::size_t Size>
  ByteArray<Size> generate_array() {
    ByteArray<Size> bytes;
    fill_bytes(bytes);
    return bytes;
  }

  std::uint64_t generate_u64() { return ByteReader(generate_array<8>()).read_u64(); }

  // Returns a duration in [minimum, maximum].
  Duration generate_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(generate_u64() % ((maximum - minimum).count() + 1));
  }
};

}  // namespace sigedge
