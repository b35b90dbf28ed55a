#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string_view>

#include "base/fair_pool.h"
#include "gateway/relay/proxy_trunks.h"
#include "messaging/message_sender.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::gateway {

// Exists only for an endpoint that a proxy has lacked, or whose routes have all timed out.
struct SearchState {
  ProxyIdList absent_proxies;   // Recently reported that they have no flow of the endpoint.
  ProxyIdList suspect_proxies;  // Reported a flow whose phone may no longer use them.
  MonotonicTime absence_expires_at;
  MonotonicTime last_search_at;
  MonotonicTime next_search_at;
  std::uint32_t search_count = 0;
  std::uint32_t awaited_absence_count = 0;  // 0 once the latest search has ended.
  bool is_exhaustive = false;      // The latest search has asked every proxy that has a trunk.
  bool has_skipped_proxy = false;  // When it started, one that may have the endpoint had none.
  // Of the latest search: the most recent of a listener endpoint's superseded connections.
  std::optional<std::pair<ClusterTime, ProxyId>> standby;
};

// What a gateway knows about an endpoint with recent messages. It holds nothing for other phones.
struct EndpointState {
  void erase_holder(ProxyId proxy_id);

  // Seen to have a flow of the endpoint; most recent first.
  absl::InlinedVector<ProxyId, 2> holders;
  std::uint64_t revocation_version = 0;  // The gateway's, when it confirmed the first holder.
  MonotonicTime last_used_at;
  RttEstimator rtt;
  std::uint32_t pending_bytes = 0;  // Of downlink messages.
  bool has_identity = false;
  IdentityHash identity{};  // Of the endpoint ID, until a proxy has named the identity.
  std::unique_ptr<SearchState> search;
};

enum class SearchResult : std::uint8_t {
  kUndecided,
  kNoFlow,   // No proxy has the endpoint, and no takeover is in progress for it.
  kNoTrunk,  // No proxy with a trunk has it, and one that may have it has no trunk.
};

// Queries from this number upward are no part of a search, and decide nothing about its messages.
inline constexpr std::uint32_t kFirstCellQueryNumber = std::uint32_t{1} << 31;

enum class QueryScope : std::uint8_t {
  kCandidates,
  kAllProxies,  // Beyond a global rate, only the first 24 by placement.
};

struct RankedProxies {
  ProxyIdList proxies;                // Best first.
  std::size_t last_resort_count = 0;  // From the first congested proxy to the end.
};

// Finds the proxies through which an endpoint is reachable. Placement is almost always right. When
// it is not, because the phone has another view or cannot reach its routes, a search asks the other
// proxies (I9). For a listener's endpoint, placement selects its directory, which names the holder.
class EndpointLocator {
 public:
  EndpointLocator(ProxyTrunks& proxy_trunks, ProxyTrunks& listener_trunks);

  // Returns the trunks of the role that serves `endpoint`.
  [[nodiscard]] ProxyTrunks& get_trunks(const EndpointId& endpoint) const {
    return is_listener_endpoint(endpoint) ? listener_trunks_ : proxy_trunks_;
  }

  // Creates the state if necessary. The reference is valid until the next call.
  EndpointState& get_state(MonotonicTime now, const EndpointId& endpoint);
  void prefetch_state(const EndpointId& endpoint) const;
  [[nodiscard]] IdentityHash find_identity(const EndpointId& endpoint) const;

  // Returns the proxies that may have the endpoint, the likeliest first.
  ProxyIdList list_candidates(const EndpointId& endpoint, const EndpointState& state);
  // Returns the usable candidates, ordered by the health of their trunks.
  RankedProxies rank_proxies(MonotonicTime now, const EndpointId& endpoint);
  void confirm_holder(MonotonicTime now, const EndpointId& endpoint, ProxyId proxy_id);
  // Returns whether every candidate is suspect.
  bool record_suspect(MonotonicTime now, const EndpointId& endpoint, ProxyId proxy_id);
  void start_search(MonotonicTime now, const EndpointId& endpoint);
  // Returns how many proxies it has asked. Requires a number from kFirstCellQueryNumber upward.
  std::size_t send_queries(MonotonicTime now, const PresenceQuery& query, QueryScope scope);
  // A new message must not wait for the interval that follows an unsuccessful search.
  static void expedite_search(EndpointState& state);
  [[nodiscard]] SearchResult handle_report(MonotonicTime now, ProxyId proxy_id,
                                           const PresenceReport& report);
  // Returns what follows if no proxy with a trunk has the endpoint.
  [[nodiscard]] SearchResult interpret_absence(MonotonicTime now, const EndpointId& endpoint);
  // Returns whether the result is kNoTrunk without a further search: no proxy has a trunk, or all
  // have answered the latest search. Requires a preceding start_search().
  [[nodiscard]] bool lacks_trunk(MonotonicTime now, const EndpointId& endpoint);

  // Visits a part of the table on each call.
  void remove_unused_states(MonotonicTime now);

 private:
  void promote_standby(const EndpointId& endpoint, EndpointState& state);

  ProxyTrunks& proxy_trunks_;
  ProxyTrunks& listener_trunks_;
  // Segments grow and are swept independently, so that neither stalls the worker.
  std::array<absl::flat_hash_map<EndpointId, EndpointState>, 256> segments_;
  std::size_t sweep_segment_index_ = 0;
  FairRateLimiter full_search_limiter_;
  FairRateLimiter speculative_limiter_;
};

}  // namespace sigedge::gateway
