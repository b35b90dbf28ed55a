#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "base/rate_limiter.h"
#include "gateway/proxy_trunks.h"
#include "messaging/message_sender.h"

namespace sigedge::gateway {

// Exists only for an endpoint that a proxy has lacked, or whose routes have all timed out.
struct SearchState {
  ProxyIdList absent_proxies;  // Recently reported that they have no flow of the endpoint.
  MonotonicTime absence_expires_at;
  MonotonicTime next_search_at;
  std::uint32_t search_count = 0;
  std::uint32_t awaited_absence_count = 0;  // Until the latest search proves it unreachable.
};

// What a gateway knows about an endpoint with recent messages. It holds nothing for other phones.
struct EndpointState {
  void erase_holder(ProxyId proxy_id);

  // Seen to have a flow of the endpoint; most recent first.
  absl::InlinedVector<ProxyId, 2> holders;
  MonotonicTime last_used_at;
  RttEstimator rtt;
  std::uint32_t pending_bytes = 0;  // Of downlink messages.
  std::unique_ptr<SearchState> search;
};

// Finds the proxies through which an endpoint is reachable. Placement is almost always right. When
// it is not, because the phone has another view or cannot reach its routes, a search asks the other
// proxies (I9).
class EndpointLocator {
 public:
  explicit EndpointLocator(ProxyTrunks& trunks) : trunks_(trunks) {}

  // Creates the state if necessary. The reference is valid until the next call.
  EndpointState& get_state(MonotonicTime now, const EndpointId& endpoint);
  void prefetch_state(const EndpointId& endpoint) const;

  ProxyIdList rank_proxies(MonotonicTime now, const EndpointId& endpoint);
  void confirm_holder(MonotonicTime now, const EndpointId& endpoint, ProxyId proxy_id);
  void start_search(MonotonicTime now, const EndpointId& endpoint);
  // Returns whether the report proves that no proxy can reach the endpoint.
  [[nodiscard]] bool handle_report(MonotonicTime now, ProxyId proxy_id,
                                   const PresenceReport& report);

  // Visits a part of the table on each call.
  void remove_unused_states(MonotonicTime now);

 private:
  ProxyTrunks& trunks_;
  // Segments grow and are swept independently, so that neither stalls the worker.
  std::array<absl::flat_hash_map<EndpointId, EndpointState>, 256> segments_;
  std::size_t sweep_segment_index_ = 0;
  RateLimiter full_search_limiter_;
  RateLimiter speculative_limiter_;
};

}  // namespace sigedge::gateway
