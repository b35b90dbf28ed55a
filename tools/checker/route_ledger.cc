#include "checker/route_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace sigedge::checker {
namespace {

// The time after which a failed proxy's lease has expired, and no new route list names it.
constexpr Duration kMembershipUpdateTime = 20s;
// An overload has ended if no phone has had a timeout for this long.
constexpr Duration kMaxOverloadTimeoutGap = 2s;
// The first retransmission timeout of an alert or a keepalive is at most this, and then doubles.
constexpr Duration kFirstLossDelay = 1s;
constexpr int kMaxRepairLossCount = 5;

}  // namespace

void PhoneRoutes::add_route(std::uint16_t proxy_index, bool is_answering,
                            std::uint8_t timeout_count) {
  if (count == kMaxCount) return;
  if (is_answering) answering_mask |= 1U << count;
  timeout_counts[count] = timeout_count;
  proxy_indexes[count++] = proxy_index;
}

std::uint8_t PhoneRoutes::get_mask(std::size_t proxy_index) const {
  std::uint8_t mask = 0;
  for (std::size_t index = 0; index < count; ++index) {
    if (proxy_indexes[index] == proxy_index) mask |= 1U << index;
  }
  return mask;
}

int PhoneRoutes::get_timeout_count(std::size_t proxy_index) const {
  const std::uint8_t mask = get_mask(proxy_index);
  return mask == 0 ? 0 : timeout_counts[std::countr_zero(mask)];
}

RouteLedger::RouteLedger(std::size_t phone_count, const Topology& topology, RunRecord& record)
    : record_(record),
      open_route_count_(static_cast<int>(topology.get_open_route_count())),
      keepalive_interval_(topology.keepalive_interval),
      timeline_(std::make_shared<FaultTimeline>(topology, std::vector<Fault>())),
      phones_(phone_count),
      recovery_times_(topology.node_counts[Role::kProxy], -kNever) {}

void RouteLedger::record_proxy_failure(std::size_t event_index, RunTime now,
                                       std::size_t proxy_index) {
  changes_.push_back({now, proxy_index, event_index});
  ongoing_failures_.push_back(changes_.back());
  recovery_times_[proxy_index] = kNever;
}

void RouteLedger::record_recoveries(RunTime now) {
  std::erase_if(ongoing_failures_, [&](const ProxyChange& change) {
    const ProxyFailure* const failure =
        timeline_->find_proxy_failure(change.proxy_index, change.time);
    if (failure == nullptr || failure->recovery_start > now) return false;
    recovery_times_[change.proxy_index] = failure->recovery_start;
    if (!failure->is_crash && !failure->loses_address_hints)
      changes_.push_back({now, change.proxy_index});
    return true;
  });
  detect_overload_end(now);
  check_overload_recovery(now);
}

void RouteLedger::record_routes(std::uint32_t phone_index, RunTime now, const PhoneRoutes& routes) {
  PhoneState& phone = apply_changes(phone_index);
  if (phone.routes == routes) return;
  record_timeouts(phone, now, routes);
  std::uint8_t failed_mask = 0;
  for (std::size_t index = 0; index < phone.routes.count; ++index) {
    if ((phone.failed_mask >> index & 1) != 0)
      failed_mask |= routes.get_mask(phone.routes.proxy_indexes[index]);
  }
  phone.routes = routes;
  phone.failed_mask = failed_mask;
  check_repair(phone_index, now);
}

void RouteLedger::record_answer(std::uint32_t phone_index, RunTime now, std::size_t proxy_index,
                                RunTime sent_at) {
  PhoneState& phone = apply_changes(phone_index);
  if (phone.failed_mask == 0 || sent_at < recovery_times_[proxy_index]) return;
  phone.failed_mask &= ~phone.routes.get_mask(proxy_index);
  check_repair(phone_index, now);
}

void RouteLedger::record_datagram_loss(std::uint32_t phone_index, bool delays_repair) {
  PhoneState& phone = apply_changes(phone_index);
  phone.has_lost_datagram = true;
  if (delays_repair && phone.repair_loss_count < kMaxRepairLossCount) ++phone.repair_loss_count;
}

void RouteLedger::record_lost_mapping(std::uint32_t phone_index) {
  PhoneState& phone = apply_changes(phone_index);
  if (!phone.is_repairing()) return;
  phone.has_lost_mapping = true;
  phone.repair_delay = std::chrono::ceil<std::chrono::milliseconds>(keepalive_interval_);
}

void RouteLedger::record_uplink(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  if (!phone.has_lost_mapping || !phone.is_repairing()) return;
  phone.has_lost_mapping = false;
  phone.repair_delay = std::chrono::ceil<std::chrono::milliseconds>(
      std::min(now - changes_[phone.repair_change_index].time, keepalive_interval_));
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

void RouteLedger::forget_routes(std::uint32_t phone_index) {
  PhoneState& phone = apply_changes(phone_index);
  phone = {.applied_change_count = phone.applied_change_count,
           .latest_loss_index = phone.latest_loss_index};
}

void RouteLedger::finish_run(RunTime now) {
  for (std::uint32_t phone_index = 0; phone_index < phones_.size(); ++phone_index) {
    const PhoneState& phone = apply_changes(phone_index);
    if (!phone.is_repairing()) continue;
    ++record_.takeover_by_event[*changes_[phone.repair_change_index].failure_event]
          .unrepaired_count;
    judge_repair(phone_index, now);
  }
}

std::optional<Exemption> RouteLedger::find_exemption(std::uint32_t phone_index, Direction direction,
                                                     RunTime scheduled_at) {
  apply_changes(phone_index);
  const History history = compute_history(phone_index);
  for (const auto& [exemption, interval] : history.exemptions) {
    // A phone that sends opens a route itself.
    if (exemption == Exemption::kNoOpenRoute && direction == Direction::kUplink) continue;
    if (interval.overlaps({scheduled_at, scheduled_at + kDeliveryBound})) return exemption;
  }
  if (are_routes_overloaded(phone_index, get_overload_window(scheduled_at)))
    return Exemption::kOverload;
  return std::nullopt;
}

bool RouteLedger::are_routes_overloaded(std::uint32_t phone_index, const Interval& interval) const {
  const PhoneRoutes& routes = phones_[phone_index].routes;
  const auto used_proxies =
      std::span(routes.proxy_indexes).first(std::min<int>(routes.count, open_route_count_));
  const auto is_overloaded = [&](std::size_t index) {
    return timeline_->is_overloaded({Role::kProxy, index}, interval);
  };
  return !used_proxies.empty() && std::ranges::all_of(used_proxies, is_overloaded);
}

RouteLedger::PhoneState& RouteLedger::apply_changes(std::uint32_t phone_index) {
  PhoneState& phone = phones_[phone_index];
  for (; phone.applied_change_count < changes_.size(); ++phone.applied_change_count) {
    const ProxyChange& change = changes_[phone.applied_change_count];
    const std::uint8_t mask = phone.routes.get_mask(change.proxy_index);
    if (mask == 0) continue;
    if (!change.failure_event) {
      phone.failed_mask &= ~mask;
      check_repair(phone_index, change.time);
      continue;
    }
    route_losses_.push_back(phone);
    phone.latest_loss_index = route_losses_.size() - 1;
    phone.failed_mask |= mask;
    if (!phone.is_repairing() && (mask & get_used_mask(phone.routes)) != 0 &&
        std::popcount(phone.get_open_mask()) < open_route_count_) {
      phone.repair_change_index = phone.applied_change_count;
      phone.has_lost_mapping = false;
      phone.repair_delay = 0s;
      phone.repair_loss_count = 0;
    }
  }
  return phone;
}

void RouteLedger::record_timeouts(PhoneState& phone, RunTime now, const PhoneRoutes& routes) {
  bool has_timeout = false;
  for (const std::size_t proxy_index : std::span(routes.proxy_indexes).first(routes.count)) {
    has_timeout |=
        recovery_times_[proxy_index] != kNever &&
        routes.get_timeout_count(proxy_index) > phone.routes.get_timeout_count(proxy_index);
  }
  if (!has_timeout) return;
  if (!phone.has_lost_datagram) latest_timeout_at_ = now;
  phone.has_lost_datagram = false;
}

void RouteLedger::detect_overload_end(RunTime now) {
  const RunTime cause_end = timeline_->find_overload_cause_end(overload_cause_end_);
  const RunTime latest_end = cause_end + kOverloadRecoveryTime;
  const RunTime end = std::clamp(latest_timeout_at_, cause_end, latest_end);
  if (now < std::min(end + kMaxOverloadTimeoutGap, latest_end)) return;
  overload_cause_end_ = cause_end;
  overload_end_ = overload_recovery_deadline_ = end;
  for (std::uint32_t phone_index = 0; phone_index < phones_.size(); ++phone_index) {
    PhoneState& phone = apply_changes(phone_index);
    phone.is_recovering =
        phone.routes.count > 0 && std::popcount(phone.get_open_mask()) < open_route_count_;
  }
}

void RouteLedger::check_overload_recovery(RunTime now) {
  if (now <= overload_recovery_deadline_) return;
  overload_recovery_deadline_ =
      std::min(timeline_->compute_keepalive_deadline(overload_end_), now + 1s);
  if (now <= overload_recovery_deadline_) return;

  const Interval recovery{overload_end_, std::exchange(overload_recovery_deadline_, kNever)};
  for (std::uint32_t phone_index = 0; phone_index < phones_.size(); ++phone_index) {
    const PhoneState& phone = apply_changes(phone_index);
    // A repair after a proxy's failure has its own deadline.
    if (!phone.is_recovering || phone.is_repairing() ||
        extend_by_link_outages(phone_index, recovery) > now)
      continue;
    record_.add_phone_violation(
        "P2: a phone's routes did not recover in time after an overload",
        {phone_index,
         {overload_end_, now},
         fmt::format("it ended at {:.1f} s; phone {} at {:.1f} s", to_seconds(overload_end_),
                     phone_index, to_seconds(now))});
  }
}

void RouteLedger::check_repair(std::uint32_t phone_index, RunTime now) {
  PhoneState& phone = phones_[phone_index];
  if (std::popcount(phone.get_open_mask()) < open_route_count_) return;
  phone.is_recovering = false;
  if (!phone.is_repairing()) return;
  const ProxyChange& change = changes_[phone.repair_change_index];
  record_.takeover_by_event[*change.failure_event].repair_times.add_value(now - change.time);
  judge_repair(phone_index, now);
  phone.repair_change_index = kNoIndex;
}

void RouteLedger::judge_repair(std::uint32_t phone_index, RunTime now) {
  const PhoneState& phone = phones_[phone_index];
  const ProxyChange& change = changes_[phone.repair_change_index];
  const ProxyFailure* const failure =
      timeline_->find_proxy_failure(change.proxy_index, change.time);
  if (failure == nullptr || now <= failure->repair_deadline) return;
  const RunTime deadline =
      extend_repair(phone_index, phone, compute_history(phone_index).repair_deadline);
  if (now <= deadline) return;
  record_.add_phone_violation(
      "P2: a phone's routes were not repaired in time",
      {phone_index,
       {change.time, now},
       fmt::format("phone {} took {:.1f} s or more after proxy:{} failed at "
                   "{:.3f} s, expected at most {:.1f} s",
                   phone_index, to_seconds(now - change.time), change.proxy_index,
                   to_seconds(change.time), to_seconds(deadline - change.time))});
}

std::uint8_t RouteLedger::get_used_mask(const PhoneRoutes& routes) const {
  return routes.answering_mask | ((1U << open_route_count_) - 1);
}

RunTime RouteLedger::extend_repair(std::uint32_t phone_index, const PhoneState& phone,
                                   RunTime deadline) const {
  if (!phone.is_repairing()) return deadline;
  const RunTime start = changes_[phone.repair_change_index].time;
  if (overload_end_ > overload_cause_end_ &&
      Interval{start, deadline}.contains({overload_cause_end_, overload_cause_end_})) {
    deadline = std::max(deadline, timeline_->compute_keepalive_deadline(overload_end_));
  }
  deadline += kFirstLossDelay * ((1 << phone.repair_loss_count) - 1);
  return extend_by_link_outages(phone_index, {start, deadline + phone.repair_delay});
}

RouteLedger::History RouteLedger::compute_history(std::uint32_t phone_index) const {
  std::vector<const PhoneState*> losses;
  for (std::uint32_t index = phones_[phone_index].latest_loss_index; index != kNoIndex;
       index = route_losses_[index].latest_loss_index) {
    losses.push_back(&route_losses_[index]);
  }
  History history;
  std::for_each(losses.rbegin(), losses.rend(),
                [&](const PhoneState* loss) { add_route_loss(phone_index, *loss, history); });
  return history;
}

void RouteLedger::add_route_loss(std::uint32_t phone_index, const PhoneState& phone,
                                 History& history) const {
  const ProxyChange& change = changes_[phone.applied_change_count];
  const ProxyFailure* const failure =
      timeline_->find_proxy_failure(change.proxy_index, change.time);
  if (failure == nullptr) return;
  const RunTime start = failure->interval.start;
  const auto add_failure = [&](std::size_t proxy_index, const ProxyFailure& added) {
    const bool is_used = (phone.routes.get_mask(proxy_index) & get_used_mask(phone.routes)) != 0;
    if (is_used || phone.is_repairing())
      history.repair_deadline = std::max(history.repair_deadline, added.repair_deadline);
    if ((phone.routes.get_mask(proxy_index) & phone.get_open_mask()) != 0 ||
        history.return_times.contains(proxy_index)) {
      RunTime& return_time = history.return_times[proxy_index];
      return_time = std::max(return_time, added.loses_address_hints ? kNever : added.interval.end);
    }
  };

  if (!phone.is_repairing()) {
    history.repair_deadline = -kNever;
    history.return_times.clear();
    // A new flow's route list can name a proxy that has just failed.
    for (const std::size_t index :
         std::span(phone.routes.proxy_indexes).first(phone.routes.count)) {
      const ProxyFailure* const earlier = find_ongoing_failure(index, start);
      if (earlier != nullptr && earlier != failure) add_failure(index, *earlier);
    }
  }
  const bool may_lack_standby =
      open_route_count_ == 1 || start <= extend_repair(phone_index, phone, history.repair_deadline);
  if (phone.is_repairing() && !may_lack_standby) return;  // An overdue repair excuses nothing.

  add_failure(change.proxy_index, *failure);
  const bool has_open_route =
      (phone.get_open_mask() & ~phone.routes.get_mask(change.proxy_index)) != 0;
  if (may_lack_standby && !has_open_route) add_exemptions(phone.routes, start, history);
}

// The phone lost its last open route at `start`.
void RouteLedger::add_exemptions(const PhoneRoutes& routes, RunTime start, History& history) const {
  RunTime route_return_time = timeline_->compute_keepalive_deadline(start + kMembershipUpdateTime);
  for (const std::size_t index : std::span(routes.proxy_indexes).first(routes.count)) {
    const ProxyFailure* const failure = find_ongoing_failure(index, start);
    route_return_time =
        std::min(route_return_time, failure == nullptr ? start : failure->interval.end);
  }
  if (route_return_time > start)
    history.exemptions.push_back({Exemption::kNoRoute, {start, route_return_time}});

  Interval gap{start, std::max(timeline_->compute_keepalive_deadline(start), route_return_time)};
  history.repair_deadline = std::max(history.repair_deadline, gap.end);
  for (const Interval& outage : timeline_->get_store_outages()) {
    if (!outage.overlaps(gap)) continue;
    history.exemptions.push_back(
        {Exemption::kNoRecord, {std::max(start, outage.start), outage.end}});
  }
  for (const auto& [proxy_index, time] : history.return_times) gap.end = std::min(gap.end, time);
  if (gap.end > start) history.exemptions.emplace_back(Exemption::kNoOpenRoute, gap);
}

const ProxyFailure* RouteLedger::find_ongoing_failure(std::size_t proxy_index, RunTime time) const {
  const ProxyFailure* const failure = timeline_->find_proxy_failure(proxy_index, time);
  return failure != nullptr && failure->interval.start <= time ? failure : nullptr;
}

}  // namespace sigedge::checker
