// The configuration of each planned process.
#pragma once

#include <map>

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kAgentConfigFileName = "agent.toml";

// Checks the form and target of each override. The process that reads its key checks the rest.
Result<> validate_overrides(const Plan& plan);

// Maps a dotted TOML key to a TOML value, or an etcd flag to its value.
using Settings = std::map<std::string, std::string>;
std::string format_toml(const Settings& settings);

// In these four, `node` is a proxy, store or gateway. The first returns only top-level keys.
Settings make_cluster_settings(const Plan& plan, const Node& node);
Settings make_cell_settings(const Plan& plan, const Node& node);
Settings make_node_settings(const Plan& plan, const Node& node);
Result<> write_node_config(const Plan& plan, const Node& node);
// Returns the address of `proxy` in agent.toml.
std::string format_public_address(const Plan& plan, const Node& proxy);
Settings make_agent_settings(const Plan& plan, const std::filesystem::path& path);
Result<> write_agent_config(const Plan& plan, const std::filesystem::path& path);
std::string make_peer_url(const Node& member);
// A `credential_path` that is not empty replaces the certificate and key files of `node`.
std::vector<std::string> make_etcd_arguments(const Plan& plan, const Node& node,
                                             const std::string& credential_path);

}  // namespace sigedge::cluster
