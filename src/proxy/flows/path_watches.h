#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "messaging/expiring_map.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::proxy {

// The gateways that wait for an endpoint's path (PathWatch). A watch only saves time, so one beyond
// the limits is dropped.
class PathWatches {
 public:
  using TrunkIds = absl::InlinedVector<TrunkId, 2>;

  void add_watch(const EndpointId& endpoint, TrunkId trunk_id) {
    constexpr std::size_t kMaxEndpointCount = 100'000;
    constexpr std::size_t kMaxTrunkCount = 64;
    TrunkIds trunk_ids = take_watches(endpoint);
    if (trunk_ids_.get_size() >= kMaxEndpointCount) return;
    if (trunk_ids.size() < kMaxTrunkCount && std::ranges::count(trunk_ids, trunk_id) == 0) {
      trunk_ids.push_back(trunk_id);
    }
    trunk_ids_.set_value(endpoint, std::move(trunk_ids));
  }

  TrunkIds take_watches(const EndpointId& endpoint) {
    const TrunkIds* const found = trunk_ids_.find_value(endpoint);
    if (found == nullptr) return {};
    TrunkIds trunk_ids = *found;
    trunk_ids_.erase_entry(endpoint);
    return trunk_ids;
  }

  void remove_expired(MonotonicTime now) { trunk_ids_.remove_expired(now); }

 private:
  ExpiringMap<EndpointId, TrunkIds> trunk_ids_{PathWatch::kMinLifetime};
};

}  // namespace sigedge::proxy
