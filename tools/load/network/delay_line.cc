#include "load/network/delay_line.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"

namespace sigedge::load {
namespace {

// Precedes each datagram in a bucket.
struct TransitHeader {
  Direction direction;
  std::uint8_t socket_index;
  std::uint16_t proxy_index;
  std::uint32_t phone_index;
  std::uint32_t datagram_size;
};

// These bound the memory that a burst leaves behind.
constexpr std::size_t kMaxSpareBucketCount = 256;
constexpr std::size_t kMaxSpareBucketCapacity = 128 << 10;

}  // namespace

void DelayLine::push_datagram(MonotonicTime release_at, const Transit& transit) {
  const auto offset = std::clamp<std::int64_t>(
      (release_at - first_bucket_time_ + kBucketWidth - 1us) / kBucketWidth, 0, kBucketCount - 1);
  Bytes& bucket = buckets_[(first_bucket_index_ + offset) % kBucketCount];
  if (bucket.empty() && !spare_buckets_.empty()) {
    bucket = std::move(spare_buckets_.back());
    spare_buckets_.pop_back();
  }
  const auto header = std::bit_cast<ByteArray<sizeof(TransitHeader)>>(
      TransitHeader{transit.direction, transit.socket_index, transit.proxy_index,
                    transit.phone_index, static_cast<std::uint32_t>(transit.datagram.size())});
  bucket.insert(bucket.end(), header.begin(), header.end());
  bucket.insert(bucket.end(), transit.datagram.begin(), transit.datagram.end());
  // For the next keepalive: a store that misses the cache stalls the header decoding after it.
  prefetch_memory(bucket.data() + bucket.size(), 128);
}

std::span<const Transit> DelayLine::release_datagrams(MonotonicTime time) {
  for (Bytes& bucket : released_buckets_) {
    bucket.clear();
    if (bucket.capacity() <= kMaxSpareBucketCapacity &&
        spare_buckets_.size() < kMaxSpareBucketCount) {
      spare_buckets_.push_back(std::move(bucket));
    }
  }
  released_buckets_.clear();
  for (; first_bucket_time_ <= time; first_bucket_time_ += kBucketWidth) {
    Bytes& bucket = buckets_[first_bucket_index_];
    first_bucket_index_ = (first_bucket_index_ + 1) % kBucketCount;
    if (bucket.empty()) continue;
    prefetch_memory(bucket.data(), bucket.size());
    released_buckets_.emplace_back().swap(bucket);
  }

  released_.clear();
  for (ByteView remaining : released_buckets_) {
    while (!remaining.empty()) {
      TransitHeader header{};
      std::memcpy(&header, remaining.data(), sizeof header);
      released_.push_back({header.direction, header.socket_index, header.proxy_index,
                           header.phone_index,
                           remaining.subspan(sizeof header, header.datagram_size)});
      remaining = remaining.subspan(sizeof header + header.datagram_size);
    }
  }
  return released_;
}

MonotonicTime DelayLine::get_next_release_time() const {
  constexpr int kMaxScannedBucketCount = 16;
  int offset = 0;
  while (offset < kMaxScannedBucketCount &&
         buckets_[(first_bucket_index_ + offset) % kBucketCount].empty()) {
    ++offset;
  }
  return first_bucket_time_ + offset * kBucketWidth;
}

}  // namespace sigedge::load
