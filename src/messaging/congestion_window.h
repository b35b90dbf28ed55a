#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace sigedge {

// Limits the fragments in flight to one peer. It follows delay instead of loss, so random loss and
// outages do not shrink it: while acknowledgements show a queue, it is what the peer acknowledges
// in a round trip and 40 ms, and otherwise it doubles in each round trip in which it is used
// (journal/1043-congestion-window.md).
class CongestionWindow {
 public:
  // A PBX that sends 500 messages/s never waits, at any supported round-trip time.
  static constexpr std::size_t kInitialSize = 512;
  static constexpr std::size_t kMinSize = 8;

  struct Ack {
    std::size_t fragment_count = 0;
    Duration since_first_copy{};
    Duration since_latest_copy{};
  };

  [[nodiscard]] bool is_full() const { return flight_size_ >= size_; }
  void add_fragments(std::size_t count) { flight_size_ += count; }
  void remove_fragments(std::size_t count) { flight_size_ -= count; }

  // Retransmissions that the peer never acknowledges must not stop the acknowledgements by which
  // the window grows, so beside them first transmissions may exceed it by kMinSize fragments.
  [[nodiscard]] bool has_reserve() const { return reserved_count_ < kMinSize; }
  void use_reserve(std::size_t count) { reserved_count_ += count; }
  void release_reserve(std::size_t count) { reserved_count_ -= count; }

  // Precedes remove_fragments() for that message.
  void record_ack(MonotonicTime now, const Ack& ack) {
    update_base_rtt(now, ack);
    const Duration round_duration = base_rtt_ + kMaxQueueDelay / 2;
    if (const Duration elapsed = now - round_started_at_; elapsed >= round_duration) {
      previous_round_count_ = elapsed < 2 * round_duration ? round_count_ : 0;
      round_count_ = 0;
      round_started_at_ = now;
    }
    round_count_ += ack.fragment_count;
    if (queued_since_ != kNoDeadline) {
      size_ = std::max({kMinSize, round_count_, previous_round_count_});
    } else if (2 * flight_size_ >= size_) {
      size_ += ack.fragment_count;
    }
  }

 private:
  // A retransmission timeout allows this much beyond the round trip.
  static constexpr Duration kMaxQueueDelay = 80ms;
  // The window drains its own queue sooner, so a delay that lasts longer is the path's.
  static constexpr Duration kMaxQueueDuration = 500ms;

  // The acknowledgement of a retransmitted message may answer any of its copies.
  void update_base_rtt(MonotonicTime now, const Ack& ack) {
    min_rtt_ = std::min(min_rtt_, ack.since_first_copy);
    const Duration rtt = std::max(ack.since_latest_copy, min_rtt_);
    base_rtt_ = std::min(base_rtt_, rtt);
    min_queued_rtt_ = queued_since_ == kNoDeadline ? rtt : std::min(min_queued_rtt_, rtt);
    if (queued_since_ < now - kMaxQueueDuration) {
      base_rtt_ = min_queued_rtt_;
      min_queued_rtt_ = rtt;
      queued_since_ = now;
    }
    queued_since_ = rtt > base_rtt_ + kMaxQueueDelay ? std::min(queued_since_, now) : kNoDeadline;
  }

  std::size_t size_ = kInitialSize;
  std::size_t flight_size_ = 0;
  std::size_t reserved_count_ = 0;  // Of flight_size_.
  Duration min_rtt_ = Duration::max();
  Duration base_rtt_ = Duration::max();  // Without this sender's queue.
  MonotonicTime queued_since_ = kNoDeadline;
  Duration min_queued_rtt_{};  // Since then.
  MonotonicTime round_started_at_;
  std::size_t round_count_ = 0;  // Of acknowledged fragments.
  std::size_t previous_round_count_ = 0;
};

}  // namespace sigedge
