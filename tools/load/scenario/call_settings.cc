#include "load/scenario/call_settings.h"

#include "service/config_reader.h"

namespace sigedge::load {

std::vector<std::size_t> CallSettings::resolve_target(std::string_view target,
                                                      std::size_t zone_count) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < core_node_count; ++index) {
    if (target == "core:all" || target == fmt::format("core:{}", index) ||
        target == fmt::format("region:{}", get_core_region(index)) ||
        target == fmt::format("zone:{}", get_core_region(index) * zone_count +
                                             index % core_nodes_per_region % zone_count)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::optional<CallSettings> read_call_settings(const service::ConfigValue& root,
                                               std::size_t region_count) {
  const service::ConfigValue table = root["calls"];
  if (!table.is_present()) return std::nullopt;
  // Kamailio replaces the simulated core, and a phone registers only once.
  for (const service::ConfigValue& value : {root["traffic"], root["phones"]["churn_per_s"]}) {
    if (value.is_present()) value.reject("none in a scenario with calls");
  }

  CallSettings calls{.rate_per_s = table["rate_per_s"].read_number(0.001, 1e6)};
  calls.core_nodes_per_region = table["core_nodes"].read_integer<std::size_t>(
      1, checker::kMaxCoreNodeCount / region_count, calls.core_nodes_per_region);
  calls.core_node_count = region_count * calls.core_nodes_per_region;
  calls.core_process_count =
      table["core_processes"].read_integer<std::size_t>(1, 64, calls.core_process_count);
  calls.core_memory_mb =
      table["core_memory_mb"].read_integer<std::size_t>(64, 1 << 20, calls.core_memory_mb);
  if (table["ring_s"].is_present()) {
    const std::vector<service::ConfigValue> bounds = table["ring_s"].read_array(2, 2);
    calls.min_ring_time = bounds[0].read_duration(0s, 30s);
    calls.max_ring_time = bounds[1].read_duration(calls.min_ring_time, 30s);
  }
  calls.talk_time = table["talk_s"].read_duration(0s, 1h, calls.talk_time);
  calls.cancel_probability =
      table["cancel_percent"].read_number(0, 100, 100 * calls.cancel_probability) / 100;
  calls.closed_callee_probability = table["closed_callee_percent"].read_number(0, 40, 0) / 100;
  calls.powered_off_callee_probability =
      table["powered_off_callee_percent"].read_number(0, 40, 0) / 100;

  const service::ConfigValue expect = root["expect"];
  calls.expectations.recovery_time = expect["call_recovery_s"].read_duration(0s, 1h, 0s);
  if (expect["max_ring_delay_ms"].is_present()) {
    calls.expectations.max_ring_delay = expect["max_ring_delay_ms"].read_duration(0s, 1h);
  }
  return calls;
}

}  // namespace sigedge::load
