#include "gateway/endpoint_locator.h"

#include <absl/algorithm/container.h>

#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

constexpr std::size_t kMaxHolderCount = 4;
// Shorter than any NAT timeout, so that a holder's address for the phone is still usable.
constexpr Duration kStateLifetime = 15s;
// A phone that is taking over may appear at a proxy soon after that proxy reported it absent.
constexpr Duration kAbsenceLifetime = 1s;
constexpr Duration kSearchInterval = 1s;

// A search asks all proxies only from its second attempt, and within a global rate.
constexpr std::size_t kPartialSearchProxyCount = 24;
constexpr RateLimit kFullSearchQueryLimit{.rate_per_s = 10'000, .burst = 10'000};
// For searches while a candidate proxy may still have the endpoint. Their usual cause is
// congestion, which more queries would spread to every proxy
// (journal/0101-scaling-with-machine-count.md).
constexpr RateLimit kSpeculativeQueryLimit{.rate_per_s = 500, .burst = 10'000};
// After a trunk opened or closed, phones need up to two keepalive intervals to find their routes.
constexpr Duration kMembershipSettlingTime = 60s;

void append_unique(ProxyIdList& proxies, ProxyId proxy_id) {
  if (!absl::c_linear_search(proxies, proxy_id)) proxies.push_back(proxy_id);
}

bool is_unused(MonotonicTime now, const EndpointState& state) {
  return state.pending_bytes == 0 && now - state.last_used_at > kStateLifetime;
}

SearchState& get_search_state(EndpointState& state) {
  if (!state.search) state.search = std::make_unique<SearchState>();
  return *state.search;
}

bool is_absent(const EndpointState& state, ProxyId proxy_id) {
  return state.search && absl::c_linear_search(state.search->absent_proxies, proxy_id);
}

std::size_t get_segment_index(const EndpointId& endpoint) { return endpoint.bytes[1]; }

}  // namespace

void EndpointState::erase_holder(ProxyId proxy_id) {
  if (auto* holder = absl::c_find(holders, proxy_id); holder != holders.end())
    holders.erase(holder);
}

void EndpointLocator::prefetch_state(const EndpointId& endpoint) const {
  segments_[get_segment_index(endpoint)].prefetch(endpoint);
}

EndpointState& EndpointLocator::get_state(MonotonicTime now, const EndpointId& endpoint) {
  EndpointState& state = segments_[get_segment_index(endpoint)][endpoint];
  if (is_unused(now, state)) state.holders.clear();
  if (state.search && now >= state.search->absence_expires_at) state.search->absent_proxies.clear();
  state.last_used_at = now;
  return state;
}

ProxyIdList EndpointLocator::rank_proxies(MonotonicTime now, const EndpointId& endpoint) {
  const EndpointState& state = get_state(now, endpoint);
  ProxyIdList proxies;
  ProxyIdList unresponsive_proxies;
  const auto append_if_usable = [&](ProxyId proxy_id) {
    const std::optional<TrunkId> trunk_id = trunks_.find_trunk(proxy_id, endpoint);
    if (trunk_id && !is_absent(state, proxy_id)) {
      append_unique(trunks_.is_unresponsive(*trunk_id) ? unresponsive_proxies : proxies, proxy_id);
    }
  };
  // Older holders come last: the next proxy by placement is in another zone than the first.
  if (!state.holders.empty()) append_if_usable(state.holders.front());
  absl::c_for_each(trunks_.rank_proxies(endpoint, kRouteCount), append_if_usable);
  absl::c_for_each(state.holders, append_if_usable);
  proxies.insert(proxies.end(), unresponsive_proxies.begin(), unresponsive_proxies.end());
  return proxies;
}

void EndpointLocator::confirm_holder(MonotonicTime now, const EndpointId& endpoint,
                                     ProxyId proxy_id) {
  EndpointState& state = get_state(now, endpoint);
  if (state.search) {
    state.search->awaited_absence_count = 0;
    erase_proxy(state.search->absent_proxies, proxy_id);
  }
  if (!state.holders.empty() && state.holders.front() == proxy_id) return;
  state.erase_holder(proxy_id);
  if (state.holders.size() == kMaxHolderCount) state.holders.pop_back();
  state.holders.insert(state.holders.begin(), proxy_id);
}

void EndpointLocator::start_search(MonotonicTime now, const EndpointId& endpoint) {
  SearchState& search = get_search_state(get_state(now, endpoint));
  const std::size_t proxy_count = trunks_.get_proxy_count();
  if (now < search.next_search_at || proxy_count == 0) return;
  const bool should_ask_all = proxy_count > kPartialSearchProxyCount && search.search_count > 0;
  const auto query_count = static_cast<std::int64_t>(
      should_ask_all ? proxy_count : std::min(proxy_count, kPartialSearchProxyCount));
  const bool is_speculative = !rank_proxies(now, endpoint).empty();
  if (is_speculative &&
      !speculative_limiter_.try_acquire(now, kSpeculativeQueryLimit, query_count)) {
    return;
  }
  search.next_search_at = now + kSearchInterval;
  search.awaited_absence_count = proxy_count;
  const PresenceQuery query{endpoint, ++search.search_count};

  const bool is_full =
      should_ask_all && full_search_limiter_.try_acquire(now, kFullSearchQueryLimit, query_count);
  for (const ProxyId proxy_id : is_full
                                    ? trunks_.list_proxies()
                                    : trunks_.rank_proxies(endpoint, kPartialSearchProxyCount)) {
    trunks_.send_message(proxy_id, endpoint, query);
  }
}

bool EndpointLocator::handle_report(MonotonicTime now, ProxyId proxy_id,
                                    const PresenceReport& report) {
  if (report.is_present) {
    confirm_holder(now, report.endpoint, proxy_id);
    return false;
  }
  EndpointState& state = get_state(now, report.endpoint);
  state.erase_holder(proxy_id);
  SearchState& search = get_search_state(state);
  if (report.query_number == 0) {
    if (search.absent_proxies.empty()) search.absence_expires_at = now + kAbsenceLifetime;
    append_unique(search.absent_proxies, proxy_id);
    return false;
  }
  if (report.query_number != search.search_count || search.awaited_absence_count == 0) return false;
  return --search.awaited_absence_count == 0 &&
         now - trunks_.get_last_change_time() >= kMembershipSettlingTime;
}

void EndpointLocator::remove_unused_states(MonotonicTime now) {
  sweep_segment_index_ = (sweep_segment_index_ + 1) % segments_.size();
  absl::erase_if(segments_[sweep_segment_index_],
                 [&](const auto& entry) { return is_unused(now, entry.second); });
}

}  // namespace sigedge::gateway
