#pragma once

#include "base/time.h"
#include "protocol/wire/datagram.h"

namespace sigedge::load {

// A datagram between a phone's NAT and the real network.
struct Transit {
  Direction direction = Direction::kUplink;
  std::uint8_t socket_index = 0;
  std::uint16_t proxy_index = 0;
  std::uint32_t phone_index = 0;
  ByteView datagram;
};

// Holds datagrams until their release time, rounded up to a bucket, at constant cost each. A bucket
// keeps its order. Not thread-safe.
class DelayLine {
 public:
  explicit DelayLine(MonotonicTime now) : first_bucket_time_(now), buckets_(kBucketCount) {}

  // Copies the datagram.
  void push_datagram(MonotonicTime release_at, const Transit& transit);
  // Returns the datagrams that are due at `time`, valid until the next call.
  std::span<const Transit> release_datagrams(MonotonicTime time);
  // No datagram is due before the result.
  [[nodiscard]] MonotonicTime get_next_release_time() const;

 private:
  static constexpr Duration kBucketWidth = 125us;
  // 8 s: the longest simulated delay, plus more lag than a valid run has.
  static constexpr int kBucketCount = 1 << 16;

  MonotonicTime first_bucket_time_;
  int first_bucket_index_ = 0;
  // A ring buffer. A bucket holds its datagrams contiguously, so reading it misses the cache once.
  std::vector<Bytes> buckets_;
  std::vector<Bytes> released_buckets_;  // `released_` points into these.
  std::vector<Bytes> spare_buckets_;     // Empty, with their memory still in the cache.
  std::vector<Transit> released_;
};

}  // namespace sigedge::load
