#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/store_links.h"
#include "store/stored_time.h"
#include "store/time_origin.h"

namespace sigedge::store {

// A store's cluster time: its monotonic clock plus an offset. It comes from a running store, or
// else from running proxies, or else from the wall clocks of a majority of the map's stores. The
// wall clock is read once, at the start. Stores that are lost count nowhere.
//
// - A time changes only towards a majority, or while it is provisional, to one of a greater age.
// - A sample's age is a lower bound, so a late message or a frozen node replaces no time that it
// shared.
// - A provisional time yields before the reply to the older one's request, so it gains no follower.
// - A correction ignores every running time that differs from the wall clock, until it is
// confirmed. It needs a majority of correcting stores, and its time is never provisional.
// - A correction is pending until every store agrees with it. Meanwhile it breaks a tie among the
// proxies, and its stores follow none to a later time.
class StoreClock {
 public:
  // `record_time` is the newest record's creation time, or 0 without records. `links` must outlive
  // the clock.
  StoreClock(MonotonicTime now, ClusterTime wall_time, ClusterTime record_time,
             const StoredTime& stored_time, std::string own_name, const StoreLinks& links);

  // `peer_name` read `reply.time` between `sent_at` and `now`.
  void add_peer_sample(MonotonicTime now, const std::string& peer_name, MonotonicTime sent_at,
                       const StatusReply& reply);
  // Can change the time. Needed only while needs_client_samples().
  void add_client_sample(MonotonicTime now, const StatusRequest& request);
  // Starts, corrects and confirms the time from the samples. Requires that the links have a map.
  void update_time(MonotonicTime now);
  // Returns the bound for the next start, if it has changed. Requires has_cluster_time().
  std::optional<TimeBound> update_bound(MonotonicTime now, ClusterTime record_time);

  [[nodiscard]] bool has_cluster_time() const { return has_cluster_time_; }
  // Whether a majority of the stores has this cluster time, or a quorum of every partition
  // while no store disagrees.
  [[nodiscard]] bool is_confirmed() const { return !unconfirmed_since_; }
  [[nodiscard]] bool may_expire_records(MonotonicTime now) const;
  [[nodiscard]] bool needs_client_samples(MonotonicTime now) const {
    return !is_confirmed() || is_overridable(now);
  }
  // A value before has_cluster_time() tells the peers that this store is correcting.
  [[nodiscard]] std::optional<ClusterTime> find_origin() const {
    if (is_correcting_ && !has_cluster_time_) return kUnknownTimeOrigin;
    return origin_.find_origin(offset_);
  }
  [[nodiscard]] bool has_pending_correction() const {
    return corrected_offset_ && std::chrono::abs(*corrected_offset_ - offset_) <= kClockTolerance;
  }
  // Says why there is no cluster time yet.
  [[nodiscard]] Error describe_wait() const;
  // From the monotonic clock. Before has_cluster_time(), it leads to the wall clock's time.
  [[nodiscard]] Duration get_offset() const { return offset_; }
  [[nodiscard]] ClusterTime get_time(MonotonicTime now) const {
    return ClusterTime(now.time_since_epoch() + offset_);
  }

 private:
  struct Sample {
    MonotonicTime received_at;
    Duration min_offset;
    Duration max_offset;
    bool is_cluster_time;
    std::optional<ClusterTime> origin;
    MonotonicTime first_received_at;  // Of a client's successive samples that agree.
    bool is_correcting = false;
    bool has_pending_correction = false;
  };
  using Samples = std::map<std::string, Sample>;  // By node name.

  [[nodiscard]] bool contradicts_correction(const std::string& name, const Sample& sample) const;
  void save_client_sample(const std::string& name, Sample sample);
  void adopt_peer_time(const std::vector<Duration>& peer_offsets);
  void try_start(MonotonicTime now);
  void follow_majority(MonotonicTime now);
  // Returns nothing if no store has a pending correction, or if two such stores disagree.
  [[nodiscard]] std::optional<Duration> find_corrected_offset() const;
  void update_pending_correction();
  // Replaces a provisional time with that of `sample`, if its age is greater.
  void try_override(MonotonicTime now, const Sample& sample, bool is_client);
  // Returns false if no origin is known for the time, which then starts one.
  bool update_origin(MonotonicTime now);
  void update_confirmation(MonotonicTime now);
  [[nodiscard]] bool is_overridable(MonotonicTime now) const { return now < provisional_until_; }
  // Whether this store and the peers with an accepted sample are a quorum of every partition.
  [[nodiscard]] bool has_every_quorum(
      const std::function<bool(const Sample&)>& accept_sample) const;

  // Returns the time of running proxies, unless it is implausible.
  [[nodiscard]] std::optional<Duration> choose_client_offset() const;
  // Returns the wall clocks that no majority contradicts, or nothing if too few have answered.
  [[nodiscard]] std::optional<std::pair<Duration, Duration>> find_wall_clock_range() const;
  // Whether the stores that have answered share a host or a zone, which a silent store is not in.
  [[nodiscard]] bool has_single_failure_domain() const;
  [[nodiscard]] std::size_t count_stores() const;
  // Returns the sorted offsets of one kind of `samples`.
  [[nodiscard]] std::vector<Duration> list_offsets(const Samples& samples,
                                                   bool is_cluster_time) const;
  // Returns the sorted offsets of this clock and of the peers' clocks of its kind.
  [[nodiscard]] std::vector<Duration> list_store_offsets() const;

  std::string own_name_;
  const StoreLinks& links_;
  MonotonicTime started_at_;
  // Since when the samples have sufficed to start cluster time.
  std::optional<MonotonicTime> startable_since_;
  std::optional<MonotonicTime> unconfirmed_since_;
  Duration offset_;
  TimeBound bound_;
  Duration record_offset_;  // Of the newest record at the start.
  Duration min_offset_;     // Lower than `record_offset_` if the time had stepped back.
  Duration max_client_offset_;
  bool had_records_;
  bool is_correcting_;
  std::optional<Duration> corrected_offset_;  // Of a correction that some store has not taken.
  bool has_cluster_time_ = false;
  // A new time may stem from wrong wall clocks, while the nodes with the right one are cut off.
  MonotonicTime provisional_until_;
  TimeOrigin origin_;
  std::set<std::string> correcting_peer_names_;  // Peers that started with `correct-time`.
  Samples samples_;
  Samples client_samples_;
};

}  // namespace sigedge::store
