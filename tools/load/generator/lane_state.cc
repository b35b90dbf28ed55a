#include "load/generator/lane_state.h"

namespace sigedge::load {

void LaneState::record_packets(std::uint32_t phone_index, MonotonicTime now,
                               const checker::PacketCounts& counts) {
  const RunTime time = now - origin;
  if (counts.control_count > 0) control_rates.record_control_packet(phone_index, now, time);
  record.add_packet_counts(
      time, counts,
      routes.has_kept_route(phone_index, time) &&
          cell_conditions[routes.get_cells(phone_index).serving].covers_packet_rate &&
          !control_rates.may_shorten_interval(phone_index));
}

void LaneState::advance_time(RunTime time) {
  routes.advance_time(time);
  const checker::FaultTimeline& timeline = routes.get_timeline();
  for (std::size_t index = 0; index < cell_conditions.size(); ++index) {
    const checker::CellTimeline& cell = timeline.get_cell(index);
    cell_conditions[index] = {cell.covers_packet_rate(time), cell.count_node_changes(time)};
    if (const std::optional<std::size_t> partner = scenario.topology.find_partner(index))
      cell_conditions[index].node_change_count +=
          timeline.get_cell(*partner).count_node_changes(time);
  }
}

Duration LaneState::get_region_delay(std::uint32_t phone_index, std::size_t proxy_index) const {
  const checker::Topology& topology = scenario.topology;
  if (topology.region_count == 1) return 0s;
  return topology.get_region_delay(get_phone_region(phone_index),
                                   topology.get_region_index({Role::kProxy, proxy_index}));
}

}  // namespace sigedge::load
