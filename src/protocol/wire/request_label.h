// The first byte of an uplink datagram with a fragment of a new request. It lets a proxy's kernel
// drop what the worker would refuse.
#pragma once

#include "base/bytes.h"
#include "protocol/admission.h"

namespace sigedge {

// A label is one of these two, plus the bucket of the message's admission hash. A resumed flow adds
// its bit.
inline constexpr std::uint8_t kFirstRequestLabel = 0x40;
inline constexpr std::uint8_t kFirstLastFragmentLabel = 0x60;
inline constexpr std::uint8_t kRequestBucketCount = 32;

inline std::uint8_t compute_request_bucket(std::uint16_t hash) {
  return compress_fraction(hash) / (256 / kRequestBucketCount);
}

// Returns the highest fraction with the bucket of `fraction`.
inline std::uint16_t round_up_to_bucket(std::uint16_t fraction) {
  return expand_fraction(compress_fraction(fraction) | (256 / kRequestBucketCount - 1));
}

inline std::uint8_t make_request_label(const MessageId& id, bool is_last_fragment) {
  return (is_last_fragment ? kFirstLastFragmentLabel : kFirstRequestLabel) +
         compute_request_bucket(compute_admission_hash(id));
}

constexpr bool is_request_label(std::uint8_t first_byte) {
  return (first_byte & kFirstRequestLabel) != 0;
}

// The highest buckets that a worker reads. A last fragment alone suffices for a refusal.
struct RequestFilter {
  [[nodiscard]] bool passes(ByteView datagram) const {
    const std::uint8_t first_byte = datagram.empty() ? 0 : datagram[0];
    return !is_request_label(first_byte) ||
           first_byte % kRequestBucketCount <=
               ((first_byte & kFirstLastFragmentLabel) == kFirstLastFragmentLabel
                    ? max_last_fragment_bucket
                    : max_bucket);
  }

  friend bool operator==(const RequestFilter&, const RequestFilter&) = default;

  std::uint8_t max_bucket = kRequestBucketCount - 1;
  std::uint8_t max_last_fragment_bucket = kRequestBucketCount - 1;
};

}  // namespace sigedge
