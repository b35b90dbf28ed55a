#include "proxy/identity_limits.h"

#include <algorithm>

#include "protocol/limits.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kFlowPoolCount = 16;
// Holds the closes of the phones that return to a recovered proxy.
constexpr std::int64_t kEvictionBurst = 131'072;

// A pool has twice its mean part of the table, so that the table is full first.
ShareLimits make_flow_pool_limits(const WorkerOptions& options) {
  return {.capacity = std::max(2 * options.max_flow_count / kFlowPoolCount,
                               8 * options.max_flows_per_identity),
          .max_share = options.max_flows_per_identity};
}

// At this rate, early evictions fill at most half of the replay floor table.
RateLimit make_eviction_limit(const WorkerOptions& options) {
  const auto floor_count = static_cast<std::int64_t>(options.max_replay_floor_count / 2);
  return {.rate_per_s = 1 + floor_count / (kMaxFlowLifetime / 1s), .burst = kEvictionBurst};
}

}  // namespace

IdentityLimits::IdentityLimits(const WorkerOptions& options)
    : flow_datagram_limit_(options.flow_datagram_limit),
      identity_datagram_limit_(options.identity_datagram_limit),
      flow_pools_(kFlowPoolCount, FairPool(make_flow_pool_limits(options))),
      eviction_limiter_(make_eviction_limit(options), kEvictionBurst / 8) {}

bool IdentityLimits::try_add_flow(Flow& flow) {
  const IdentityHash identity = hash_identity(flow.get_identity());
  FairPool& pool = get_flow_pool(identity);
  flow.shares_identity = pool.get_usage(identity) != 0;
  return pool.try_acquire(identity);
}

void IdentityLimits::remove_flow(const Flow& flow) {
  const IdentityHash identity = hash_identity(flow.get_identity());
  get_flow_pool(identity).release(identity);
}

// Most identities have one flow, whose datagrams therefore need no lookup.
bool IdentityLimits::admit_datagram(MonotonicTime now, Flow& flow) {
  return flow.datagram_limiter.try_acquire(now, flow_datagram_limit_) &&
         (!flow.shares_identity ||
          datagram_limiters_[hash_identity(flow.get_identity())].try_acquire(
              now, identity_datagram_limit_));
}

bool IdentityLimits::admit_early_eviction(MonotonicTime now, const Flow& flow) {
  return eviction_limiter_.try_acquire(now, hash_identity(flow.get_identity()));
}

void IdentityLimits::remove_full_limiters(MonotonicTime now) {
  absl::erase_if(datagram_limiters_,
                 [&](const auto& entry) { return entry.second.get_refill_time() <= now; });
}

FairPool& IdentityLimits::get_flow_pool(IdentityHash identity) {
  return flow_pools_[static_cast<std::uint64_t>(identity) % kFlowPoolCount];
}

}  // namespace sigedge::proxy
