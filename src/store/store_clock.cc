#include "store/store_clock.h"

namespace sigedge::store {
namespace {

constexpr Duration kPeerSampleLifetime = 5s;
// Clocks that differ by more than this disagree, and a slower sample is too inexact to use.
constexpr Duration kClockTolerance = 2s;
// Running clients reconnect within this time.
constexpr Duration kMinStartDelay = 600ms;
// How long two clocks that disagree wait for a third.
constexpr Duration kThirdClockTimeout = 60s;
constexpr Duration kFirstStoreTimeout = 6s;
// A client cannot move cluster time further than this from the stores' wall clocks.
constexpr Duration kMaxClientDeviation = 90min;

}  // namespace

StoreClock::StoreClock(MonotonicTime now, ClusterTime wall_time, ClusterTime past_time)
    : started_at_(now),
      offset_(wall_time.time_since_epoch() - now.time_since_epoch()),
      min_offset_(past_time.time_since_epoch() - now.time_since_epoch()) {}

void StoreClock::add_peer_sample(MonotonicTime now, const std::string& peer_name,
                                 MonotonicTime sent_at, const StatusReply& reply) {
  if (now - sent_at > kClockTolerance) return;
  std::erase_if(samples_, [&](const auto& entry) {
    return now - entry.second.received_at > kPeerSampleLifetime;
  });
  const Duration peer_time = reply.time.time_since_epoch();
  const Sample sample{.received_at = now,
                      .min_offset = peer_time - now.time_since_epoch(),
                      .max_offset = peer_time - sent_at.time_since_epoch(),
                      .is_cluster_time = reply.status.has_cluster_time};
  samples_.insert_or_assign(peer_name, sample);
  if (!first_sample_at_) first_sample_at_ = now;
  if (!sample.is_cluster_time) return;
  if (!std::exchange(has_cluster_time_, true)) {
    offset_ = std::clamp(offset_, sample.min_offset, sample.max_offset);
  }
  const auto [lower, upper] = get_medians(true);
  offset_ = std::clamp(offset_, lower, upper);
}

void StoreClock::add_client_sample(MonotonicTime now, ClusterTime client_time) {
  const std::optional offset = client_time.time_since_epoch() - now.time_since_epoch();
  client_offset_ = std::max(client_offset_, offset);
}

void StoreClock::try_start(MonotonicTime now, const std::string& own_name,
                           const StoreLinks& links) {
  if (has_cluster_time_ || !first_sample_at_ || now - started_at_ < kMinStartDelay) return;
  const std::optional<Duration> offset = choose_offset();
  Duration delay = offset ? 0s : kThirdClockTimeout;
  bool is_first = true;
  for (NodeIndex node = 0; node < links.get_node_count(); ++node) {
    const LinkState state = links.get_link(node).state;
    if (state == LinkState::kUnknown) return;
    if (state == LinkState::kUp && links.get_map()->nodes[node].name < own_name) is_first = false;
  }
  // Of the stores that start together, the first by name chooses, and the others adopt its time.
  if (!is_first) delay += kFirstStoreTimeout;
  if (now - *first_sample_at_ < delay) return;

  // Of two clocks that disagree, the earlier one cannot expire a record too soon.
  offset_ = offset.value_or(get_medians(false).first);
  has_cluster_time_ = true;
}

Error StoreClock::describe_wait() const {
  if (choose_offset()) return make_error("waiting for another store's time");
  const auto [lower, upper] = get_medians(false);
  return make_error(
      "the stores' wall clocks differ by {} s, expected at most {} s; waiting up to {} s for "
      "another store",
      (upper - lower) / 1s, kClockTolerance / 1s, kThirdClockTimeout / 1s);
}

std::optional<Duration> StoreClock::choose_offset() const {
  const auto [lower, upper] = get_medians(false);
  if (client_offset_ >= lower - kMaxClientDeviation &&
      client_offset_ <= upper + kMaxClientDeviation) {
    // Running nodes follow a step forward at once, and a step back only slowly.
    return std::max(client_offset_, std::optional(lower));
  }
  if (upper - lower <= kClockTolerance) return lower;
  if (lower < min_offset_ && min_offset_ <= upper) return upper;
  return std::nullopt;
}

std::pair<Duration, Duration> StoreClock::get_medians(bool is_cluster_time) const {
  std::vector<Duration> offsets{offset_};
  for (const auto& [name, sample] : samples_) {
    if (sample.is_cluster_time != is_cluster_time) continue;
    // Taking the nearest possible value keeps asymmetric delays from accumulating as drift.
    offsets.push_back(std::clamp(offset_, sample.min_offset, sample.max_offset));
  }
  std::sort(offsets.begin(), offsets.end());
  return {offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]};
}

}  // namespace sigedge::store
