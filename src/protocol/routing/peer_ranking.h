#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/time.h"

namespace sigedge {

// In order of preference. A peer that is not kPreferred is demoted.
enum class PeerRank : std::uint8_t {
  kPreferred,
  kRecovering,  // It was slow within its hold time.
  kSlow,
};

struct PeerMeasurement {
  std::uint64_t peer_id = 0;
  // The larger of the latest response time and the age of the oldest unanswered request, plus any
  // queue delay. Loss thus counts as delay.
  Duration delay{};
  bool is_silent = false;  // It answers nothing, which load does not explain.
};

// Ranks interchangeable peers by their delay relative to the median, so that a cause that affects
// most of them demotes none. At most half of the peers are demoted. While most have recently been
// delayed, moving load would only move the delay, so only a peer that is silent or has been far
// slower for seconds is demoted (journal/1020-one-ranking-of-peers.md). It performs no I/O and
// reads no clock.
class PeerRanking {
 public:
  static constexpr Duration kDefaultMargin = 40ms;
  // A peer that is slow again within kMaxHoldTime of its return is held for twice as long.
  static constexpr Duration kMinHoldTime = 10s;
  static constexpr Duration kMaxHoldTime = 4 * kMinHoldTime;

  // A peer is slow while its smoothed delay exceeds twice the median by `margin`.
  explicit PeerRanking(Duration margin = kDefaultMargin) : margin_(margin) {}

  // Call it every 50 to 100 ms, with each usable peer once. A peer that is omitted keeps its hold.
  void update_ranks(MonotonicTime now, std::span<const PeerMeasurement> measurements);

  // An unknown peer is kPreferred.
  [[nodiscard]] PeerRank get_rank(std::uint64_t peer_id) const;
  // In ascending order. It includes omitted peers.
  [[nodiscard]] std::vector<std::uint64_t> list_demoted_peers() const;

 private:
  struct Peer {
    Duration smoothed_delay{};
    Duration mean_delay{};                            // Over seconds.
    MonotonicTime delayed_at = MonotonicTime::min();  // When it last had more than a brief delay.
    bool is_silent = false;
    PeerRank rank = PeerRank::kPreferred;
    Duration hold_time{};  // Of the latest demotion.
    MonotonicTime held_until = MonotonicTime::min();
    MonotonicTime measured_at;
  };

  [[nodiscard]] bool is_slower(Duration delay, Duration reference_delay) const {
    return delay > 2 * reference_delay + margin_;
  }
  // `peers` is in ascending order of smoothed delay, in all three.
  bool detect_general_overload(MonotonicTime now, std::span<Peer* const> peers);
  void demote_slow_peers(MonotonicTime now, std::span<Peer* const> peers);
  void demote_outliers(MonotonicTime now, std::span<Peer* const> peers) const;

  Duration margin_;
  std::map<std::uint64_t, Peer> peers_;
};

}  // namespace sigedge
