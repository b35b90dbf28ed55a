// The configuration of each planned process.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kAgentConfigFileName = "agent.toml";

// Checks the form and target of each override. The process that reads its key checks the rest.
Result<> validate_overrides(const Plan& plan);

// `node` is a proxy, store or gateway.
Result<> write_node_config(const Plan& plan, const Node& node);
Result<> write_agent_config(const Plan& plan, const std::filesystem::path& path);
std::vector<std::string> make_etcd_arguments(const Plan& plan, const Node& node);

}  // namespace sigedge::cluster
