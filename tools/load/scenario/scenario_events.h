#pragma once

#include "load/scenario/scenario.h"
#include "service/config_reader.h"

namespace sigedge::load {

// Reads the [[event]] and [random_faults] tables into `scenario`, whose other settings must be
// complete, and adds the nodes that `add` events create to its topology.
void read_events(const service::ConfigValue& root, Scenario& scenario);

// Returns the nodes that ROLE:INDEX, ROLE:all, zone:INDEX, cell:INDEX or region:INDEX selects; none
// if `target` is invalid.
std::vector<NodeId> resolve_target(std::string_view target, const checker::Topology& topology);

std::optional<Duration> read_optional_duration(const service::ConfigValue& value);
std::optional<double> read_optional_number(const service::ConfigValue& value);
std::optional<std::uint64_t> read_optional_count(const service::ConfigValue& value);
// Accepts [minimum, maximum] or one number.
DurationRange read_range(const service::ConfigValue& value, DurationRange limits,
                         DurationRange default_range);

// Returns each node that `event` names, with the parties that it loses entirely. A proxy without a
// gateway, or a gateway without a proxy, has lost kCorePeers.
std::map<NodeId, checker::PeerMask> list_lost_peers(const Event& event,
                                                    const checker::Topology& topology);

std::string describe_event(const Event& event);

}  // namespace sigedge::load
