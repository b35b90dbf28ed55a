#include "store/store_clock.h"

#include <algorithm>

namespace sigedge::store {
namespace {

constexpr Duration kPeerSampleLifetime = 5s;
// Every running client sends its time within this period.
constexpr Duration kClientSampleLifetime = kClientStatusInterval + 2s;
// Running clients reconnect within this time.
constexpr Duration kMinStartDelay = 600ms;
// A client asks a store that has no time every 500 ms. Requests that waited arrive together.
constexpr Duration kMinRepeatInterval = 400ms;
constexpr Duration kRepeatTimeout = 1500ms;
// How long wall clocks that are in doubt wait for further stores.
constexpr Duration kThirdClockTimeout = 60s;
constexpr Duration kFirstStoreTimeout = 6s;
// One proxy's key cannot move cluster time further than this past the stores' wall clocks.
constexpr Duration kMaxClientDeviation = 90min;
// A sole proxy that is behind the wall clocks by at most this is taken to have been frozen. A step
// of this size is within the expiry margin, so it deletes no unexpired record.
constexpr Duration kMaxClientFreeze = 60s;
// How long a new time is provisional after every store has answered, and up to which age.
constexpr Duration kMinProvisionalTime = 60s;
constexpr Duration kMaxProvisionalTime = 1h;

// Returns the values for which fewer than `count` of the sorted `offsets` are lower, and fewer than
// `count` are higher. Requires offsets.size() / 2 < count <= offsets.size().
std::pair<Duration, Duration> get_majority_range(const std::vector<Duration>& offsets,
                                                 std::size_t count) {
  return {offsets[offsets.size() - count], offsets[count - 1]};
}

// Returns the lower and the upper median. Requires that `offsets` is sorted and not empty.
std::pair<Duration, Duration> get_medians(const std::vector<Duration>& offsets) {
  return get_majority_range(offsets, offsets.size() / 2 + 1);
}

}  // namespace

StoreClock::StoreClock(MonotonicTime now, ClusterTime wall_time, ClusterTime record_time,
                       const StoredTime& stored_time, std::string own_name, const StoreLinks& links)
    : own_name_(std::move(own_name)),
      links_(links),
      started_at_(now),
      unconfirmed_since_(now),
      offset_(wall_time.time_since_epoch() - now.time_since_epoch()),
      bound_(stored_time.bound),
      record_offset_(record_time.time_since_epoch() - now.time_since_epoch()),
      min_offset_(bound_.get_past_time(record_time).time_since_epoch() - now.time_since_epoch()),
      max_client_offset_(std::max(offset_, record_offset_) + kMaxClientDeviation),
      had_records_(record_time != ClusterTime()),
      is_correcting_(stored_time.is_correction) {}

void StoreClock::add_peer_sample(MonotonicTime now, const std::string& peer_name,
                                 MonotonicTime sent_at, const StatusReply& reply) {
  const bool is_correcting = !reply.status.has_cluster_time && reply.time_origin;
  if (is_correcting) correcting_peer_names_.insert(peer_name);
  if (now - sent_at > kClockTolerance) return;
  const Duration peer_time = reply.time.time_since_epoch();
  samples_.insert_or_assign(
      peer_name, Sample{.received_at = now,
                        .min_offset = peer_time - now.time_since_epoch(),
                        .max_offset = peer_time - sent_at.time_since_epoch(),
                        .is_cluster_time = reply.status.has_cluster_time,
                        .origin = reply.status.has_cluster_time ? reply.time_origin : std::nullopt,
                        .is_correcting = is_correcting,
                        .has_pending_correction =
                            reply.status.has_cluster_time && reply.has_pending_correction});
}

void StoreClock::add_client_sample(MonotonicTime now, const StatusRequest& request) {
  if (!request.cluster_time) return;
  const Duration offset = request.cluster_time->time_since_epoch() - now.time_since_epoch();
  const Sample sample{
      now, offset, offset, true,
      request.time_origin != kUnknownTimeOrigin ? request.time_origin : std::nullopt};
  // A store has one vote, in its replies.
  if (!request.is_from_store) save_client_sample(request.client_name, sample);
  // The requester would follow a wrong time in the reply at once.
  try_override(now, sample, /*is_client=*/!request.is_from_store);
}

void StoreClock::save_client_sample(const std::string& name, Sample sample) {
  const auto previous = client_samples_.find(name);
  const bool agrees =
      previous != client_samples_.end() &&
      std::chrono::abs(previous->second.min_offset - sample.min_offset) <= kClockTolerance;
  sample.first_received_at = agrees ? previous->second.first_received_at : sample.received_at;
  // A time that the wall clock does not support may be that of a late request.
  sample.is_cluster_time = has_cluster_time_ ||
                           std::chrono::abs(sample.min_offset - offset_) <= kClockTolerance ||
                           sample.received_at - sample.first_received_at >= kMinRepeatInterval;
  client_samples_.insert_or_assign(name, sample);
}

void StoreClock::update_time(MonotonicTime now) {
  const PartitionMap& map = *links_.get_map();
  std::size_t running_count = 0;
  for (NodeIndex node = 0; node < links_.get_node_count(); ++node)
    running_count += links_.get_link(node).status.has_cluster_time ? 1 : 0;
  if (!has_cluster_time_ && running_count > count_stores() / 2) is_correcting_ = false;
  std::erase_if(samples_, [&](const auto& entry) {
    const std::optional<NodeIndex> node = map.find_node(entry.first);
    return now - entry.second.received_at > kPeerSampleLifetime || !node ||
           map.nodes[*node].state == StoreState::kLost ||
           contradicts_correction(entry.first, entry.second);
  });
  std::erase_if(client_samples_, [&](const auto& entry) {
    return now - entry.second.received_at > kClientSampleLifetime ||
           contradicts_correction(entry.first, entry.second);
  });

  if (!has_cluster_time_) {
    bool has_running_peer = false;
    for (NodeIndex node = 0; node < links_.get_node_count(); ++node) {
      if (links_.get_link(node).state == LinkState::kUnknown) return;
      if (!links_.get_link(node).status.has_cluster_time) continue;
      has_running_peer = true;
    }
    if (const auto peer_offsets = list_offsets(samples_, true); !peer_offsets.empty()) {
      adopt_peer_time(peer_offsets);
    } else if ((!has_running_peer || is_correcting_) && map.find_node(own_name_)) {
      try_start(now);
    }
    if (!has_cluster_time_) return;
    if (is_correcting_) corrected_offset_ = offset_;
    update_origin(now);
    provisional_until_ = now + kMaxProvisionalTime - (get_time(now) - *find_origin());
  }
  if (list_store_offsets().size() == count_stores()) {
    provisional_until_ = std::min(provisional_until_, now + kMinProvisionalTime);
  }
  follow_majority(now);
  update_origin(now);
  for (const auto& [name, sample] : samples_) try_override(now, sample, /*is_client=*/false);
  for (const auto& [name, sample] : client_samples_) try_override(now, sample, /*is_client=*/true);
  update_confirmation(now);
  update_pending_correction();
  is_correcting_ &= !is_confirmed();
}

std::optional<TimeBound> StoreClock::update_bound(MonotonicTime now, ClusterTime record_time) {
  const ClusterTime saved_time = bound_.get_past_time(record_time);
  // A time that may yet be replaced must not raise the bound above its replacement.
  const bool may_raise = is_confirmed() && !is_overridable(now);
  const ClusterTime past_time = std::min(get_time(now), may_raise ? record_time : saved_time);
  if (std::chrono::abs(past_time - saved_time) <= kClockTolerance) return std::nullopt;
  bound_ = {record_time, past_time};
  return bound_;
}

bool StoreClock::contradicts_correction(const std::string& name, const Sample& sample) const {
  if (!is_correcting_) return false;
  if (!sample.is_cluster_time) return !sample.is_correcting;
  return !correcting_peer_names_.contains(name) &&
         std::chrono::abs(sample.min_offset - offset_) > kClockTolerance;
}

bool StoreClock::may_expire_records(MonotonicTime now) const {
  // A provisional time endangers only the records that an earlier time has dated.
  const bool may_have_jumped = had_records_ && offset_ - min_offset_ > kMaxClientFreeze;
  return is_confirmed() && (now >= provisional_until_ || !may_have_jumped);
}

void StoreClock::try_override(MonotonicTime now, const Sample& sample, bool is_client) {
  const Duration offset = sample.min_offset;
  if (!is_overridable(now) || !sample.is_cluster_time || offset < min_offset_ - kClockTolerance ||
      (is_client && offset > max_client_offset_)) {
    return;
  }
  if (std::chrono::abs(offset - offset_) <= kClockTolerance) return;
  const std::optional<ClusterTime> origin = sample.origin;
  // Nodes that started with this store have its time too, so their number proves nothing.
  if (!origin || (offset - offset_) - (*origin - *find_origin()) <= 0s) return;
  offset_ = offset;
  origin_ = {};
  origin_.add_sample(offset_, offset_, *origin);
  // The other peers yield at this store's next request. Their last replies must not outvote it.
  for (auto& [name, peer] : samples_) {
    if (std::chrono::abs(peer.min_offset - offset_) > kClockTolerance) peer.is_cluster_time = false;
  }
}

bool StoreClock::update_origin(MonotonicTime now) {
  for (const Samples* samples : {&samples_, &client_samples_}) {
    for (const auto& [name, sample] : *samples) {
      if (sample.origin) origin_.add_sample(offset_, sample.min_offset, *sample.origin);
    }
  }
  const std::optional<ClusterTime> origin = find_origin();
  origin_.add_sample(offset_, offset_, origin.value_or(get_time(now)));
  return origin.has_value();
}

void StoreClock::adopt_peer_time(const std::vector<Duration>& peer_offsets) {
  const auto [lower, upper] = get_medians(peer_offsets);
  // If the peers are evenly split, this store's choice makes a majority. Its wall clock may support
  // the later time only by agreeing with it.
  const bool agrees_with_upper = std::chrono::abs(upper - offset_) <= kMaxClientFreeze;
  offset_ = agrees_with_upper && upper - offset_ <= offset_ - lower ? upper : lower;
  has_cluster_time_ = true;
}

void StoreClock::try_start(MonotonicTime now) {
  std::optional<Duration> offset = samples_.empty() ? std::nullopt : choose_client_offset();
  Duration delay = 0s;
  if (const auto range = find_wall_clock_range(); !offset && range) {
    // Of clocks that disagree, the earlier one cannot expire a record too soon.
    offset = range->first;
    if (range->second - range->first > kClockTolerance || has_single_failure_domain()) {
      delay = kThirdClockTimeout;
    }
  }
  if (!offset) return startable_since_.reset();
  if (!startable_since_) startable_since_ = now;
  // Of the stores that start together, the first by name chooses, and the others adopt its time.
  if (samples_.begin()->first < own_name_) delay += kFirstStoreTimeout;
  if (now - started_at_ < kMinStartDelay || now - *startable_since_ < delay) return;
  const auto awaits_repetition = [&](const auto& entry) {
    return !entry.second.is_cluster_time && now - entry.second.first_received_at < kRepeatTimeout;
  };
  // The second bound keeps one proxy with changing times from blocking the start.
  if (std::ranges::any_of(client_samples_, awaits_repetition) &&
      now - *startable_since_ < delay + kRepeatTimeout) {
    return;
  }
  offset_ = *offset;
  has_cluster_time_ = true;
  // With this age, the time is not provisional on the stores that adopt it either.
  if (is_correcting_) origin_.add_sample(offset_, offset_, get_time(now) - kMaxProvisionalTime);
  // A proxy that is taken to have been frozen must not override this time, unless a silent store
  // may have its time too.
  if (client_samples_.size() != 1 || samples_.size() + 1 != count_stores()) return;
  const Sample& client = client_samples_.begin()->second;
  if (client.origin && client.min_offset < offset_ &&
      offset_ - client.min_offset <= kMaxClientFreeze)
    origin_.add_sample(offset_, offset_, *client.origin);
}

void StoreClock::follow_majority(MonotonicTime now) {
  const std::size_t majority_size = count_stores() / 2 + 1;
  const std::vector<Duration> offsets = list_store_offsets();
  if (offsets.size() >= majority_size) {
    const auto [lower, upper] = get_majority_range(offsets, majority_size);
    if (now - unconfirmed_since_.value_or(now) >= kClientSampleLifetime) {
      // No majority agrees, and every running proxy has reported its time.
      if (const auto clients = list_offsets(client_samples_, true); !clients.empty()) {
        const auto [lower_median, upper_median] = get_medians(clients);
        // A correction only breaks a tie, so a store's key cannot outvote the proxies.
        const std::optional<Duration> corrected = find_corrected_offset();
        const bool is_upper_corrected =
            corrected && std::chrono::abs(*corrected - upper_median) <= kClockTolerance;
        const Duration median = is_upper_corrected ? upper_median : lower_median;
        // A later time would expire the records that the corrected one has dated.
        offset_ = corrected && has_pending_correction() ? std::min(offset_, median) : median;
      } else if (offsets.size() == count_stores()) {
        offset_ = lower;
      }
    }
    offset_ = std::clamp(offset_, lower, upper);
  }
}

std::optional<Duration> StoreClock::find_corrected_offset() const {
  std::optional<Duration> offset = has_pending_correction() ? std::optional(offset_) : std::nullopt;
  for (const auto& [name, sample] : samples_) {
    if (!sample.has_pending_correction) continue;
    if (!offset) offset = sample.min_offset;
    if (std::chrono::abs(sample.min_offset - *offset) > kClockTolerance) return std::nullopt;
  }
  return offset;
}

void StoreClock::update_pending_correction() {
  std::size_t agreeing_count = 1;
  for (const auto& [name, sample] : samples_) {
    if (!sample.is_cluster_time || std::chrono::abs(sample.min_offset - offset_) > kClockTolerance)
      continue;
    ++agreeing_count;
    // A store that has restarted since the correction learns of it from a peer.
    if (sample.has_pending_correction) corrected_offset_ = offset_;
  }
  if (agreeing_count == count_stores()) corrected_offset_.reset();
}

void StoreClock::update_confirmation(MonotonicTime now) {
  const std::vector<Duration> offsets = list_store_offsets();
  const std::size_t agreeing_count = std::ranges::count_if(offsets, [&](Duration offset) {
    return std::chrono::abs(offset - offset_) <= kClockTolerance;
  });
  if (agreeing_count > count_stores() / 2 ||
      (agreeing_count == offsets.size() && has_every_quorum(&Sample::is_cluster_time))) {
    unconfirmed_since_.reset();
  } else if (!unconfirmed_since_) {
    unconfirmed_since_ = now;
  }
}

Error StoreClock::describe_wait() const {
  const auto range = find_wall_clock_range();
  if (!range && is_correcting_) {
    return make_error(
        "waiting for cluster time: data_directory/correct-time exists, no running store agrees "
        "with this wall clock, and {} of {} stores start with that file, expected {}",
        samples_.size() + 1, count_stores(), count_stores() / 2 + 1);
  }
  if (!range) {
    return make_error("waiting for cluster time: {} of {} stores are reachable, expected {}",
                      samples_.size() + 1, count_stores(), count_stores() / 2 + 1);
  }
  if (const Duration difference = range->second - range->first; difference > kClockTolerance) {
    return make_error(
        "the stores' wall clocks differ by {} s, expected at most {} s; waiting up to {} s for "
        "another store",
        difference / 1s, kClockTolerance / 1s, kThirdClockTimeout / 1s);
  }
  return make_error("waiting for another store's time");
}

std::optional<Duration> StoreClock::choose_client_offset() const {
  const std::vector<Duration> clients = list_offsets(client_samples_, true);
  if (clients.empty()) return std::nullopt;
  const auto range = find_wall_clock_range();
  const auto [min_wall_offset, max_wall_offset] = range.value_or(std::pair(offset_, offset_));
  const auto [lower, upper] = get_medians(clients);
  if (clients.size() > 1) return std::clamp(min_wall_offset, lower, upper);

  if (lower > max_wall_offset + kMaxClientDeviation || lower < min_offset_ - kClockTolerance) {
    return std::nullopt;
  }
  const bool was_frozen = lower < min_wall_offset && min_wall_offset - lower <= kMaxClientFreeze;
  return range && was_frozen ? min_wall_offset : lower;
}

std::optional<std::pair<Duration, Duration>> StoreClock::find_wall_clock_range() const {
  const std::size_t majority_size = count_stores() / 2 + 1;
  const std::vector<Duration> offsets = list_store_offsets();
  // The loss of the largest zone can leave every partition a quorum, but no majority.
  if (offsets.size() < majority_size && !has_every_quorum([](const Sample&) { return true; })) {
    return std::nullopt;
  }
  auto [lower, upper] = get_majority_range(offsets, std::min(majority_size, offsets.size()));
  // A clock that is before a stored record's creation is wrong, unless a majority is. That does not
  // prove the next clock right.
  if (lower < min_offset_ && min_offset_ <= upper) {
    const Duration next_offset = *std::ranges::lower_bound(offsets, min_offset_);
    lower = next_offset - min_offset_ <= kMaxClientFreeze ? next_offset : min_offset_;
  }
  return std::pair(lower, upper);
}

bool StoreClock::has_every_quorum(const std::function<bool(const Sample&)>& accept_sample) const {
  const PartitionMap& map = *links_.get_map();
  NodeSet nodes;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    const auto sample = samples_.find(map.nodes[node].name);
    nodes[node] = map.nodes[node].name == own_name_ ||
                  (sample != samples_.end() && accept_sample(sample->second));
  }
  return std::ranges::all_of(
      map.partitions, [&](const Partition& partition) { return partition.is_quorum(nodes); });
}

bool StoreClock::has_single_failure_domain() const {
  const PartitionMap& map = *links_.get_map();
  const StoreNode& own = *std::ranges::find(map.nodes, own_name_, &StoreNode::name);
  const auto are_all_silent = [&](const auto& is_elsewhere) {
    bool has_store = false;
    for (const StoreNode& store : map.nodes) {
      if (store.state == StoreState::kLost || !is_elsewhere(store)) continue;
      if (samples_.contains(store.name)) return false;
      has_store = true;
    }
    return has_store;
  };
  return are_all_silent([&](const StoreNode& store) { return store.zone != own.zone; }) ||
         are_all_silent([&](const StoreNode& store) { return store.address.ip != own.address.ip; });
}

std::size_t StoreClock::count_stores() const {
  return 1 + std::ranges::count_if(links_.get_map()->nodes, [&](const StoreNode& store) {
           return store.name != own_name_ && store.state != StoreState::kLost;
         });
}

std::vector<Duration> StoreClock::list_offsets(const Samples& samples, bool is_cluster_time) const {
  std::vector<Duration> offsets;
  for (const auto& [name, sample] : samples) {
    if (sample.is_cluster_time != is_cluster_time) continue;
    // Taking the nearest possible value keeps asymmetric delays from accumulating as drift.
    offsets.push_back(std::clamp(offset_, sample.min_offset, sample.max_offset));
  }
  std::ranges::sort(offsets);
  return offsets;
}

std::vector<Duration> StoreClock::list_store_offsets() const {
  std::vector<Duration> offsets = list_offsets(samples_, has_cluster_time_);
  offsets.insert(std::ranges::lower_bound(offsets, offset_), offset_);
  return offsets;
}

}  // namespace sigedge::store
