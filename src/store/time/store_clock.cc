#include "store/time/store_clock.h"

#include <algorithm>

namespace sigedge::store {
namespace {

constexpr Duration kStoreSampleLifetime = 5s;
// Every running proxy sends its time within this period.
constexpr Duration kProxySampleLifetime = kClientStatusInterval + 2s;
// Running proxies reconnect within the first, and repeat their times within the second.
constexpr Duration kMinStartDelay = 600ms;
constexpr Duration kMaxStartDelay = 2s;
// A proxy asks every 500 ms while it gets no time. Requests that waited arrive together.
constexpr Duration kMinRepeatInterval = 400ms;
// How long ambiguous wall clocks wait for further stores.
constexpr Duration kWallClockTimeout = 60s;
constexpr Duration kEstablishedAge = 1h;
// A time that every store has had for this long gets kEstablishedAge.
constexpr Duration kUnanimityPeriod = 60s;
// Limits the writes of a bound that follows the time.
constexpr Duration kBoundPrecision = 2s;
constexpr ClusterTime kEndOfTime(1s * UINT32_MAX);

// Returns for how long `condition` has held without interruption. `since` holds the state.
Duration measure_period(MonotonicTime now, bool condition, std::optional<MonotonicTime>& since) {
  since = condition ? std::optional(since.value_or(now)) : std::nullopt;
  return now - since.value_or(now);
}

}  // namespace

StoreClock::StoreClock(MonotonicTime now, ClusterTime wall_time, const StoredTime& stored_time,
                       std::string own_name, const StoreLinks& links, const DigestTree& records,
                       const GenerationSigner& signer)
    : own_name_(std::move(own_name)),
      links_(links),
      records_(records),
      stored_time_(stored_time),
      wall_offset_(compute_offset(now, wall_time)),
      min_offset_(
          compute_offset(now, stored_time.get_past_time(records.find_latest_creation_time()))),
      record_offset_(compute_offset(now, records.find_latest_creation_time())),
      tracker_(stored_time, own_name_, signer),
      expiry_clock_(now, ClusterTime(now.time_since_epoch() + min_offset_)),
      generation_number_(stored_time.generation),
      offset_(wall_offset_),
      stepped_at_(now) {}

void StoreClock::add_reply(MonotonicTime now, const std::string& peer_name, MonotonicTime sent_at,
                           const StatusReply& reply) {
  if (reply.label.generation) tracker_.merge_signatures(*reply.label.generation);
  update_generation(now);
  // The peer decided by the time in the request whether to give its own (rule 5).
  if (now - sent_at > kClockTolerance || sent_at < stepped_at_) return;
  const bool has_time = reply.status.has_cluster_time;
  samples_[peer_name] = {
      .is_store = true,
      .received_at = now,
      .min_offset = compute_offset(now, reply.time),
      .max_offset = compute_offset(sent_at, reply.time),
      .origin = has_time ? std::optional(reply.label.origin.value_or(reply.time)) : std::nullopt,
      .generation = reply.label.generation,
      .is_correcting = !has_time && reply.label.origin};
}

bool StoreClock::add_request(MonotonicTime now, const StatusRequest& request) {
  if (request.label.generation) tracker_.merge_signatures(*request.label.generation);
  update_generation(now);
  if (!request.cluster_time) return true;
  const Duration offset = compute_offset(now, *request.cluster_time);
  const ClusterTime origin = request.label.origin.value_or(kUnknownTimeOrigin);
  Sample sample{.first_received_at = now,
                .received_at = now,
                .min_offset = offset,
                .max_offset = offset,
                .origin = origin == kUnknownTimeOrigin ? *request.cluster_time : origin,
                .generation = request.label.generation};
  // A store has one vote, in its replies.
  if (!request.is_from_store) {
    Sample& previous = samples_.try_emplace(request.client_name, sample).first->second;
    if (do_clocks_agree(previous.min_offset, offset))
      sample.first_received_at = previous.first_received_at;
    if (!previous.is_store) previous = sample;
  }
  const std::optional<Reading> reading = find_reading(now, sample);
  return !origin_ || !reading || !is_outranked(now, *reading);
}

void StoreClock::set_wall_time(MonotonicTime now, ClusterTime wall_time) {
  wall_offset_ = compute_offset(now, wall_time);
  if (!origin_) offset_ = wall_offset_;
}

void StoreClock::update_time(MonotonicTime now) {
  std::erase_if(samples_, [&](const auto& entry) {
    const Duration sample_age = now - entry.second.received_at;
    if (!entry.second.is_store) return sample_age > kProxySampleLifetime;
    const std::optional<NodeIndex> node = get_map().find_node(entry.first);
    return sample_age > kStoreSampleLifetime || !node ||
           get_map().nodes[*node].state == StoreState::kLost;
  });
  std::vector<TimeGeneration> peers;
  for (const auto& [name, sample] : samples_) {
    // Release 0.4.0 says only that it has `correct-time`.
    const std::uint64_t vote = sample.is_correcting ? tracker_.get_generation().vote : 0;
    if (sample.is_store) peers.push_back(sample.generation.value_or(TimeGeneration{.vote = vote}));
  }
  tracker_.count_votes(peers, get_majority_size());
  update_generation(now);

  if (!origin_) start_time(now);
  if (!origin_) return;
  tracker_.withdraw_vote();
  follow_other_clocks(now);
  update_agreement(now, list_readings(now));
  expiry_clock_.follow_offset(
      now, offset_, is_established(now) ? std::optional(wall_offset_) : std::nullopt, records_);
}

// Rule 2. It follows each call of the tracker, so that no time gets a later generation's label.
void StoreClock::update_generation(MonotonicTime now) {
  const std::uint64_t number = tracker_.get_generation().number;
  if (std::exchange(generation_number_, number) == number) return;
  min_offset_ = compute_offset(now, ClusterTime());
  if (origin_) set_time(now, wall_offset_, std::nullopt);
}

// Rules 3 and 4.
void StoreClock::start_time(MonotonicTime now) {
  for (NodeIndex node = 0; node < links_.get_node_count(); ++node) {
    if (links_.get_link(node).state == LinkState::kUnknown) return;
  }
  const Readings readings = list_readings(now);
  const std::size_t peer_count =
      std::ranges::count_if(samples_, [](const auto& entry) { return entry.second.is_store; });
  const auto running_readings = std::span(readings).subspan(1);
  const std::optional<Reading> running = select_reading(readings, [&](const Reading& reading) {
    if (peer_count == 0 || &reading == readings.data()) return false;
    if (!tracker_.is_correcting()) return reading.is_store || is_outranked(now, reading);
    // A silent store may yet start with its file, and a new time may yield to the wrong one.
    const bool is_lasting =
        reading.age >= kEstablishedAge || peer_count + 1 >= count_stores(get_map());
    return (is_lasting && do_clocks_agree(reading.offset, wall_offset_)) ||
           (reading.is_store && has_majority(running_readings, reading.offset));
  });
  const Result<WallClockChoice> wall_clock = choose_new_time();

  const bool awaits_proxy = std::ranges::any_of(
      samples_, [&](const auto& entry) { return awaits_repetition(entry.second); });
  const bool has_waited = now - stepped_at_ >= (awaits_proxy ? kMaxStartDelay : kMinStartDelay);
  const Duration ambiguity_period =
      measure_period(now, !running && wall_clock && !wall_clock->is_decisive, conflict_since_);
  if (running && (has_waited || has_majority(readings, running->offset))) {
    set_time(now, running->offset, running->origin);
  } else if (wall_clock && has_waited &&
             (wall_clock->is_decisive || ambiguity_period >= kWallClockTimeout)) {
    const bool is_correction =
        stored_time_.is_correction || tracker_.get_generation().vote < generation_number_;
    const Duration age = is_correction ? kEstablishedAge : 0s;
    set_time(now, wall_clock->offset,
             ClusterTime(now.time_since_epoch() + wall_clock->offset - age));
  }
}

// Rules 5, 7 and 8.
void StoreClock::follow_other_clocks(MonotonicTime now) {
  const Readings readings = list_readings(now);
  const auto is_disagreeing_store = [&](const Reading& reading) {
    return reading.is_store && !do_clocks_agree(reading.offset, offset_);
  };
  const bool has_conflict =
      !has_majority(readings, offset_) && std::ranges::any_of(readings, is_disagreeing_store);
  const Duration conflict_period = measure_period(now, has_conflict, conflict_since_);

  std::optional<Reading> next =
      select_reading(readings, [&](const Reading& reading) { return is_outranked(now, reading); });
  if (!next && has_conflict) {
    next = select_reading(readings, [](const Reading& reading) { return reading.is_store; });
    if (!has_majority(readings, next->offset) && conflict_period < kProxySampleLifetime) return;
  }
  if (next && !do_clocks_agree(next->offset, offset_)) set_time(now, next->offset, next->origin);
}

// Rules 6 and 7: clocks that agree share their earliest origin, and the stores' median.
void StoreClock::update_agreement(MonotonicTime now, const Readings& readings) {
  std::vector<Duration> offsets;
  bool has_disagreeing_store = false;
  for (const Reading& reading : readings) {
    const bool agrees = do_clocks_agree(reading.offset, offset_);
    if (agrees) origin_ = std::min(*origin_, reading.origin);
    if (agrees && reading.is_store) offsets.push_back(reading.offset);
    has_disagreeing_store |= !agrees && reading.is_store;
  }
  std::ranges::sort(offsets);
  offset_ = std::clamp(offset_, offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);

  const bool is_unanimous = offsets.size() >= count_stores(get_map());
  if (measure_period(now, is_unanimous, unanimous_since_) >= kUnanimityPeriod)
    origin_ = std::min(*origin_, get_time(now) - kEstablishedAge);
  is_confirmed_ = offsets.size() >= get_majority_size();
  if (is_confirmed_ || has_disagreeing_store) return;
  NodeSet nodes;
  for (std::size_t node = 0; node < get_map().nodes.size(); ++node) {
    const auto sample = samples_.find(get_map().nodes[node].name);
    nodes[node] = sample == samples_.end()
                      ? get_map().nodes[node].name == own_name_
                      : sample->second.is_store && find_reading(now, sample->second);
  }
  is_confirmed_ = has_every_quorum(get_map(), nodes);
}

void StoreClock::set_time(MonotonicTime now, Duration offset, std::optional<ClusterTime> origin) {
  offset_ = offset;
  origin_ = origin;
  stepped_at_ = now;
  conflict_since_ = unanimous_since_ = std::nullopt;
  is_confirmed_ = false;
  // The other stores may yield to the new time, so their last replies must not outvote it.
  std::erase_if(samples_, [&](const auto& entry) {
    return entry.second.is_store && !do_clocks_agree(entry.second.min_offset, offset);
  });
}

std::optional<StoredTime> StoreClock::update_stored_time(MonotonicTime now) {
  StoredTime next = stored_time_;
  next.generation = tracker_.get_settled_generation().number;
  next.signatures = tracker_.get_settled_generation().signatures;
  next.is_correction &= !is_confirmed_;
  const ClusterTime record_time = records_.find_latest_creation_time();
  ClusterTime past_time =
      next.generation == stored_time_.generation ? next.get_past_time(record_time) : ClusterTime();
  // A time that may yet be replaced must not raise the bound above its replacement, and neither
  // must the records that it dates.
  const bool is_final = is_established(now) && is_confirmed_;
  if (is_final) past_time = record_time;
  if (origin_) past_time = std::min(past_time, get_time(now));
  const bool needs_bound = !is_final || past_time < record_time - kClockTolerance;
  if (!needs_bound || next.record_time != kEndOfTime ||
      next.generation != stored_time_.generation ||
      std::chrono::abs(past_time - next.past_time) > kBoundPrecision) {
    next.record_time = needs_bound ? kEndOfTime : ClusterTime();
    next.past_time = needs_bound ? past_time : ClusterTime();
  }
  if (next == stored_time_) return std::nullopt;
  return stored_time_ = next;
}

TimeLabel StoreClock::get_label() const {
  const bool announces_correction = !origin_ && stored_time_.is_correction;
  return {announces_correction ? kUnknownTimeOrigin : origin_, tracker_.get_generation()};
}

Error StoreClock::describe_wait() const {
  for (const auto& [name, sample] : samples_) {
    if (!sample.is_store || !sample.origin || !sample.generation ||
        sample.generation->number >= generation_number_)
      continue;
    return make_error(
        "waiting for cluster time: {} rejects generation {}; if that lasts, delete "
        "data_directory/time-bound and restart this store",
        name, generation_number_);
  }
  const Result<WallClockChoice> choice = choose_new_time();
  if (!choice) return make_error("waiting for cluster time: {}", choice.error().message);
  if (choice->spread <= kClockTolerance) return Error{"waiting for another store's time"};
  return make_error(
      "the stores' wall clocks differ by {} s, expected at most {} s; waiting up to {} s for "
      "another store",
      choice->spread / 1s, kClockTolerance / 1s, kWallClockTimeout / 1s);
}

std::optional<StoreClock::Reading> StoreClock::find_reading(MonotonicTime now,
                                                            const Sample& sample) const {
  // Taking the nearest possible value keeps asymmetric delays from accumulating as drift.
  const Duration offset = std::clamp(offset_, sample.min_offset, sample.max_offset);
  const bool is_current = sample.generation
                              ? sample.generation->number == generation_number_
                              : generation_number_ == 0 || do_clocks_agree(offset, offset_);
  if (!sample.origin || !is_current) return std::nullopt;
  const Duration age = ClusterTime(now.time_since_epoch() + sample.min_offset) - *sample.origin;
  return Reading{sample.is_store, offset, age, *sample.origin};
}

StoreClock::Readings StoreClock::list_readings(MonotonicTime now) const {
  const ClusterTime origin = origin_.value_or(get_time(now));
  Readings readings{{true, offset_, get_time(now) - origin, origin}};
  for (const auto& [name, sample] : samples_) {
    const std::optional<Reading> reading = find_reading(now, sample);
    if (reading && !awaits_repetition(sample)) readings.push_back(*reading);
  }
  return readings;
}

bool StoreClock::awaits_repetition(const Sample& sample) const {
  return !sample.is_store && !do_clocks_agree(sample.min_offset, offset_) &&
         sample.received_at - sample.first_received_at < kMinRepeatInterval;
}

bool StoreClock::is_outranked(MonotonicTime now, const Reading& reading) const {
  if (is_established(now) || reading.offset < min_offset_ - kClockTolerance) return false;
  return !origin_ ||
         (reading.age > get_time(now) - *origin_ && !do_clocks_agree(reading.offset, offset_));
}

bool StoreClock::has_majority(std::span<const Reading> readings, Duration offset) const {
  const std::size_t store_count = std::ranges::count_if(readings, [&](const Reading& reading) {
    return reading.is_store && do_clocks_agree(reading.offset, offset);
  });
  return store_count >= get_majority_size();
}

std::optional<StoreClock::Reading> StoreClock::select_reading(const Readings& readings,
                                                              const auto& is_candidate) const {
  std::optional<Reading> best;
  std::tuple<bool, std::ptrdiff_t, bool, Duration> best_score;
  for (const Reading& reading : readings) {
    if (!is_candidate(reading)) continue;
    const auto agrees = [&](const Reading& other) {
      return do_clocks_agree(other.offset, reading.offset);
    };
    const std::tuple score(has_majority(readings, reading.offset),
                           std::ranges::count_if(readings, agrees), reading.is_store, reading.age);
    if (best && score <= best_score) continue;
    best = reading;
    best_score = score;
  }
  return best;
}

Result<WallClockChoice> StoreClock::choose_new_time() const {
  if (tracker_.is_correcting()) {
    return make_error(
        "data_directory/correct-time exists, and no established time agrees with this wall clock, "
        "expected {} of {} stores to start with that file",
        get_majority_size(), count_stores(get_map()));
  }
  if (!tracker_.get_generation().has_proof)
    return make_error("no other reachable store has generation {}", generation_number_);
  const std::optional<NodeIndex> own_node = get_map().find_node(own_name_);
  if (!own_node) return Error{"no store with a time is reachable"};
  std::vector<WallClock> clocks{
      {*own_node, wall_offset_, tracker_.get_generation().vote < generation_number_}};
  for (const auto& [name, sample] : samples_) {
    const std::optional<NodeIndex> node = get_map().find_node(name);
    if (!sample.is_store || sample.origin || !node) continue;
    clocks.push_back({*node, std::clamp(offset_, sample.min_offset, sample.max_offset),
                      sample.generation && sample.generation->vote < generation_number_});
  }
  // Before any time was established, the records are the only evidence.
  const bool has_bound = generation_number_ != 0 || stored_time_.past_time != ClusterTime();
  return choose_wall_clock(get_map(), clocks, has_bound ? min_offset_ : record_offset_);
}

bool StoreClock::is_established(MonotonicTime now) const {
  return origin_ && get_time(now) - *origin_ >= kEstablishedAge;
}

}  // namespace sigedge::store
