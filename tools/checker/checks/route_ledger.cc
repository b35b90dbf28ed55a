#include "checker/checks/route_ledger.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "protocol/timing.h"

namespace sigedge::checker {
namespace {

using enum MissingRouteCause;

// The time after which a failed proxy's lease has expired, and no new route list names it.
constexpr Duration kMembershipUpdateTime = 20s;
// The first retransmission timeout of a keepalive is at most this, and then doubles.
constexpr Duration kFirstLossDelay = 1s;
constexpr int kMaxControlLossCount = 5;
// Fewer can be datagrams that the proxy's link has lost.
constexpr int kMinOvertakenCount = 3;
// A third route that opens sooner after another phone's attempt may have been admitted before it.
constexpr Duration kMaxRouteOpeningTime = 1s;

std::chrono::milliseconds to_compact_time(RunTime time) {
  return std::chrono::ceil<std::chrono::milliseconds>(std::max<RunTime>(time, 0s));
}

}  // namespace

RouteLedger::RouteLedger(std::size_t phone_count, const Topology& topology, RunRecord& record)
    : record_(record),
      topology_(topology),
      timeline_(std::make_shared<FaultTimeline>(topology, std::vector<Fault>())),
      phones_(phone_count),
      proxies_(topology.get_total_node_count(Role::kProxy)),
      has_three_zones_(topology.get_cell_count(), true) {}

void RouteLedger::set_timeline(std::shared_ptr<const FaultTimeline> timeline) {
  timeline_ = std::move(timeline);
  next_change_time_ = -kNever;
}

void RouteLedger::set_failure_event(std::size_t proxy_index, std::size_t event_index) {
  proxies_[proxy_index].failure_event = event_index;
}

void RouteLedger::advance_time(RunTime now) {
  now_ = now;
  if (now >= next_change_time_) read_proxy_changes(now);
  continue_census(now);
}

void RouteLedger::record_flow(std::uint32_t phone_index, RunTime now,
                              const ListedProxies& listed_proxies, Duration nat_timeout) {
  const auto home = static_cast<std::uint8_t>(
      topology_.get_cell_index({Role::kProxy, listed_proxies.indexes.front()}));
  PhoneState& phone = update_phone(phone_index, now);
  if (phone.route_count > 0 && phone.cells.serving != home)
    ++record_.get_nearest_bin(now).move_count;
  record_flow_end(phone_index, now);
  phone.cells = {home, home};
  phone.established_at = to_compact_time(now);
  phone.has_flow = true;
  phone.cause = kNewFlow;
  phone.listed_proxies = listed_proxies;
  phone.mapping_timeout = to_compact_time(
      std::min(nat_timeout, timing::compute_idle_timeout(topology_.keepalive_interval)));
  start_repair(phone, now);
}

void RouteLedger::record_flow_end(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = update_phone(phone_index, now);
  judge_repair(phone_index, now);
  phone = {.applied_change_count = phone.applied_change_count,
           .cells = phone.cells,
           .was_complete = phone.was_complete,
           .has_open_route_outage = phone.has_open_route_outage};
}

void RouteLedger::record_uplink(std::uint32_t phone_index, RunTime now, std::uint16_t proxy_index,
                                std::uint8_t socket_index) {
  PhoneState& phone = update_phone(phone_index, now);
  if (phone.awaits_uplink) {
    phone.awaits_uplink = false;
    start_repair(phone, std::min<RunTime>(now, phone.repair_start + topology_.keepalive_interval));
  }
  Route* route = find_route(phone, proxy_index);
  if (route == nullptr) {
    route = std::ranges::min_element(phone.routes, {}, [](const Route& candidate) {
      return std::pair(candidate.is_validated && candidate.has_mapping, candidate.sent_at);
    });
    *route = {.proxy_index = proxy_index};
  } else if (!route->is_validated && phone.route_count == 1 &&
             proxies_[proxy_index].third_route_opened_at > route->sent_at + kMaxRouteOpeningTime) {
    phone.overtaken_count = std::min(phone.overtaken_count + 1, kMinOvertakenCount);
  }

  if (route->socket_index != socket_index) {
    if (route->is_validated && route->has_mapping) return;  // A probe of the other transport.
    route->is_validated = false;
  }
  route->sent_at = to_compact_time(now);
  if (route->has_mapping) return;
  route->has_mapping = true;
  update_route_count(phone_index, now, kLostMapping);
}

void RouteLedger::record_close(std::uint32_t phone_index, RunTime now, std::uint16_t proxy_index) {
  if (Route* const route = find_route(update_phone(phone_index, now), proxy_index)) {
    *route = {};
    update_route_count(phone_index, now, kClosed);
  }
}

void RouteLedger::record_downlink(std::uint32_t phone_index, RunTime now,
                                  const RouteEvidence& evidence) {
  PhoneState& phone = update_phone(phone_index, now);
  if (evidence.listed_proxies) phone.listed_proxies = *evidence.listed_proxies;
  ProxyState& proxy = proxies_[evidence.proxy_index];
  Route* const route = find_route(phone, evidence.proxy_index);
  if (route == nullptr || evidence.epoch_hash == proxy.ended_epoch_hash) return;
  proxy.epoch_hash = evidence.epoch_hash;

  const int previous_count = phone.route_count;
  if (evidence.is_validated) {
    route->socket_index = evidence.socket_index;
    if (route->is_validated) return;
    route->is_validated = true;
    route->is_crashed = false;
  } else if (evidence.is_challenge && route->socket_index == evidence.socket_index) {
    route->is_validated = false;
  } else {
    return;
  }
  const bool is_new_route = phone.cause != kChallenged && phone.cause != kLostMapping;
  update_route_count(phone_index, now, kChallenged);
  if (is_new_route && previous_count == 2 && phone.route_count == 3)
    proxy.third_route_opened_at = now;
}

void RouteLedger::record_rebinding(std::uint32_t phone_index, RunTime now,
                                   std::uint8_t kept_socket_index) {
  for (Route& route : update_phone(phone_index, now).routes) {
    if (route.socket_index != kept_socket_index) route.has_mapping = false;
  }
  update_route_count(phone_index, now, kLostMapping);
}

void RouteLedger::record_control_loss(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = update_phone(phone_index, now);
  if (phone.control_loss_count < kMaxControlLossCount) ++phone.control_loss_count;
}

void RouteLedger::record_late_delivery(std::uint32_t phone_index, RunTime now) {
  const Duration elapsed =
      now - timeline_->get_cell(phones_[phone_index].cells.serving).find_latest_overload_end(now);
  if (elapsed <= kOverloadRecoveryTime) backlog_time_ = std::max(backlog_time_, elapsed);
}

void RouteLedger::record_link_outage(std::uint32_t phone_index, const Interval& outage) {
  std::vector<Interval>& outages = link_outages_[phone_index];
  if (outages.empty() || !outages.back().overlaps(outage)) outages.push_back(outage);
  outages.back().end = std::max(outages.back().end, outage.end);
}

std::span<const Interval> RouteLedger::get_link_outages(std::uint32_t phone_index) const {
  const auto entry = link_outages_.find(phone_index);
  return entry == link_outages_.end() ? std::span<const Interval>() : entry->second;
}

RunTime RouteLedger::extend_by_link_outages(std::uint32_t phone_index, Interval interval) const {
  for (const Interval& outage : get_link_outages(phone_index)) {
    // The phone's backoff continues after the outage, for at most as long again.
    const Duration length = outage.end - outage.start;
    if (interval.overlaps({outage.start, outage.end + length})) interval.end += 2 * length;
  }
  return interval.end;
}

void RouteLedger::finish_run(RunTime now) {
  read_proxy_changes(now);
  for (std::uint32_t phone_index = 0; phone_index < phones_.size(); ++phone_index) {
    add_to_census(phone_index, now, record_.final_routes);
    judge_repair(phone_index, now);
    const PhoneState& phone = phones_[phone_index];
    if (phone.repair_event != kNoIndex && phone.route_count < topology_.get_message_route_count())
      ++record_.takeover_by_event[phone.repair_event].unrepaired_count;
  }
}

std::vector<Interval> RouteLedger::list_cell_outages(std::uint32_t phone_index) {
  update_phone(phone_index, now_);
  std::vector<Interval> intervals;
  for (const RouteOutage& outage : route_outages_[phone_index]) {
    const auto [start, end] = outage.interval;
    if (const CellTimeline* const cell = find_other_cell(outage))
      intervals.push_back({start, std::min(end, cell->compute_second_route_deadline(start))});
  }
  return intervals;
}

RunTime RouteLedger::find_route_loss_time(std::uint32_t phone_index, RunTime now) {
  const PhoneState& phone = update_phone(phone_index, now);
  if (phone.has_open_route_outage) return route_outages_[phone_index].back().interval.start;
  return phone.route_count == 0 ? phone.repair_start : now;
}

int RouteLedger::count_routes(std::uint32_t phone_index, RunTime now) {
  return update_phone(phone_index, now).route_count;
}

bool RouteLedger::has_kept_route(std::uint32_t phone_index, RunTime now) {
  return update_phone(phone_index, now).has_kept_route;
}

std::optional<Exemption> RouteLedger::find_exemption(std::uint32_t phone_index, Direction direction,
                                                     RunTime scheduled_at) {
  update_phone(phone_index, now_);
  if (const auto entry = route_outages_.find(phone_index); entry != route_outages_.end()) {
    const Interval flight{scheduled_at, scheduled_at + kDeliveryBound};
    for (const RouteOutage& outage : entry->second) {
      if (const auto exemption = find_exemption(outage, direction, flight)) return exemption;
    }
  }
  if (are_routes_overloaded(phone_index, get_overload_window(scheduled_at)))
    return Exemption::kOverload;
  return std::nullopt;
}

bool RouteLedger::are_routes_overloaded(std::uint32_t phone_index, const Interval& interval) const {
  const auto listed = phones_[phone_index].listed_proxies.get_indexes();
  const auto used = listed.first(std::min<int>(listed.size(), topology_.get_message_route_count()));
  return !used.empty() && std::ranges::all_of(used, [&](std::size_t index) {
    return timeline_->is_overloaded({Role::kProxy, index}, interval);
  });
}

void RouteLedger::read_proxy_changes(RunTime now) {
  next_change_time_ = kNever;
  for (const ProxyChange& change : timeline_->get_proxy_changes()) {
    ProxyState& proxy = proxies_[change.proxy_index];
    if (change.time <= proxy.changed_at) continue;
    if (change.time > now) {
      next_change_time_ = change.time;
      break;
    }
    proxy.changed_at = change.time;
    if (change.loses_flows()) proxy.ended_epoch_hash = proxy.epoch_hash;
    std::vector<bool> stopped_proxies =
        changes_.empty() ? std::vector<bool>(proxies_.size()) : changes_.back().stopped_proxies;
    stopped_proxies[change.proxy_index] = change.kind != ProxyChange::Kind::kReturn;
    changes_.push_back({change, proxy.failure_event, std::move(stopped_proxies)});
  }
  for (std::size_t index = 0; index < has_three_zones_.size(); ++index)
    has_three_zones_[index] = timeline_->get_cell(index).has_three_zones(now);
}

// Visits every phone once in each bin, evenly spread over it.
void RouteLedger::continue_census(RunTime now) {
  const double elapsed_bin_count = now >= record_.duration
                                       ? static_cast<double>(record_.bins.size())
                                       : to_seconds(now) / to_seconds(record_.bin_width);
  const auto end_position = static_cast<std::uint64_t>(elapsed_bin_count * phones_.size());
  while (census_position_ < end_position) {
    RouteCensus& census = record_.bins[census_position_ / phones_.size()].routes;
    for (std::size_t index = census_position_ % phones_.size();
         index < phones_.size() && census_position_ < end_position; ++index, ++census_position_) {
      add_to_census(index, now, census);
    }
  }
}

void RouteLedger::add_to_census(std::uint32_t phone_index, RunTime now, RouteCensus& census) {
  const PhoneState& phone = update_phone(phone_index, now);
  ++census.phones_by_route_count[phone.route_count];
  if (phone.route_count > 0 && topology_.get_cell_count() > 1)
    census.cells.add_phone(phone.cells.serving, phone.cells.is_guest());
  if (phone.route_count >= topology_.route_count) return;
  const bool lacks_zone = phone.route_count == 2 && !has_three_zones_[phone.cells.serving];
  ++census.phones_by_cause[static_cast<std::size_t>(lacks_zone ? kTooFewZones : phone.cause)];
}

RouteLedger::PhoneState& RouteLedger::update_phone(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  while (phone.applied_change_count < changes_.size()) apply_next_change(phone_index);
  expire_mappings(phone_index, now);
  return phone;
}

void RouteLedger::apply_next_change(std::uint32_t phone_index) {
  PhoneState& phone = phones_[phone_index];
  const AppliedChange& applied = changes_[phone.applied_change_count];
  const ProxyChange& change = applied.change;
  expire_mappings(phone_index, change.time);
  ++phone.applied_change_count;
  Route* const route = find_route(phone, change.proxy_index);
  if (route != nullptr && change.loses_flows()) {
    route->is_crashed |= route->is_validated && change.is_failure();
    route->is_validated = false;
  }
  if ((route == nullptr || !route->has_mapping) &&
      !absl::c_linear_search(phone.listed_proxies.get_indexes(), change.proxy_index)) {
    return;
  }

  const int previous_count = phone.route_count;
  update_route_count(phone_index, change.time, change.is_failure() ? kProxyFailure : kProxyDrain);
  if (change.kind == ProxyChange::Kind::kReturn) return;
  // The route that the phone was about to open may have failed.
  judge_repair(phone_index, change.time);
  if (!phone.is_overdue && change.time > phone.repair_start) start_repair(phone, change.time);
  if (!change.is_failure() || phone.route_count == previous_count) return;
  if (phone.route_count == 0 && !phone.is_overdue) add_route_outage(phone_index, change.time);
  if (get_repair_goal(phone.route_count) != get_repair_goal(previous_count) ||
      phone.repair_event == kNoIndex) {
    phone.repair_event = phone.route_count < topology_.route_count ? applied.event_index : kNoIndex;
    phone.failed_at = to_compact_time(change.time);
  }
}

void RouteLedger::expire_mappings(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  while (true) {
    Route* oldest = nullptr;
    for (Route& route : phone.routes) {
      if (route.has_mapping && (oldest == nullptr || route.sent_at < oldest->sent_at))
        oldest = &route;
    }
    if (oldest == nullptr || now <= oldest->sent_at + phone.mapping_timeout) return;
    oldest->has_mapping = false;
    update_route_count(phone_index, oldest->sent_at + phone.mapping_timeout, kLostMapping);
  }
}

void RouteLedger::update_route_count(std::uint32_t phone_index, RunTime now,
                                     MissingRouteCause cause) {
  PhoneState& phone = phones_[phone_index];
  if (topology_.region_count > 1) update_serving_cell(phone_index, now, cause);
  const int count = count_working_routes(phone, phone.cells.serving);
  if (count == phone.route_count) return;
  const bool is_loss = count < phone.route_count;
  if (is_loss) phone.cause = cause;
  if (is_loss && cause != kLostMapping && now >= 0s &&
      !timeline_->get_cell(phone.cells.home).has_had_fault(now)) {
    ++record_.cells.unaffected_route_loss_count;
  }

  if (get_repair_goal(count) != get_repair_goal(phone.route_count)) {
    judge_repair(phone_index, now);
    start_repair(phone, now);
    if (!is_loss) phone.is_overdue = false;
    if (is_loss && cause != kProxyFailure) phone.repair_event = kNoIndex;
    if (!is_loss && phone.repair_event != kNoIndex) {
      TakeoverSamples& samples = record_.takeover_by_event[phone.repair_event];
      (count == 3 ? samples.third_route_times : samples.repair_times)
          .add_value(now - phone.failed_at);
      if (count >= topology_.route_count) phone.repair_event = kNoIndex;
    }
  }
  phone.route_count = count;
  phone.awaits_uplink = count == 0 && cause == kLostMapping;
  if (count == 0) phone.has_kept_route = false;
  if (count > 0 && phone.has_open_route_outage) {
    phone.has_open_route_outage = false;
    Interval& outage = route_outages_[phone_index].back().interval;
    outage.end = now;
    if (phone.cells.is_guest()) record_.cells.admission_times.add_value(now - outage.start);
  }
  if (count >= topology_.get_possible_route_count()) {
    phone.has_kept_route = true;
    if (!phone.was_complete) ++once_complete_count_;
    phone.was_complete = true;
  }
}

void RouteLedger::update_serving_cell(std::uint32_t phone_index, RunTime now,
                                      MissingRouteCause cause) {
  PhoneState& phone = phones_[phone_index];
  const auto other = static_cast<std::uint8_t>(
      phone.cells.is_guest() ? phone.cells.home : *topology_.find_partner(phone.cells.home));
  if (count_working_routes(phone, other) <= count_working_routes(phone, phone.cells.serving))
    return;
  phone.cells.serving = other;
  if (phone.route_count > 0) {
    // A shard learns of a proxy's return late, and then of all the moves since. A failure likewise
    // reveals those of all phones that have kept their old routes for a few seconds.
    if (cause != kProxyDrain && cause != kProxyFailure) ++record_.get_nearest_bin(now).move_count;
    return;
  }
  // The phone has given up the other cell's routes, so the end of a pause does not restore them.
  for (Route& route : phone.routes) {
    if (topology_.get_cell_index({Role::kProxy, route.proxy_index}) != other) route = {};
  }
}

int RouteLedger::count_working_routes(const PhoneState& phone, std::size_t cell_index) const {
  int route_count = 0;
  unsigned zone_mask = 0;
  for (const Route& route : phone.routes) {
    const NodeId proxy{Role::kProxy, route.proxy_index};
    if (!route.is_validated || !route.has_mapping ||
        topology_.get_cell_index(proxy) != cell_index ||
        (phone.applied_change_count > 0 &&
         changes_[phone.applied_change_count - 1].stopped_proxies[route.proxy_index])) {
      continue;
    }
    ++route_count;
    zone_mask |= 1U << topology_.get_zone_index(proxy);
  }
  const bool spans_zones = topology_.zone_count < 3 || std::popcount(zone_mask) >= 3;
  return std::min({route_count, spans_zones ? 3 : 2, topology_.route_count});
}

int RouteLedger::get_repair_goal(int route_count) const {
  return std::max(route_count + 1, topology_.get_message_route_count());
}

void RouteLedger::start_repair(PhoneState& phone, RunTime now) {
  phone.repair_start = to_compact_time(now);
  phone.control_loss_count = phone.overtaken_count = 0;
}

void RouteLedger::judge_repair(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  if (!phone.has_flow || phone.is_overdue || phone.route_count >= topology_.route_count) return;
  const bool is_third = phone.route_count == 2;
  const Duration interval = topology_.keepalive_interval;
  const RunTime start = phone.repair_start + (phone.awaits_uplink ? interval : 0s);
  const RunTime due_time =
      start + (is_third ? get_third_route_time(interval) : get_second_route_time(interval));
  if (now <= due_time) return;

  const CellTimeline& cell = timeline_->select_cell(phone.cells, {start, due_time});
  RunTime postponed = is_third ? cell.compute_third_route_deadline(start, backlog_time_)
                               : cell.compute_second_route_deadline(start, backlog_time_);
  if (phone.route_count == 0) {
    postponed = timeline_->find_replacement_deadline(phone.cells.home, phone.established_at)
                    .value_or(postponed);
  }
  const Duration loss_delay = kFirstLossDelay * ((1 << phone.control_loss_count) - 1);
  const RunTime deadline = extend_by_link_outages(phone_index, {start, postponed + loss_delay});
  const bool is_overtaken =
      phone.overtaken_count == kMinOvertakenCount && phone.control_loss_count == 0;
  if (now <= deadline && !is_overtaken) return;

  phone.is_overdue = true;
  std::string rule = "P2: a proxy admitted third routes ahead of a phone's second";
  if (now > deadline) {
    constexpr std::array kOrdinals = {"first", "second", "third"};
    rule = fmt::format("P2: a phone got no {} route in time",
                       kOrdinals.at(get_repair_goal(phone.route_count) - 1));
  }
  record_.add_phone_violation(
      rule, {phone_index,
             {phone.repair_start, now},
             fmt::format("phone {} waited {:.1f} s or more from {:.3f} s ({}), expected at most "
                         "{:.1f} s",
                         phone_index, to_seconds(now - start), to_seconds(start),
                         kMissingRouteCauseNames[static_cast<std::size_t>(phone.cause)],
                         to_seconds(deadline - start))});
}

void RouteLedger::add_route_outage(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  RouteOutage outage{.interval = {now},
                     .listed_proxies = phone.listed_proxies,
                     .cells = phone.cells,
                     .established_at = phone.established_at};
  for (const Route& route : phone.routes) {
    if (route.has_mapping && (route.is_validated || route.is_crashed))
      outage.lost_proxies.push_back(route.proxy_index);
  }
  route_outages_[phone_index].push_back(std::move(outage));
  phone.has_open_route_outage = true;
}

std::optional<Exemption> RouteLedger::find_exemption(const RouteOutage& outage, Direction direction,
                                                     const Interval& flight) const {
  if (!outage.interval.overlaps(flight)) return std::nullopt;
  const RunTime start = outage.interval.start;
  const auto covers_flight = [&](RunTime end) {
    return end > start && flight.overlaps({start, end});
  };

  const CellTimeline* const other_cell = find_other_cell(outage);
  const bool must_move = other_cell != nullptr;
  const CellTimeline& cell = must_move ? *other_cell : timeline_->get_cell(outage.cells.serving);
  if (must_move &&
      covers_flight(timeline_->find_replacement_deadline(outage.cells.home, outage.established_at)
                        .value_or(start)))
    return Exemption::kNoRecord;
  if (must_move && cell.has_overload(Role::kProxy, get_overload_window(flight.start)))
    return Exemption::kOverload;

  RunTime list_return_time =
      must_move ? start : cell.compute_second_route_deadline(start + kMembershipUpdateTime);
  for (const std::size_t index : outage.listed_proxies.get_indexes()) {
    const ProxyFailure* const failure = timeline_->find_ongoing_failure(index, start);
    list_return_time =
        std::min(list_return_time, failure == nullptr ? start : failure->interval.end);
  }
  if (covers_flight(list_return_time)) return Exemption::kNoRoute;

  RunTime end = std::max(cell.compute_second_route_deadline(start), list_return_time);
  for (const Interval& outage : cell.get_store_outages()) {
    if (outage.overlaps({start, end}) && outage.overlaps(flight)) return Exemption::kNoRecord;
  }
  // A phone that sends opens a route itself.
  if (direction == Direction::kUplink) return std::nullopt;
  for (const std::size_t index : outage.lost_proxies) {
    const ProxyFailure* const failure = timeline_->find_ongoing_failure(index, start);
    if (failure != nullptr && !failure->loses_address_hints)
      end = std::min(end, failure->interval.end);
  }
  return covers_flight(end) ? std::optional(Exemption::kNoOpenRoute) : std::nullopt;
}

const CellTimeline* RouteLedger::find_other_cell(const RouteOutage& outage) const {
  const RunTime start = outage.interval.start;
  const CellTimeline& cell = timeline_->select_cell(outage.cells, {start, start + kDeliveryBound});
  return &cell == &timeline_->get_cell(outage.cells.serving) ? nullptr : &cell;
}

RouteLedger::Route* RouteLedger::find_route(PhoneState& phone, std::size_t proxy_index) {
  const auto route = std::ranges::find(phone.routes, proxy_index, &Route::proxy_index);
  return route == phone.routes.end() ? nullptr : &*route;
}

}  // namespace sigedge::checker
