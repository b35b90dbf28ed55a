#include "proxy/flows/identity_limits.h"

#include <algorithm>

#include "protocol/limits.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kFlowPoolCount = 16;
// Holds the closes of the phones that return to a recovered proxy.
constexpr std::int64_t kEvictionBurst = 131'072;
// A count for every identity would take more memory than the floors. One with fewer flows at a time
// leaves only that many floors per idle timeout, besides its early evictions.
constexpr std::size_t kMinFlowsForFloorCount = 4;
using FloorExpiryPeriod = std::chrono::minutes;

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

// An identity with its whole share of the flow table leaves about 12 floors for each flow.
ShareLimits make_floor_limits(const WorkerOptions& options) {
  return {.capacity = options.max_replay_floor_count,
          .max_share =
              std::max(options.max_replay_floor_count / 32, 64 * options.max_flows_per_identity)};
}

}  // namespace

IdentityLimits::IdentityLimits(const WorkerOptions& options)
    : flow_datagram_limit_(options.flow_datagram_limit),
      identity_datagram_limit_(options.identity_datagram_limit),
      flow_pools_(kFlowPoolCount, FairPool(make_flow_pool_limits(options))),
      eviction_limiter_(make_eviction_limit(options), kEvictionBurst / 8),
      floor_limits_(make_floor_limits(options)) {}

bool IdentityLimits::try_add_flow(Flow& flow, std::size_t floor_count) {
  const IdentityHash identity = hash_identity(flow.get_identity());
  FairPool& pool = get_flow_pool(identity);
  const std::size_t flow_count = pool.get_usage(identity);
  if (const auto entry = floor_counts_.find(identity); entry != floor_counts_.end()) {
    const std::size_t other_count = floor_count - std::min(entry->second, floor_count);
    if (entry->second + flow_count >= compute_share(floor_limits_, other_count)) return false;
  }
  flow.shares_identity = flow_count != 0;
  return pool.try_acquire(identity);
}

void IdentityLimits::count_replay_floor(const Flow& flow) {
  const IdentityHash identity = hash_identity(flow.get_identity());
  if (get_flow_pool(identity).get_usage(identity) < kMinFlowsForFloorCount &&
      !floor_counts_.contains(identity)) {
    return;
  }
  ++floor_counts_[identity];
  ++floor_counts_by_expiry_[std::chrono::ceil<FloorExpiryPeriod>(ClusterTime(flow.expires_at))]
                           [identity];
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

// The part of the burst depends on the message, so that its fragments rarely get different results.
bool IdentityLimits::admit_new_request(MonotonicTime now, Flow& flow, const MessageId& message_id) {
  RateLimit limit = flow_datagram_limit_;
  limit.burst -= limit.burst * static_cast<std::int64_t>(16 + message_id.number * 41 % 64) / 256;
  return RateLimiter(flow.datagram_limiter).try_acquire(now, limit) && admit_datagram(now, flow);
}

bool IdentityLimits::admit_early_eviction(MonotonicTime now, const Flow& flow) {
  return eviction_limiter_.try_acquire(now, hash_identity(flow.get_identity()));
}

void IdentityLimits::remove_full_limiters(MonotonicTime now) {
  absl::erase_if(datagram_limiters_,
                 [&](const auto& entry) { return entry.second.get_refill_time() <= now; });
}

void IdentityLimits::release_expired_floors(ClusterTime now) {
  const auto oldest = floor_counts_by_expiry_.begin();
  if (oldest == floor_counts_by_expiry_.end() || oldest->first > now) return;
  for (const auto& [identity, count] : oldest->second) {
    const auto total = floor_counts_.find(identity);
    total->second -= count;
    if (total->second == 0) floor_counts_.erase(total);
  }
  floor_counts_by_expiry_.erase(oldest);
}

void IdentityLimits::release_all_floors() {
  floor_counts_ = {};
  floor_counts_by_expiry_.clear();
}

FairPool& IdentityLimits::get_flow_pool(IdentityHash identity) {
  return flow_pools_[static_cast<std::uint64_t>(identity) % kFlowPoolCount];
}

}  // namespace sigedge::proxy
