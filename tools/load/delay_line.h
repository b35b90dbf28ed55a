#pragma once

#include "base/time.h"
#include "protocol/datagram.h"

namespace sigedge::load {

// A datagram between a phone's NAT and the real network.
struct Transit {
  Direction direction = Direction::kUplink;
  std::uint8_t socket_index = 0;
  std::uint16_t proxy_index = 0;
  std::uint32_t phone_index = 0;
  Bytes datagram;
};

// Holds datagrams until their release time, rounded up to a bucket, at constant cost each. A bucket
// keeps its order. Not thread-safe.
class DelayLine {
 public:
  explicit DelayLine(MonotonicTime now) : first_bucket_time_(now), buckets_(kBucketCount) {}

  void push_datagram(MonotonicTime release_at, Transit transit);
  // Appends the datagrams that are due at `time` to `released`.
  void release_datagrams(MonotonicTime time, std::vector<Transit>& released);
  // No datagram is due before the result.
  [[nodiscard]] MonotonicTime get_next_release_time() const;

 private:
  static constexpr Duration kBucketWidth = 125us;
  // 8 s: the longest simulated delay, plus more lag than a valid run has.
  static constexpr int kBucketCount = 1 << 16;

  MonotonicTime first_bucket_time_;
  int first_bucket_index_ = 0;
  std::vector<std::vector<Transit>> buckets_;        // A ring buffer.
  std::vector<std::vector<Transit>> spare_buckets_;  // Empty, with their memory still in the cache.
};

}  // namespace sigedge::load
