#include "checker/record/fingerprints.h"

#include <algorithm>
#include <bit>

namespace sigedge::checker {
namespace {

// The mean difference between `value_count` sorted values has about this many bits.
int get_remainder_bit_count(std::uint32_t value_count) {
  return 32 - static_cast<int>(std::bit_width(value_count | 1));
}

}  // namespace

Bytes encode_fingerprints(Fingerprints fingerprints) {
  std::sort(fingerprints.values.begin(), fingerprints.values.end());
  Bytes encoding;
  ByteWriter(encoding).write_u32(fingerprints.values.size());
  std::size_t bit_index = 0;
  const auto write_bit = [&](unsigned bit) {
    if (bit_index % 8 == 0) encoding.push_back(0);
    encoding.back() |= bit << (bit_index++ % 8);
  };

  const int remainder_bit_count = get_remainder_bit_count(fingerprints.values.size());
  Fingerprint previous = 0;
  for (const Fingerprint value : fingerprints.values) {
    const Fingerprint difference = value - std::exchange(previous, value);
    for (auto quotient = difference >> remainder_bit_count; quotient > 0; --quotient) write_bit(1);
    write_bit(0);
    for (int bit = remainder_bit_count - 1; bit >= 0; --bit) write_bit(difference >> bit & 1);
  }
  return encoding;
}

std::optional<Fingerprints> decode_fingerprints(ByteView encoding) {
  ByteReader reader(encoding);
  const std::uint32_t value_count = reader.read_u32();
  std::size_t bit_index = 0;
  unsigned byte = 0;
  const auto read_bit = [&] {
    if (bit_index % 8 == 0) byte = reader.read_u8();
    return byte >> (bit_index++ % 8) & 1;
  };

  const int remainder_bit_count = get_remainder_bit_count(value_count);
  Fingerprints fingerprints;
  Fingerprint value = 0;
  while (reader.is_valid() && fingerprints.values.size() < value_count) {
    Fingerprint difference = 0;
    while (read_bit() != 0) ++difference;
    for (int bit = 0; bit < remainder_bit_count; ++bit) difference = difference << 1 | read_bit();
    fingerprints.values.push_back(value += difference);
  }
  if (!reader.is_complete()) return std::nullopt;
  return fingerprints;
}

}  // namespace sigedge::checker
