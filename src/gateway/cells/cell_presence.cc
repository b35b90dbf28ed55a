#include "gateway/cells/cell_presence.h"

#include <utility>

namespace sigedge::gateway {

void PresenceQueries::start_query(MonotonicTime now, const EndpointId& endpoint, QueryScope scope,
                                  Callback callback) {
  send_query(now, {endpoint, scope == QueryScope::kAllProxies, std::move(callback)},
             QueryScope::kCandidates);
}

void PresenceQueries::record_report(std::uint32_t query_number, bool is_present) {
  const auto entry = queries_.find(query_number);
  if (entry == queries_.end()) return;
  entry->second.is_present = is_present;
  if (is_present || --entry->second.awaited_count == 0)
    finished_queries_.push_back(std::move(queries_.extract(entry).mapped()));
}

void PresenceQueries::handle_tick(MonotonicTime now) {
  for (auto entry = queries_.begin(); entry != queries_.end();) {
    if (const auto current = entry++; current->second.expires_at <= now)
      finished_queries_.push_back(std::move(queries_.extract(current).mapped()));
  }
}

void PresenceQueries::run_callbacks(MonotonicTime now) {
  for (Query& query : std::exchange(finished_queries_, {})) {
    if (!query.is_present && std::exchange(query.may_ask_all, false)) {
      send_query(now, std::move(query), QueryScope::kAllProxies);
    } else {
      query.callback(query.is_present);
    }
  }
}

void PresenceQueries::send_query(MonotonicTime now, Query query, QueryScope scope) {
  const std::uint32_t number = query_count_++ | kFirstCellQueryNumber;
  query.expires_at = now + (scope == QueryScope::kCandidates ? timing::kMaxTrunkDelay
                                                             : timing::kTrunkSilenceTimeout);
  query.awaited_count = relay_.query_presence(now, {query.endpoint, number}, scope);
  if (query.awaited_count == 0) return finished_queries_.push_back(std::move(query));
  queries_.emplace(number, std::move(query));
}

}  // namespace sigedge::gateway
