// Replay windows. Call try_accept() only for an authentic datagram: a forged sequence number would
// advance the window and cause valid datagrams to be rejected.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace sigedge {

// For uplink sequence numbers, which are nearly consecutive and start at 1.
class DenseReplayWindow {
 public:
  // Rejects every sequence number up to and including `floor` (I4).
  explicit DenseReplayWindow(std::uint32_t floor = 0) : highest_(floor) {}

  [[nodiscard]] bool try_accept(std::uint32_t sequence_number) {
    if (sequence_number > highest_) {
      const std::uint32_t distance = sequence_number - highest_;
      accepted_bitmap_ = (distance < kWidth ? accepted_bitmap_ << distance : 0) | 1;
      highest_ = sequence_number;
      return true;
    }
    const std::uint32_t distance = highest_ - sequence_number;
    if (distance >= kWidth || (accepted_bitmap_ >> distance & 1) != 0) return false;
    accepted_bitmap_ |= std::uint64_t{1} << distance;
    return true;
  }

  [[nodiscard]] std::uint32_t get_highest() const { return highest_; }

 private:
  static constexpr std::uint32_t kWidth = 64;

  std::uint64_t accepted_bitmap_ = ~std::uint64_t{0};  // Bit i is `highest_` - i.
  std::uint32_t highest_;
};

// For downlink sequence numbers, which are sparse because a worker has one counter for all of its
// flows (I2). It holds the highest accepted numbers, and the lowest of them is the floor.
class SparseReplayWindow {
 public:
  [[nodiscard]] bool try_accept(std::uint64_t sequence_number) {
    auto* const next = std::upper_bound(accepted_.begin(), accepted_.end(), sequence_number);
    if (next == accepted_.begin() || *(next - 1) == sequence_number) return false;
    *std::copy(accepted_.begin() + 1, next, accepted_.begin()) = sequence_number;
    return true;
  }

  [[nodiscard]] std::uint64_t get_highest() const { return accepted_.back(); }

 private:
  std::array<std::uint64_t, 8> accepted_{};  // Ascending. Sequence number 0 is never sent.
};

}  // namespace sigedge
