#pragma once

#include <optional>

#include "checker/record/run_record.h"
#include "cluster/plan/plan.h"

namespace sigedge::checker {

using cluster::Role;

struct NodeId {
  Role role = Role::kProxy;
  std::size_t index = 0;  // It runs on across cells.

  friend auto operator<=>(const NodeId&, const NodeId&) = default;
};

// All cells are alike. Cell i is in region i % region_count, as in `sigedge cluster plan`.
struct Topology {
  // Of each cell, including the nodes that are added later.
  EnumArray<std::size_t, Role::kListener> node_counts;
  std::size_t zone_count = 3;
  bool has_gateways_in_zones = false;
  int route_count = kRouteCount;  // Of each phone.
  Duration keepalive_interval = 30s;
  std::size_t region_count = 1;
  std::size_t cells_per_region = 1;
  Duration region_rtt = 80ms;
  Duration max_copy_lag = 2s;  // Until a new record is in the partner.

  // The number of routes that carry a phone's messages.
  [[nodiscard]] int get_message_route_count() const { return std::min(route_count, 2); }
  // The number of routes that P2 promises a phone while no proxy has failed.
  [[nodiscard]] int get_possible_route_count() const {
    return std::min({route_count, static_cast<int>(node_counts[Role::kProxy]),
                     zone_count < kRouteCount ? 2 : route_count});
  }

  [[nodiscard]] std::size_t get_cell_count() const { return region_count * cells_per_region; }
  [[nodiscard]] std::size_t get_total_node_count(Role role) const {
    return get_cell_count() * node_counts[role];
  }
  [[nodiscard]] std::size_t get_cell_index(const NodeId& node) const {
    return get_cell_count() == 1 ? 0 : node.index / node_counts[node.role];
  }
  [[nodiscard]] std::size_t get_cell_region(std::size_t cell_index) const {
    return cell_index % region_count;
  }
  [[nodiscard]] std::size_t get_region_index(const NodeId& node) const {
    return get_cell_region(get_cell_index(node));
  }
  // Within its cell.
  [[nodiscard]] std::size_t get_zone_index(const NodeId& node) const {
    return (node.index - get_cell_index(node) * node_counts[node.role]) % zone_count;
  }
  [[nodiscard]] std::optional<std::size_t> find_partner(std::size_t cell_index) const {
    if (region_count == 1) return std::nullopt;
    return cell_index - get_cell_region(cell_index) + get_cell_region(cell_index + 1);
  }
  // One way.
  [[nodiscard]] Duration get_region_delay(std::size_t source_region,
                                          std::size_t destination_region) const {
    return source_region == destination_region ? 0s : region_rtt / 2;
  }
};

}  // namespace sigedge::checker
