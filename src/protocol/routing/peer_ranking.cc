#include "protocol/routing/peer_ranking.h"

#include <algorithm>
#include <vector>

namespace sigedge {
namespace {

// With the default margin, a peer is slow after a stall of 150 ms, and not after one of 100 ms.
constexpr Duration kSmoothingTime = 150ms;

constexpr Duration kMeanTime = 5s;
// Peers at their limit are delayed in turn, and this covers a turn of each.
constexpr Duration kOverloadMemory = 2 * PeerRanking::kMinHoldTime;

Duration get_median_delay(const auto& sorted_peers) {
  return sorted_peers[(sorted_peers.size() - 1) / 2]->smoothed_delay;
}

void add_sample(Duration& mean, Duration sample, Duration interval, Duration time_constant) {
  mean += (sample - mean) * interval.count() / (interval + time_constant).count();
}

}  // namespace

void PeerRanking::update_ranks(MonotonicTime now, std::span<const PeerMeasurement> measurements) {
  std::vector<Peer*> peers;
  for (const auto& [peer_id, delay, is_silent] : measurements) {
    Peer& peer = peers_.try_emplace(peer_id, Peer{.measured_at = now}).first->second;
    const Duration interval = std::min(now - peer.measured_at, kSmoothingTime);
    add_sample(peer.smoothed_delay, delay, interval, kSmoothingTime);
    add_sample(peer.mean_delay, delay, interval, kMeanTime);
    peer.is_silent = is_silent;
    peer.measured_at = now;
    peers.push_back(&peer);
  }
  std::erase_if(
      peers_, [&](const auto& entry) { return now - entry.second.measured_at > 2 * kMaxHoldTime; });
  for (auto& [peer_id, peer] : peers_) {
    peer.rank = now < peer.held_until ? PeerRank::kRecovering : PeerRank::kPreferred;
    if (peer.measured_at != now) peer.smoothed_delay = peer.mean_delay = {};
  }
  if (peers.empty()) return;
  std::ranges::stable_sort(peers, {}, &Peer::smoothed_delay);
  if (detect_general_overload(now, peers)) {
    demote_outliers(now, peers);
  } else {
    demote_slow_peers(now, peers);
  }
}

PeerRank PeerRanking::get_rank(std::uint64_t peer_id) const {
  const auto entry = peers_.find(peer_id);
  return entry == peers_.end() ? PeerRank::kPreferred : entry->second.rank;
}

std::vector<std::uint64_t> PeerRanking::list_demoted_peers() const {
  std::vector<std::uint64_t> peer_ids;
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.rank != PeerRank::kPreferred) peer_ids.push_back(peer_id);
  }
  return peer_ids;
}

bool PeerRanking::detect_general_overload(MonotonicTime now, std::span<Peer* const> peers) {
  const Duration normal_delay = std::min(get_median_delay(peers), margin_);
  std::size_t delayed_count = 0;
  for (Peer* peer : peers) {
    if (is_slower(peer->smoothed_delay, normal_delay) && peer->mean_delay > margin_)
      peer->delayed_at = now;
    delayed_count += peer->delayed_at > now - kOverloadMemory ? 1 : 0;
  }
  return 2 * delayed_count > peers.size();
}

void PeerRanking::demote_slow_peers(MonotonicTime now, std::span<Peer* const> peers) {
  for (Peer* peer : peers) {
    if (!is_slower(peer->smoothed_delay, get_median_delay(peers))) continue;
    if (peer->rank == PeerRank::kPreferred) {
      const bool was_recently_held = peer->held_until > now - kMaxHoldTime;
      peer->hold_time =
          was_recently_held ? std::min(2 * peer->hold_time, kMaxHoldTime) : kMinHoldTime;
    }
    peer->rank = PeerRank::kSlow;
    peer->held_until = now + peer->hold_time;
  }
  // At most half of the peers exceed the median, so restoring the others always meets the limit.
  std::size_t demoted_count =
      peers.size() - std::ranges::count(peers, PeerRank::kPreferred, &Peer::rank);
  for (Peer* peer : peers) {
    if (peer->rank != PeerRank::kRecovering || 2 * demoted_count <= peers.size()) continue;
    peer->rank = PeerRank::kPreferred;
    peer->held_until = now;
    --demoted_count;
  }
}

void PeerRanking::demote_outliers(MonotonicTime now, std::span<Peer* const> peers) const {
  std::vector<Duration> means;
  means.reserve(peers.size());
  for (const Peer* peer : peers) means.push_back(peer->mean_delay);
  std::ranges::sort(means);
  // Below this, the peer's own admission limits its delay.
  const Duration max_mean = 4 * means[(means.size() - 1) / 2] + 16 * margin_;
  for (Peer* peer : peers) {
    const bool is_slow = is_slower(peer->smoothed_delay, get_median_delay(peers)) &&
                         (peer->is_silent || peer->mean_delay > max_mean);
    peer->rank = is_slow ? PeerRank::kSlow : PeerRank::kPreferred;
    peer->held_until = std::min(peer->held_until, now);
  }
}

}  // namespace sigedge
