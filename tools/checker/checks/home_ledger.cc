#include "checker/checks/home_ledger.h"

#include <absl/algorithm/container.h>

#include "protocol/timing.h"

namespace sigedge::checker {

HomeLedger::HomeLedger(std::vector<CellWeights> weights, RunRecord& record, RouteLedger& routes)
    : weights_(std::move(weights)), record_(record), routes_(routes) {}

void HomeLedger::record_flow(std::uint32_t phone_index, std::size_t region_index, RunTime now) {
  if (weights_.front().weights.size() == 1) return;
  now = std::max<RunTime>(now, 0s);
  const std::size_t home = routes_.get_cells(phone_index).home;
  const Interval handshake{now - timing::kHandshakeTimeout, now};
  const auto add_violation = [&](const std::string& rule) {
    record_.add_phone_violation(
        rule, {phone_index, handshake,
               fmt::format("phone {} of region {} in cell {} at {:.3f} s", phone_index,
                           region_index, home, to_seconds(now))});
  };
  if (is_region_impaired(region_index, {handshake.start - kRecoveryTime, now})) return;
  if (routes_.get_timeline().get_topology().get_cell_region(home) != region_index) {
    add_violation("Home: a phone got a flow outside its nearest region");
  } else if (!has_weight(home, handshake.start) && !has_weight(home, now)) {
    add_violation("Home: a phone got a flow in a cell with weight 0");
  }
}

void HomeLedger::record_rehandshake(std::uint32_t phone_index, RunTime now) {
  if (weights_.front().weights.size() == 1) return;
  const RunTime established_at = routes_.get_establishment_time(phone_index);
  const RunTime lost_at = routes_.find_route_loss_time(phone_index, now);
  record_.cells.abandoned_flow_ages.add_value(lost_at - established_at);
  const FaultTimeline& timeline = routes_.get_timeline();
  if (timeline.compute_copy_deadline(routes_.get_cells(phone_index).home, established_at) > lost_at)
    return;
  record_.add_phone_violation(
      "Partner: a phone handshook again although its record had to be in the partner",
      {phone_index,
       {lost_at, now},
       fmt::format("phone {} at {:.3f} s, with a flow from {:.3f} s", phone_index, to_seconds(now),
                   to_seconds(established_at))});
}

bool HomeLedger::has_weight(std::size_t cell_index, RunTime time) const {
  const auto next = std::ranges::upper_bound(weights_, time, {}, &CellWeights::time);
  return std::prev(next)->weights[cell_index] > 0;
}

bool HomeLedger::is_region_impaired(std::size_t region_index, const Interval& interval) const {
  const FaultTimeline& timeline = routes_.get_timeline();
  const Topology& topology = timeline.get_topology();
  bool has_open_cell = false;
  for (std::size_t index = region_index; index < topology.get_cell_count();
       index += topology.region_count) {
    if (timeline.get_cell(index).may_refuse_phones(interval)) return true;
    has_open_cell |= has_weight(index, interval.start) && has_weight(index, interval.end);
  }
  return !has_open_cell;
}

}  // namespace sigedge::checker
