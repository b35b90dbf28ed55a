#pragma once

#include <map>

#include "store/store_links.h"

namespace sigedge::store {

// A store's cluster time: its monotonic clock plus an offset. The wall clock is read once, at the
// start, and matters only if no running node has cluster time.
class StoreClock {
 public:
  // Cluster time is known to have reached `past_time`.
  StoreClock(MonotonicTime now, ClusterTime wall_time, ClusterTime past_time);

  // `peer_name` read `reply.time` between `sent_at` and `now`.
  void add_peer_sample(MonotonicTime now, const std::string& peer_name, MonotonicTime sent_at,
                       const StatusReply& reply);
  // A client still has the cluster time from before all stores restarted.
  void add_client_sample(MonotonicTime now, ClusterTime client_time);
  // Starts cluster time if no peer has it and it is this store's turn to choose.
  void try_start(MonotonicTime now, const std::string& own_name, const StoreLinks& links);

  [[nodiscard]] bool has_cluster_time() const { return has_cluster_time_; }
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

  // Returns nothing if two wall clocks disagree and nothing shows which one is wrong.
  [[nodiscard]] std::optional<Duration> choose_offset() const;
  // Returns the lower and the upper median of this clock and of the peers' clocks of one kind.
  [[nodiscard]] std::pair<Duration, Duration> get_medians(bool is_cluster_time) const;

  MonotonicTime started_at_;
  std::optional<MonotonicTime> first_sample_at_;
  Duration offset_;
  Duration min_offset_;
  bool has_cluster_time_ = false;
  std::map<std::string, Sample> samples_;  // By peer name.
  std::optional<Duration> client_offset_;
};

}  // namespace sigedge::store
