// Reads and keeps what an operator has edited in a plan's config/.
#pragma once

#include "cluster/plan/config_files.h"

namespace sigedge::cluster {

// Returns the string at the dotted `key` of the file of `node`, or else `default_value`.
Result<std::string> read_config_string(const Plan& plan, const Node& node, std::string_view key,
                                       std::string_view default_value);

// Applies to the file of `node` each edit that all other active nodes of its role and cell share,
// or in a joining cell those of the other cells, except their own addresses and files. Returns the
// keys whose values differ among those nodes, or which `node` has with another edit.
Result<std::vector<std::string>> inherit_config_edits(const Plan& plan, const Node& node);

// Fails if `proxy` would advertise its own address, whereas no other active proxy does.
Result<> check_public_address(const Plan& plan, const Node& proxy);

// Replaces the value of control.endpoints in the file of `node` with the plan's etcd members.
Result<> update_control_endpoints(const Plan& plan, const Node& node);

// Sets advertised_addresses in the file of `proxy` to the public addresses of its host.
Result<> update_advertised_addresses(const Plan& plan, const Node& proxy);

// Returns the IP addresses among advertised_addresses in the file of `proxy`.
std::vector<SocketAddress> read_advertised_addresses(const Plan& plan, const Node& proxy);

// Gives the file of `node` the settings of make_cell_settings(). The rest of the text stays.
Result<> update_cell_settings(const Plan& plan, const Node& node);

// Lists the proxies of `plan` in its agent.toml, unless the operator has entered addresses there
// that no proxy of `previous_plan` has.
Result<> update_agent_proxies(const Plan& previous_plan, const Plan& plan);

// Gives a file of release 0.1.0 the keys of make_cluster_settings() and its role's key ring. The
// rest of the text stays as it is.
Result<> upgrade_config_file(const Plan& plan, const Node& node);

}  // namespace sigedge::cluster
