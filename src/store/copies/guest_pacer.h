#pragma once

#include <mutex>

#include "protocol/routing/cell_map.h"

namespace sigedge::store {

// Limits the work that each guest cell can cause in one store, over all of its connections. It
// reads no clock. Thread-safe.
class GuestPacer {
 public:
  explicit GuestPacer(std::int64_t records_per_s) : records_per_s_(records_per_s) {}

  // Charges a message of `size` bytes with `record_count` records. Returns the time until which its
  // connection must not be read, which is in the past within the limit.
  MonotonicTime charge_message(MonotonicTime now, CellId cell, std::size_t size,
                               std::size_t record_count) {
    const auto cost =
        static_cast<std::int64_t>(std::max({kMinCost, record_count, size / kBytesPerRecord}));
    const std::lock_guard lock(mutex_);
    MonotonicTime& paid_at = paid_at_.at(static_cast<std::size_t>(cell));
    paid_at = std::max(paid_at, now) + Duration(1s) * cost / records_per_s_;
    return paid_at - kMaxBurst;
  }

 private:
  static constexpr std::size_t kMinCost = 16;  // The digests of a segment cost as much.
  static constexpr std::size_t kBytesPerRecord = 256;
  static constexpr Duration kMaxBurst = 200ms;

  const std::int64_t records_per_s_;
  std::mutex mutex_;
  std::array<MonotonicTime, kMaxCellCount> paid_at_{};
};

}  // namespace sigedge::store
