// sigedge proxy, store, gateway, agent and probe.
#pragma once

#include <string>

#include "net/certificate.h"

namespace sigedge::cli {

struct NodeArguments {
  std::string config_path;
  bool check_only = false;
  // For an agent. If not empty, these replace the addresses in its configuration.
  std::string listen_address;
  std::string admin_address;
  std::string state_path;
};

// `role` is kProxy, kStore, kGateway or kListener.
Result<> run_node(net::NodeRole role, const NodeArguments& arguments);
Result<> run_agent(const NodeArguments& arguments);
Result<> probe_cluster(const std::string& agent_config_path, Duration timeout);

}  // namespace sigedge::cli
