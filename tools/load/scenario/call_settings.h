// The [calls] table of a scenario.
#pragma once

#include "checker/checks/call_judge.h"

namespace sigedge::service {
class ConfigValue;
}

namespace sigedge::load {

struct CallSettings {
  double rate_per_s = 0;
  std::size_t core_node_count = 2;  // Of all regions.
  std::size_t core_nodes_per_region = 2;
  std::size_t core_process_count = 2;
  std::size_t core_memory_mb = 256;
  Duration min_ring_time = 2s;
  Duration max_ring_time = 10s;
  Duration talk_time = 20s;
  double cancel_probability = 0.1;
  // The shares of all calls whose callee has closed its flow, or has lost power.
  double closed_callee_probability = 0;
  double powered_off_callee_probability = 0;
  checker::CallExpectations expectations;

  [[nodiscard]] std::size_t get_core_region(std::size_t core_index) const {
    return core_index / core_nodes_per_region;
  }
  // Returns the core nodes that core:INDEX, core:all, zone:INDEX or region:INDEX selects. They are
  // in the zones of their region's first cell.
  [[nodiscard]] std::vector<std::size_t> resolve_target(std::string_view target,
                                                        std::size_t zone_count) const;
};

// `root` is the whole scenario. Returns nothing if it has no [calls] table.
std::optional<CallSettings> read_call_settings(const service::ConfigValue& root,
                                               std::size_t region_count);

}  // namespace sigedge::load
