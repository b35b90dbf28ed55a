#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "base/fair_pool.h"
#include "proxy/flows/flow.h"
#include "proxy/worker_types.h"

namespace sigedge::proxy {

// What all flows of one certificate identity may use together on one worker: flow table entries,
// datagrams and replay floors. Limits per flow alone would multiply with the number of instances.
class IdentityLimits {
 public:
  explicit IdentityLimits(const WorkerOptions& options);

  // Returns false if the identity has its share of the flow table, or of the replay floor table,
  // which has `floor_count` entries. A resident flow counts as the floor that it will leave.
  [[nodiscard]] bool try_add_flow(Flow& flow, std::size_t floor_count);
  // Call it before remove_flow() if the eviction of `flow` adds a replay floor.
  void count_replay_floor(const Flow& flow);
  void remove_flow(const Flow& flow);

  // Applies the flow's own limit, and then that of its identity.
  [[nodiscard]] bool admit_datagram(MonotonicTime now, Flow& flow);
  // For a fragment of a new request. It leaves a part of the flow's limit to the other datagrams.
  [[nodiscard]] bool admit_new_request(MonotonicTime now, Flow& flow, const MessageId& message_id);
  // Returns whether the worker may tell a phone that admit_new_request() has failed.
  [[nodiscard]] bool admit_refusal(MonotonicTime now) {
    return refusal_limiter_.try_acquire(now, {.rate_per_s = 20'000, .burst = 2000});
  }
  // Returns whether a closed flow may be evicted before its idle timeout. Each eviction leaves a
  // replay floor, and frees a part of the share for another flow.
  [[nodiscard]] bool admit_early_eviction(MonotonicTime now, const Flow& flow);

  void remove_full_limiters(MonotonicTime now);
  void release_expired_floors(ClusterTime now);
  void release_all_floors();

 private:
  FairPool& get_flow_pool(IdentityHash identity);

  RateLimit flow_datagram_limit_;
  RateLimit identity_datagram_limit_;
  std::vector<FairPool> flow_pools_;  // They grow independently, so that no rehash is long.
  absl::flat_hash_map<IdentityHash, RateLimiter> datagram_limiters_;
  FairRateLimiter eviction_limiter_;
  RateLimiter refusal_limiter_;

  using FloorCounts = absl::flat_hash_map<IdentityHash, std::size_t>;
  ShareLimits floor_limits_;
  FloorCounts floor_counts_;
  std::map<ClusterTime, FloorCounts> floor_counts_by_expiry_;
};

}  // namespace sigedge::proxy
