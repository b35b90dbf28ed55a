#include "load/delay_line.h"

#include <algorithm>

namespace sigedge::load {

void DelayLine::push_datagram(MonotonicTime release_at, Transit transit) {
  const auto offset = std::clamp<std::int64_t>(
      (release_at - first_bucket_time_ + kBucketWidth - 1us) / kBucketWidth, 0, kBucketCount - 1);
  std::vector<Transit>& bucket = buckets_[(first_bucket_index_ + offset) % kBucketCount];
  if (bucket.empty() && !spare_buckets_.empty()) {
    bucket = std::move(spare_buckets_.back());
    spare_buckets_.pop_back();
  }
  bucket.push_back(std::move(transit));
}

void DelayLine::release_datagrams(MonotonicTime time, std::vector<Transit>& released) {
  for (; first_bucket_time_ <= time; first_bucket_time_ += kBucketWidth) {
    std::vector<Transit>& bucket = buckets_[first_bucket_index_];
    first_bucket_index_ = (first_bucket_index_ + 1) % kBucketCount;
    if (bucket.empty()) continue;
    std::ranges::move(bucket, std::back_inserter(released));
    spare_buckets_.emplace_back().swap(bucket);
    spare_buckets_.back().clear();
  }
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
