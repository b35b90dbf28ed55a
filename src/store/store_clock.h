#pragma once

#include <map>

#include "store/store_links.h"

namespace sigedge::store {

// A store's cluster time: its monotonic clock plus an offset. It comes from a running store, or
// else from running proxies, or else from the wall clocks of a majority of the map's stores. The
// wall clock is read once, at the start. Stores that are lost count nowhere.
class StoreClock {
 public:
  // Cluster time is known to have reached `past_time`. `links` must outlive the clock.
  StoreClock(MonotonicTime now, ClusterTime wall_time, ClusterTime past_time, std::string own_name,
             const StoreLinks& links);

  // `peer_name` read `reply.time` between `sent_at` and `now`.
  void add_peer_sample(MonotonicTime now, const std::string& peer_name, MonotonicTime sent_at,
                       const StatusReply& reply);
  // Needed only while the time is not confirmed.
  void add_client_sample(MonotonicTime now, const std::string& client_name,
                         ClusterTime client_time);
  // Starts, corrects and confirms the time from the samples. Requires that the links have a map.
  void update_time(MonotonicTime now);

  [[nodiscard]] bool has_cluster_time() const { return has_cluster_time_; }
  // Whether a majority of the stores has this cluster time. Only then may records expire.
  [[nodiscard]] bool is_confirmed() const { return !unconfirmed_since_; }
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
  };
  using Samples = std::map<std::string, Sample>;  // By node name.

  void adopt_peer_time(const std::vector<Duration>& peer_offsets);
  void try_start(MonotonicTime now);
  void follow_majority(MonotonicTime now);

  // Returns the time of running proxies, unless it is implausible.
  [[nodiscard]] std::optional<Duration> choose_client_offset() const;
  // Returns the wall clocks that no majority contradicts, or nothing if no majority has answered.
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
  Duration min_offset_;
  bool has_cluster_time_ = false;
  Samples samples_;
  Samples client_samples_;
};

}  // namespace sigedge::store
