#include "load/scenario/scenario_cells.h"

#include "load/scenario/scenario_events.h"

namespace sigedge::load {

using service::ConfigValue;

void read_cell_settings(const ConfigValue& root, Scenario& scenario) {
  const ConfigValue table = root["cluster"];
  checker::Topology& topology = scenario.topology;
  topology.region_count = table["regions"].read_integer<std::size_t>(1, kMaxRegionCount, 1);
  topology.cells_per_region = table["cells_per_region"].read_integer<std::size_t>(
      1, kMaxCellCount / topology.region_count, 1);
  topology.region_rtt = table["region_rtt_ms"].read_duration(0s, 1s, topology.region_rtt);
  topology.max_copy_lag =
      root["expect"]["cells"]["max_copy_lag_ms"].read_duration(1ms, 1h, topology.max_copy_lag);
  const std::size_t cell_count = topology.get_cell_count();
  if (cell_count > 1 && root["listener_phones"].is_present())
    root["listener_phones"].reject("none in a scenario with several cells");

  ClusterSettings& cluster = scenario.cluster;
  cluster.cell_weights.assign(cell_count, Cell().weight);
  cluster.clock_offsets.assign(cell_count, 0s);
  const auto read_cell_values = [&](const ConfigValue& value) {
    return value.is_present() ? value.read_array(cell_count, cell_count)
                              : std::vector<ConfigValue>();
  };
  std::ranges::transform(read_cell_values(table["weights"]), cluster.cell_weights.begin(),
                         [](const ConfigValue& value) {
                           return value.read_integer<std::uint16_t>(0, kMaxCellWeight);
                         });
  std::ranges::transform(read_cell_values(table["clock_offsets_s"]), cluster.clock_offsets.begin(),
                         [](const ConfigValue& value) {
                           constexpr int kYearS = 366 * 24 * 3600;
                           return 1s * value.read_integer<int>(-kYearS, kYearS);
                         });
}

checker::CellExpectations read_cell_expectations(const ConfigValue& table,
                                                 const checker::Topology& topology) {
  if (table.is_present() && topology.get_cell_count() == 1)
    table.reject("none in a scenario with one cell");
  return {
      .max_copy_lag = topology.max_copy_lag,
      .max_unaffected_undelivered = read_optional_count(table["max_unaffected_undelivered"]),
      .max_unaffected_route_losses = read_optional_count(table["max_unaffected_route_losses"]),
      .max_unaffected_added_delay_p99 =
          read_optional_duration(table["max_unaffected_added_delay_p99_ms"]),
      .min_guests = read_optional_count(table["min_guests"]),
      .max_guests = read_optional_count(table["max_guests"]),
      .max_moves_per_s = read_optional_number(table["max_moves_per_s"]),
      .max_misplaced_percent = read_optional_number(table["max_misplaced_percent"]),
  };
}

std::vector<checker::CellWeights> list_cell_weights(const Scenario& scenario) {
  std::vector<checker::CellWeights> history = {{.weights = scenario.cluster.cell_weights}};
  for (const Event& event : scenario.events) {
    if (event.action != Action::kSetWeight) continue;
    history.push_back({event.time, history.back().weights});
    history.back().weights[event.cell_index] = event.weight;
  }
  return history;
}

std::vector<double> compute_cell_shares(const Scenario& scenario) {
  const checker::Topology& topology = scenario.topology;
  if (topology.get_cell_count() == 1) return {};
  const std::vector<std::uint16_t> weights = list_cell_weights(scenario).back().weights;
  std::vector<double> region_weights(topology.region_count);
  for (std::size_t index = 0; index < weights.size(); ++index)
    region_weights[topology.get_cell_region(index)] += weights[index];
  std::vector<double> shares(weights.size());
  for (std::size_t index = 0; index < weights.size(); ++index) {
    shares[index] = weights[index] /
                    std::max(region_weights[topology.get_cell_region(index)], 1.0) /
                    topology.region_count;
  }
  return shares;
}

}  // namespace sigedge::load
