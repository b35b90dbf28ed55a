#include "gateway/relay/endpoint_locator.h"

#include <absl/algorithm/container.h>
#include <absl/hash/hash.h>

#include "protocol/limits.h"

namespace sigedge::gateway {
namespace {

constexpr std::size_t kMaxHolderCount = 4;
// Shorter than any NAT timeout, so that a holder's address for the phone is still usable.
constexpr Duration kStateLifetime = 15s;
// A phone that is taking over may appear at a proxy soon after that proxy reported it absent.
constexpr Duration kAbsenceLifetime = 1s;
constexpr Duration kSearchInterval = 1s;
constexpr Duration kMinSearchInterval = 100ms;

// A search asks all proxies only from its second attempt, and within a global rate.
constexpr std::size_t kPartialSearchProxyCount = 24;
constexpr RateLimit kFullSearchQueryLimit{.rate_per_s = 10'000, .burst = 10'000};
// For searches while a candidate proxy may still have the endpoint. Their usual cause is
// congestion, which more queries would spread to every proxy
// (journal/0101-scaling-with-machine-count.md).
constexpr RateLimit kSpeculativeQueryLimit{.rate_per_s = 500, .burst = 10'000};
constexpr std::size_t kMaxQueryShare = 1000;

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

bool are_all_suspect(const SearchState& search, const ProxyIdList& proxies) {
  return std::ranges::all_of(proxies, [&](ProxyId proxy_id) {
    return absl::c_linear_search(search.suspect_proxies, proxy_id);
  });
}

std::size_t get_segment_index(const EndpointId& endpoint) { return endpoint.bytes[1]; }

IdentityHash make_provisional_identity(const EndpointId& endpoint) {
  return IdentityHash{absl::Hash<EndpointId>()(endpoint)};
}

}  // namespace

void EndpointState::erase_holder(ProxyId proxy_id) {
  auto* const holder = absl::c_find(holders, proxy_id);
  if (holder == holders.begin()) revocation_version = 0;
  if (holder != holders.end()) holders.erase(holder);
}

EndpointLocator::EndpointLocator(ProxyTrunks& proxy_trunks, ProxyTrunks& listener_trunks)
    : proxy_trunks_(proxy_trunks),
      listener_trunks_(listener_trunks),
      full_search_limiter_(kFullSearchQueryLimit, kMaxQueryShare),
      speculative_limiter_(kSpeculativeQueryLimit, kMaxQueryShare) {}

void EndpointLocator::prefetch_state(const EndpointId& endpoint) const {
  segments_[get_segment_index(endpoint)].prefetch(endpoint);
}

IdentityHash EndpointLocator::find_identity(const EndpointId& endpoint) const {
  const auto& segment = segments_[get_segment_index(endpoint)];
  const auto entry = segment.find(endpoint);
  return entry == segment.end() ? make_provisional_identity(endpoint) : entry->second.identity;
}

EndpointState& EndpointLocator::get_state(MonotonicTime now, const EndpointId& endpoint) {
  const auto [entry, is_new] = segments_[get_segment_index(endpoint)].try_emplace(endpoint);
  EndpointState& state = entry->second;
  if (is_new) state.identity = make_provisional_identity(endpoint);
  if (is_unused(now, state)) state.holders.clear();
  if (state.search && now >= state.search->absence_expires_at) state.search->absent_proxies.clear();
  state.last_used_at = now;
  return state;
}

ProxyIdList EndpointLocator::list_candidates(const EndpointId& endpoint,
                                             const EndpointState& state) {
  // The latest holders are the phone's active routes. Older ones come last: the next proxy by
  // placement is in another zone.
  const std::size_t active_count =
      std::min<std::size_t>(state.holders.size(), get_trunks(endpoint).get_active_route_count());
  ProxyIdList candidates(state.holders.begin(), state.holders.begin() + active_count);
  for (const ProxyId proxy_id : get_trunks(endpoint).list_routes(endpoint))
    append_unique(candidates, proxy_id);
  for (const ProxyId proxy_id : state.holders) append_unique(candidates, proxy_id);
  return candidates;
}

RankedProxies EndpointLocator::rank_proxies(MonotonicTime now, const EndpointId& endpoint) {
  const EndpointState& state = get_state(now, endpoint);
  RankedProxies ranked;
  absl::InlinedVector<TrunkHealth, 8> healths;  // Of ranked.proxies.
  for (const ProxyId proxy_id : list_candidates(endpoint, state)) {
    if (is_absent(state, proxy_id)) continue;
    const bool is_latest_holder = !state.holders.empty() && state.holders.front() == proxy_id;
    if (!get_trunks(endpoint).is_flow_checked(proxy_id, endpoint,
                                              is_latest_holder ? state.revocation_version : 0))
      continue;
    const TrunkHealth health = get_trunks(endpoint).get_health(now, proxy_id, endpoint);
    if (health == TrunkHealth::kMissing) continue;
    auto* const position = std::ranges::upper_bound(healths, health);
    ranked.proxies.insert(ranked.proxies.begin() + (position - healths.begin()), proxy_id);
    healths.insert(position, health);
  }
  ranked.last_resort_count = healths.end() - std::ranges::find_if(healths, has_backlog);
  return ranked;
}

void EndpointLocator::confirm_holder(MonotonicTime now, const EndpointId& endpoint,
                                     ProxyId proxy_id) {
  EndpointState& state = get_state(now, endpoint);
  if (state.search) {
    state.search->awaited_absence_count = 0;
    erase_proxy(state.search->absent_proxies, proxy_id);
  }
  if (state.holders.empty() || state.holders.front() != proxy_id) {
    state.erase_holder(proxy_id);
    if (state.holders.size() == kMaxHolderCount) state.holders.pop_back();
    state.holders.insert(state.holders.begin(), proxy_id);
  }
  state.revocation_version = get_trunks(endpoint).get_revocation_version();
}

bool EndpointLocator::record_suspect(MonotonicTime now, const EndpointId& endpoint,
                                     ProxyId proxy_id) {
  SearchState& search = get_search_state(get_state(now, endpoint));
  append_unique(search.suspect_proxies, proxy_id);
  return are_all_suspect(search, rank_proxies(now, endpoint).proxies);
}

void EndpointLocator::start_search(MonotonicTime now, const EndpointId& endpoint) {
  EndpointState& state = get_state(now, endpoint);
  const IdentityHash identity = state.identity;
  SearchState& search = get_search_state(state);
  const std::size_t proxy_count = get_trunks(endpoint).get_proxy_count();
  if (now < search.next_search_at || proxy_count == 0) return;
  const bool should_ask_all = proxy_count > kPartialSearchProxyCount && search.search_count > 0;
  const std::size_t query_count =
      should_ask_all ? proxy_count : std::min(proxy_count, kPartialSearchProxyCount);
  const ProxyIdList candidates = rank_proxies(now, endpoint).proxies;
  // A phone that has left all of its candidates is found only by a search.
  const bool is_speculative = !are_all_suspect(search, candidates);
  FairRateLimiter& limiter = is_speculative ? speculative_limiter_ : full_search_limiter_;
  if (!candidates.empty() && !limiter.try_acquire(now, identity, query_count)) return;
  const bool is_full =
      should_ask_all && full_search_limiter_.try_acquire(now, identity, query_count);
  search.last_search_at = now;
  search.next_search_at = now + kSearchInterval;
  search.awaited_absence_count = 0;
  search.standby.reset();
  search.has_skipped_proxy = get_trunks(endpoint).get_route_losses(now, endpoint).has_missing_trunk;
  search.is_exhaustive = is_full || proxy_count <= kPartialSearchProxyCount;

  const PresenceQuery query{endpoint, ++search.search_count};
  for (const ProxyId proxy_id :
       is_full ? get_trunks(endpoint).list_proxies()
               : get_trunks(endpoint).rank_proxies(endpoint, kPartialSearchProxyCount)) {
    if (get_trunks(endpoint).get_health(now, proxy_id, endpoint) == TrunkHealth::kMissing) continue;
    ++search.awaited_absence_count;
    get_trunks(endpoint).send_message(proxy_id, endpoint, query, identity);
  }
}

std::size_t EndpointLocator::send_queries(MonotonicTime now, const PresenceQuery& query,
                                          QueryScope scope) {
  const EndpointId& endpoint = query.endpoint;
  ProxyTrunks& trunks = get_trunks(endpoint);
  const EndpointState& state = get_state(now, endpoint);
  const std::size_t proxy_count = trunks.get_proxy_count();
  if (proxy_count == 0) return 0;
  const auto send_to_proxies = [&](const auto& proxies) {
    return std::ranges::count_if(proxies, [&](ProxyId proxy_id) {
      return trunks.send_message(proxy_id, endpoint, query, state.identity);
    });
  };
  if (scope == QueryScope::kCandidates) return send_to_proxies(list_candidates(endpoint, state));
  if (proxy_count > kPartialSearchProxyCount &&
      full_search_limiter_.try_acquire(now, state.identity, proxy_count)) {
    return send_to_proxies(trunks.list_proxies());
  }
  return send_to_proxies(trunks.rank_proxies(endpoint, kPartialSearchProxyCount));
}

void EndpointLocator::expedite_search(EndpointState& state) {
  if (!state.search || state.search->awaited_absence_count != 0) return;
  state.search->next_search_at = state.search->last_search_at + kMinSearchInterval;
}

SearchResult EndpointLocator::handle_report(MonotonicTime now, ProxyId proxy_id,
                                            const PresenceReport& report) {
  if (report.is_present) {
    confirm_holder(now, report.endpoint, proxy_id);
    return SearchResult::kUndecided;
  }
  EndpointState& state = get_state(now, report.endpoint);
  state.erase_holder(proxy_id);
  SearchState& search = get_search_state(state);
  if (report.query_number == 0) {
    if (search.absent_proxies.empty()) search.absence_expires_at = now + kAbsenceLifetime;
    append_unique(search.absent_proxies, proxy_id);
    if (report.holder && state.holders.size() < kMaxHolderCount &&
        !absl::c_linear_search(state.holders, *report.holder)) {
      state.holders.push_back(*report.holder);
    }
    return SearchResult::kUndecided;
  }
  if (report.query_number != search.search_count || search.awaited_absence_count == 0) {
    return SearchResult::kUndecided;
  }
  if (report.holder && report.flow_created_at) {
    search.standby = std::max(search.standby, {{*report.flow_created_at, proxy_id}});
  }
  if (--search.awaited_absence_count != 0) return SearchResult::kUndecided;

  // The next search asks the same proxies, so the messages that wait need not.
  search.absence_expires_at = search.next_search_at + kAbsenceLifetime / 2;
  if (search.is_exhaustive) {
    const SearchResult result = interpret_absence(now, report.endpoint);
    const bool has_unasked_proxy = result == SearchResult::kNoFlow && search.has_skipped_proxy;
    if (has_unasked_proxy) return SearchResult::kUndecided;
    if (result != SearchResult::kNoFlow || !search.standby) return result;
    promote_standby(report.endpoint, state);
    return SearchResult::kUndecided;
  }
  if (search.search_count == 1) {
    search.next_search_at = now;
    start_search(now, report.endpoint);
  }
  return SearchResult::kUndecided;
}

// The standby's answer to the repeated query ends the search.
void EndpointLocator::promote_standby(const EndpointId& endpoint, EndpointState& state) {
  const auto [attached_at, standby] = *std::exchange(state.search->standby, std::nullopt);
  state.search->awaited_absence_count = 1;
  ProxyTrunks& trunks = get_trunks(endpoint);
  trunks.send_message(standby, endpoint, LocationNotice{endpoint, standby, attached_at, standby},
                      state.identity);
  trunks.send_message(standby, endpoint, PresenceQuery{endpoint, state.search->search_count},
                      state.identity);
}

SearchResult EndpointLocator::interpret_absence(MonotonicTime now, const EndpointId& endpoint) {
  const RouteLosses losses = get_trunks(endpoint).get_route_losses(now, endpoint);
  if (losses.is_reconnecting) return SearchResult::kUndecided;
  if (losses.has_missing_trunk) return SearchResult::kNoTrunk;
  return losses.may_lack_routes ? SearchResult::kUndecided : SearchResult::kNoFlow;
}

bool EndpointLocator::lacks_trunk(MonotonicTime now, const EndpointId& endpoint) {
  const SearchState& search = get_search_state(get_state(now, endpoint));
  const bool has_asked_all = get_trunks(endpoint).get_proxy_count() == 0 ||
                             (search.is_exhaustive && search.awaited_absence_count == 0);
  return has_asked_all && rank_proxies(now, endpoint).proxies.empty() &&
         interpret_absence(now, endpoint) == SearchResult::kNoTrunk;
}

void EndpointLocator::remove_unused_states(MonotonicTime now) {
  sweep_segment_index_ = (sweep_segment_index_ + 1) % segments_.size();
  absl::erase_if(segments_[sweep_segment_index_],
                 [&](const auto& entry) { return is_unused(now, entry.second); });
}

}  // namespace sigedge::gateway
