#include "checker/checks/listener_ledger.h"

#include <absl/algorithm/container.h>

namespace sigedge::checker {
namespace {

// The allowances of P6 for a listener's clients.
constexpr Duration kTrunkRecoveryTime = 5s;
constexpr Duration kMaxReconnectTime = 15s;
constexpr Duration kOutageDetectionTime = 5s;
// A keepalive's timeout, and a listener's longest drain by default.
constexpr Duration kMaxCloseDelay = 10s + 30s;

bool has_listener_fault(const FaultTimeline& timeline, std::size_t listener_index,
                        const Interval& interval) {
  return absl::c_any_of(timeline.get_faults(), [&](const Fault& fault) {
    return fault.node == NodeId{Role::kListener, listener_index} && fault.stops_service() &&
           fault.interval.overlaps(interval);
  });
}

// Returns the longest part of `interval` outside `outages`, which are ordered by their start.
Duration measure_longest_gap(const Interval& interval, const std::vector<Interval>& outages) {
  Duration longest{};
  RunTime start = interval.start;
  for (const Interval& outage : outages) {
    if (!outage.overlaps(interval)) continue;
    longest = std::max(longest, outage.start - start);
    start = std::max(start, outage.end);
  }
  return std::max(longest, interval.end - start);
}

}  // namespace

ListenerLedger::ListenerLedger(std::size_t phone_count, RunRecord& record)
    : record_(record),
      statistics_(record.listener_phones.emplace(ListenerStatistics{phone_count})),
      connections_by_phone_(phone_count) {}

void ListenerLedger::record_registration(std::uint32_t phone_index, std::size_t listener_index,
                                         RunTime now) {
  connections_by_phone_[phone_index].push_back({listener_index, {now}});
}

void ListenerLedger::record_close(std::uint32_t phone_index, RunTime now, bool is_voluntary) {
  Connection& connection = connections_by_phone_[phone_index].back();
  connection.interval.end = now;
  connection.is_voluntarily_closed = is_voluntary;
}

void ListenerLedger::record_pong(std::uint32_t phone_index, RunTime ping_sent_at, RunTime now) {
  pongs_.push_back({connections_by_phone_[phone_index].back().listener_index, {ping_sent_at, now}});
}

std::uint64_t ListenerLedger::record_request(const Request& request) {
  entries_.push_back({request, connections_by_phone_[request.phone_index].size() - 1});
  return entries_.size() - 1;
}

void ListenerLedger::record_delivery(const Arrival& arrival, std::size_t branch_hash) {
  Entry* const entry = match_arrival(arrival, "request");
  if (entry == nullptr) return;
  const std::size_t connection_index = connections_by_phone_[entry->request.phone_index].size();
  const bool is_same_connection =
      std::exchange(entry->delivery_connection_index, connection_index) == connection_index;
  if (entry->delivered_at == kNever) {
    entry->delivered_at = arrival.time;
    entry->branch_hash = branch_hash;
    return;
  }
  ++statistics_.copy_count;
  entry->last_copy_at = arrival.time;
  if (branch_hash != entry->branch_hash) {
    add_request_violation("P5: a copy of a listener phone's request had another branch", *entry);
  } else if (arrival.direction == Direction::kDownlink && is_same_connection) {
    add_request_violation("P5: a listener phone got a request twice on one connection", *entry);
  }
}

void ListenerLedger::record_response(const Arrival& arrival, int status_code, bool is_not_sent) {
  Entry* const entry = match_arrival(arrival, "response");
  if (entry == nullptr || entry->answered_at != kNever) return;
  entry->answered_at = arrival.time;
  entry->status_code = status_code;
  entry->is_not_sent = is_not_sent;
}

std::size_t ListenerLedger::count_open_requests(RunTime now) {
  while (first_open_index_ < entries_.size() && !is_open(entries_[first_open_index_], now)) {
    ++first_open_index_;
  }
  return std::count_if(entries_.begin() + static_cast<std::ptrdiff_t>(first_open_index_),
                       entries_.end(), [&](const Entry& entry) { return is_open(entry, now); });
}

void ListenerLedger::finish_run(RunTime now, const FaultTimeline& timeline,
                                std::vector<Interval> handshake_overloads,
                                const ListenerExpectations& expected) {
  std::vector<Interval> outages = std::move(handshake_overloads);
  absl::c_copy(timeline.get_cell(0).get_gateway_outages(), std::back_inserter(outages));
  absl::c_copy(timeline.get_cell(0).find_outages(Role::kListener), std::back_inserter(outages));
  std::ranges::sort(outages, {}, &Interval::start);
  for (std::uint32_t index = 0; index < connections_by_phone_.size(); ++index) {
    judge_connections(index, now, timeline, outages);
  }
  for (const Entry& entry : entries_) judge_request(entry, now, timeline);
  judge_pongs(timeline);
  check_expectations(expected);
}

ListenerLedger::Entry* ListenerLedger::match_arrival(const Arrival& arrival,
                                                     std::string_view subject) {
  if (arrival.request_index >= entries_.size()) {
    record_.add_violation(fmt::format("P4: a listener passed a {} that nobody had sent", subject),
                          fmt::format("at {:.3f} s", to_seconds(arrival.time)));
    return nullptr;
  }
  Entry& entry = entries_[arrival.request_index];
  if (arrival.direction == entry.request.direction &&
      arrival.phone_index.value_or(entry.request.phone_index) == entry.request.phone_index) {
    return &entry;
  }
  add_request_violation(
      fmt::format("P4: a listener phone's {} had another recipient or identity", subject), entry);
  return nullptr;
}

const ListenerLedger::Connection& ListenerLedger::get_connection(const Entry& entry) const {
  return connections_by_phone_[entry.request.phone_index][entry.connection_index];
}

bool ListenerLedger::is_open(const Entry& entry, RunTime now) const {
  return entry.answered_at == kNever && now < entry.request.scheduled_at + kTransactionTimeout &&
         (entry.request.direction == Direction::kDownlink ||
          get_connection(entry).interval.end == kNever);
}

// The end of a connection excuses its requests, and is judged by itself.
bool ListenerLedger::is_covered(const Entry& entry, const FaultTimeline& timeline) const {
  const RunTime time = entry.request.scheduled_at;
  const Connection& connection = get_connection(entry);
  const NodeId listener{Role::kListener, connection.listener_index};
  const Interval window{time - kTrunkRecoveryTime, time + kDeliveryBound};
  return connection.interval.contains({time, time + kDeliveryBound}) &&
         !has_overlap(timeline.get_cell(0).get_gateway_outages(), window) &&
         !timeline.get_cell(0).has_overload(Role::kGateway, get_overload_window(time)) &&
         !timeline.is_overloaded(listener, get_overload_window(time)) &&
         !timeline.has_failure(listener,
                               {std::max(window.start, connection.interval.start), window.end});
}

void ListenerLedger::judge_request(const Entry& entry, RunTime now, const FaultTimeline& timeline) {
  const RunTime time = entry.request.scheduled_at;
  const bool is_accepted = entry.status_code == 200;
  const bool is_delivered = entry.delivered_at != kNever;
  ++statistics_.request_count;
  ++statistics_.counts_by_status[entry.status_code];
  statistics_.failed_count += is_accepted ? 0 : 1;
  // Only an abandoned run has open requests.
  if (is_open(entry, now)) return;

  if (is_accepted && !is_delivered) {
    add_request_violation("P5: a listener phone's request got 200, but was not delivered", entry);
  } else if (entry.is_not_sent && is_delivered) {
    add_request_violation("P5: a listener phone's request was reported as not sent, but arrived",
                          entry);
  }
  const Interval lifetime{time, time + kTransactionTimeout};
  const bool has_lost_sender =
      entry.request.direction == Direction::kUplink
          ? !get_connection(entry).interval.contains(lifetime) ||
                has_listener_fault(timeline, get_connection(entry).listener_index, lifetime)
          : has_overlap(timeline.get_cell(0).get_gateway_outages(), lifetime);
  if (entry.status_code == 0 && !has_lost_sender) {
    add_request_violation("P5: a listener phone's request got no final response", entry);
  }
  // A sender repeats a request only if its response takes a SIP timeout.
  const Duration delay = entry.answered_at - time;
  if (entry.last_copy_at != kNever && delay < 400ms &&
      !timeline.has_any_fault({time, entry.last_copy_at})) {
    add_request_violation("P5: a listener phone's request arrived twice without a timeout", entry);
  }

  const bool is_served = is_accepted && delay <= kDeliveryBound;
  if (!is_covered(entry, timeline)) {
    statistics_.exempt_count += is_served ? 0 : 1;
    return;
  }
  if (is_accepted) statistics_.response_delay.add_value(delay);
  if (!is_served) {
    add_request_violation("P6: a connected listener phone's request had no 200 within 5 s", entry);
  }
}

void ListenerLedger::judge_connections(std::uint32_t phone_index, RunTime now,
                                       const FaultTimeline& timeline,
                                       const std::vector<Interval>& outages) {
  const std::vector<Connection>& connections = connections_by_phone_[phone_index];
  for (std::size_t index = 0; index < connections.size(); ++index) {
    const auto& [listener_index, interval, is_voluntarily_closed] = connections[index];
    if (interval.end == kNever) continue;
    const std::string example = fmt::format("phone {} of listener:{} at {:.3f} s", phone_index,
                                            listener_index, to_seconds(interval.end));
    const Interval window{
        std::max(interval.start - kTrunkRecoveryTime, interval.end - kMaxCloseDelay), interval.end};
    if (!is_voluntarily_closed && !has_listener_fault(timeline, listener_index, window) &&
        !has_overlap(timeline.get_cell(0).get_gateway_outages(), window) &&
        !timeline.is_overloaded({Role::kListener, listener_index}, window)) {
      record_.add_violation("P6: a listener phone lost its connection without a fault", example);
    }
    const bool has_reconnected = index + 1 < connections.size();
    const Interval gap{interval.end, has_reconnected ? connections[index + 1].interval.start : now};
    statistics_.reconnect_time.add_value(gap.end - gap.start);
    if (measure_longest_gap(gap, outages) > kMaxReconnectTime) {
      record_.add_violation("P6: a listener phone was not admitted again within 15 s", example);
    }
  }
}

void ListenerLedger::judge_pongs(const FaultTimeline& timeline) {
  for (const Fault& fault : timeline.get_faults()) {
    if (fault.node.role != Role::kListener || fault.kind != FaultKind::kIsolation ||
        (fault.lost_peers & kCorePeers) == 0) {
      continue;
    }
    const auto [start, end] = fault.confirmed_interval;
    for (const Pong& pong : pongs_) {
      if (pong.listener_index != fault.node.index ||
          !Interval{start + kOutageDetectionTime, end}.contains(pong.exchange)) {
        continue;
      }
      record_.add_violation(
          "P6: a listener without gateways answered a keepalive",
          fmt::format("listener:{} at {:.3f} s", fault.node.index, to_seconds(pong.exchange.end)));
    }
  }
}

void ListenerLedger::check_expectations(const ListenerExpectations& expected) {
  const auto check_limit = [&](std::string_view key, double value, double limit) {
    if (value <= limit) return;
    record_.add_violation(fmt::format("expect.listener_phones.{}", key),
                          fmt::format("it is {:g}, expected at most {:g}", value, limit));
  };
  check_limit("max_reconnect_ms", to_milliseconds(statistics_.reconnect_time.maximum),
              to_milliseconds(expected.max_reconnect_time));
  check_limit("max_p99_ms", to_milliseconds(statistics_.response_delay.get_quantile(0.99)),
              to_milliseconds(expected.max_response_delay_p99));
  check_limit("max_failed", statistics_.failed_count, expected.max_failed_count);
}

void ListenerLedger::add_request_violation(const std::string& rule, const Entry& entry) {
  const Request& request = entry.request;
  std::string example = fmt::format(
      "{} request of phone {} of listener:{} at {:.3f} s", get_direction_name(request.direction),
      request.phone_index, get_connection(entry).listener_index, to_seconds(request.scheduled_at));
  if (entry.status_code != 0) {
    example += fmt::format(", status {} after {:.0f} ms", entry.status_code,
                           to_milliseconds(entry.answered_at - request.scheduled_at));
  }
  record_.add_violation(rule, std::move(example));
}

}  // namespace sigedge::checker
