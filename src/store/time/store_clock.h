#pragma once

#include <map>

#include "store/disk/digest_index.h"
#include "store/protocol/store_links.h"
#include "store/time/expiry_clock.h"
#include "store/time/generation_tracker.h"
#include "store/time/wall_clock_choice.h"

namespace sigedge::store {

// A store's cluster time: its monotonic clock plus an offset. It applies the numbered rules of
// docs/store.md to the latest sample of each store and proxy, and model/cluster_time.pml checks
// them. It performs no I/O and reads no clock.
class StoreClock {
 public:
  // The references must outlive the clock.
  StoreClock(MonotonicTime now, ClusterTime wall_time, const StoredTime& stored_time,
             std::string own_name, const StoreLinks& links, const DigestTree& records,
             const GenerationSigner& signer);

  // `peer_name` read `reply.time` between `sent_at` and `now`.
  void add_reply(MonotonicTime now, const std::string& peer_name, MonotonicTime sent_at,
                 const StatusReply& reply);
  // Returns false if the reply must not have this store's time (rule 5).
  [[nodiscard]] bool add_request(MonotonicTime now, const StatusRequest& request);
  void set_wall_time(MonotonicTime now, ClusterTime wall_time);
  // Requires that the links have a map.
  void update_time(MonotonicTime now);
  // Returns the state for the next start, if it has changed.
  std::optional<StoredTime> update_stored_time(MonotonicTime now);

  [[nodiscard]] bool has_cluster_time() const { return origin_.has_value(); }
  // Whether a majority of the stores has this time, or an unopposed quorum of every partition.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // If it is false, add_request() is needed only for a higher generation.
  [[nodiscard]] bool needs_requests(MonotonicTime now) const {
    return !is_confirmed_ || !is_established(now);
  }
  // Returns 0 while no record may expire.
  [[nodiscard]] ClusterTime get_expiry_time(MonotonicTime now) const {
    return is_confirmed_ ? expiry_clock_.get_time(now) : ClusterTime();
  }
  [[nodiscard]] TimeLabel get_label() const;
  // Says why there is no cluster time yet.
  [[nodiscard]] Error describe_wait() const;
  // From the monotonic clock. Without cluster time, it leads to the wall clock's time.
  [[nodiscard]] Duration get_offset() const { return offset_; }
  [[nodiscard]] ClusterTime get_time(MonotonicTime now) const {
    return ClusterTime(now.time_since_epoch() + offset_);
  }

 private:
  struct Sample {
    bool is_store = false;
    MonotonicTime first_received_at;  // Of a proxy's successive samples that agree.
    MonotonicTime received_at;
    Duration min_offset{};
    Duration max_offset{};
    std::optional<ClusterTime> origin;         // Nothing for a wall clock.
    std::optional<TimeGeneration> generation;  // As in TimeLabel.
    bool is_correcting = false;
  };
  // A running clock of this store's generation.
  struct Reading {
    bool is_store = false;
    Duration offset{};
    Duration age{};  // A lower bound.
    ClusterTime origin;
  };
  using Readings = std::vector<Reading>;

  void update_generation(MonotonicTime now);
  void start_time(MonotonicTime now);
  void follow_other_clocks(MonotonicTime now);
  void update_agreement(MonotonicTime now, const Readings& readings);
  void set_time(MonotonicTime now, Duration offset, std::optional<ClusterTime> origin);

  [[nodiscard]] std::optional<Reading> find_reading(MonotonicTime now, const Sample& sample) const;
  // The first is this store's own clock, which is its wall clock without cluster time.
  [[nodiscard]] Readings list_readings(MonotonicTime now) const;
  // Whether `sample` is a proxy's time that may only have waited in a socket.
  [[nodiscard]] bool awaits_repetition(const Sample& sample) const;
  [[nodiscard]] bool is_outranked(MonotonicTime now, const Reading& reading) const;
  [[nodiscard]] bool has_majority(std::span<const Reading> readings, Duration offset) const;
  // Returns the candidate with a majority of the stores, or else most nodes, or else the oldest.
  [[nodiscard]] std::optional<Reading> select_reading(const Readings& readings,
                                                      const auto& is_candidate) const;
  [[nodiscard]] Result<WallClockChoice> choose_new_time() const;
  [[nodiscard]] bool is_established(MonotonicTime now) const;
  [[nodiscard]] const PartitionMap& get_map() const { return *links_.get_map(); }
  [[nodiscard]] std::size_t get_majority_size() const { return count_stores(get_map()) / 2 + 1; }

  std::string own_name_;
  const StoreLinks& links_;
  const DigestTree& records_;
  StoredTime stored_time_;
  Duration wall_offset_;
  Duration min_offset_;           // Of a time that this generation had reached before the start.
  const Duration record_offset_;  // Of the newest record at the start.
  GenerationTracker tracker_;
  ExpiryClock expiry_clock_;
  std::map<std::string, Sample> samples_;  // By node name.

  std::uint64_t generation_number_;  // Of the next two members.
  Duration offset_;
  std::optional<ClusterTime> origin_;
  MonotonicTime stepped_at_;
  // Since when the stores have differed without a majority, and since when all have agreed.
  std::optional<MonotonicTime> conflict_since_;
  std::optional<MonotonicTime> unanimous_since_;
  bool is_confirmed_ = false;
};

}  // namespace sigedge::store
