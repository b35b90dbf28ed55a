#include "protocol/routing/peer_ranking.h"

#include <algorithm>
#include <vector>

namespace sigedge {
namespace {

// With the default margin, a peer is slow after a stall of 150 ms, and not after one of 100 ms.
constexpr Duration kSmoothingTime = 150ms;

Duration get_median_delay(const auto& sorted_peers) {
  return sorted_peers[(sorted_peers.size() - 1) / 2]->smoothed_delay;
}

}  // namespace

void PeerRanking::update_ranks(MonotonicTime now, std::span<const PeerMeasurement> measurements) {
  std::vector<Peer*> peers;
  for (const auto& [peer_id, delay, is_silent] : measurements) {
    Peer& peer = peers_.try_emplace(peer_id, Peer{.measured_at = now}).first->second;
    const Duration interval = std::min(now - peer.measured_at, kSmoothingTime);
    peer.smoothed_delay +=
        (delay - peer.smoothed_delay) * interval.count() / (interval + kSmoothingTime).count();
    peer.is_silent = is_silent;
    peer.measured_at = now;
    peers.push_back(&peer);
  }
  std::erase_if(
      peers_, [&](const auto& entry) { return now - entry.second.measured_at > 2 * kMaxHoldTime; });
  for (auto& [peer_id, peer] : peers_) {
    peer.rank = now < peer.held_until ? PeerRank::kRecovering : PeerRank::kPreferred;
    if (peer.measured_at != now) peer.smoothed_delay = {};
  }
  if (peers.empty()) return;
  std::ranges::stable_sort(peers, {}, &Peer::smoothed_delay);
  demote_slow_peers(now, peers);
  restore_needed_peers(now, peers);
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

void PeerRanking::demote_slow_peers(MonotonicTime now, std::span<Peer* const> peers) {
  const Duration median_delay = get_median_delay(peers);
  const bool is_overloaded = now < overloaded_until_;
  if (is_overloaded && median_delay > margin_) overloaded_until_ = now + kMinHoldTime;
  for (Peer* peer : peers) {
    if (!is_slower(peer->smoothed_delay, median_delay) || (is_overloaded && !peer->is_silent)) {
      continue;
    }
    if (peer->rank == PeerRank::kPreferred) {
      const bool was_recently_held = peer->held_until > now - kMaxHoldTime;
      peer->hold_time =
          was_recently_held ? std::min(2 * peer->hold_time, kMaxHoldTime) : kMinHoldTime;
    }
    peer->rank = PeerRank::kSlow;
    peer->held_until = now + peer->hold_time;
  }
}

// At most half of the peers exceed the median, so restoring the others always meets the limit.
void PeerRanking::restore_needed_peers(MonotonicTime now, std::span<Peer* const> peers) {
  std::size_t demoted_count =
      peers.size() - std::ranges::count(peers, PeerRank::kPreferred, &Peer::rank);
  for (Peer* peer : peers) {
    if (peer->rank != PeerRank::kRecovering) continue;
    const bool is_needed = is_slower(get_median_delay(peers), peer->smoothed_delay);
    if (!is_needed && 2 * demoted_count <= peers.size()) return;
    peer->rank = PeerRank::kPreferred;
    peer->held_until = now;
    --demoted_count;

    // The load of this peer has made the others slow, so moving theirs would not help either.
    for (Peer* other : peers) {
      if (other->is_silent || !is_slower(other->smoothed_delay, peer->smoothed_delay)) continue;
      overloaded_until_ = now + kMinHoldTime;
      if (other->rank == PeerRank::kPreferred) continue;
      other->rank = PeerRank::kPreferred;
      other->held_until = now;
      --demoted_count;
    }
  }
}

}  // namespace sigedge
