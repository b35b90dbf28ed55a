#include "gateway/cells/cell_presence.h"

#include <utility>

namespace sigedge::gateway {

void PresenceQueries::start_query(MonotonicTime now, const EndpointId& endpoint, QueryScope scope,
                                  Callback callback) {
  send_query(now, {endpoint, scope == QueryScope::kAllProxies, std::move(callback)},
             QueryScope::kCandidates);
}

void PresenceQueries::record_report(std::uint32_t query_number, bool is_present) {
  const std::size_t index = (query_number - first_number_) % kFirstCellQueryNumber;
  if (index >= queries_.size() || !queries_[index].callback) return;
  Query& query = queries_[index];
  query.is_present = is_present;
  if (is_present || --query.awaited_count == 0) finish_query(query);
}

void PresenceQueries::handle_tick(MonotonicTime now) {
  for (; !queries_.empty() && queries_.front().expires_at <= now; ++first_number_) {
    if (queries_.front().callback) finish_query(queries_.front());
    queries_.pop_front();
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
  const auto number =
      static_cast<std::uint32_t>(first_number_ + queries_.size()) | kFirstCellQueryNumber;
  query.expires_at = now + timing::kMaxTrunkDelay;
  query.awaited_count = relay_.query_presence(now, {query.endpoint, number}, scope);
  if (queries_.emplace_back(std::move(query)).awaited_count == 0) finish_query(queries_.back());
}

void PresenceQueries::finish_query(Query& query) {
  finished_queries_.push_back(std::exchange(query, {.expires_at = query.expires_at}));
}

}  // namespace sigedge::gateway
