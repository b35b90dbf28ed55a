#include "cli/node_commands.h"

#include "agent/agent_process.h"
#include "agent/state_file.h"
#include "client/driver/probe.h"
#include "gateway/gateway_process.h"
#include "listener/listener_process.h"
#include "net/socket.h"
#include "proxy/proxy_process.h"
#include "store/store_process.h"

namespace sigedge::cli {
namespace {

Result<> load_and_run(const NodeArguments& arguments, auto load_config, auto run_process) {
  const auto config = load_config(arguments.config_path);
  if (!config) return config.error();
  return arguments.check_only ? Result<>() : run_process(*config);
}

Result<> override_address(std::string_view flag, const std::string& text, auto& address) {
  if (text.empty()) return {};
  const auto addresses = net::resolve_addresses(text);
  if (!addresses) return make_error("{}: {}", flag, addresses.error().message);
  address = addresses->front();
  return {};
}

}  // namespace

Result<> run_node(net::NodeRole role, const NodeArguments& arguments) {
  switch (role) {
    case net::NodeRole::kProxy:
      return load_and_run(arguments, proxy::load_proxy_config, proxy::run_proxy);
    case net::NodeRole::kStore:
      return load_and_run(arguments, store::load_store_config, store::run_store);
    case net::NodeRole::kListener:
      return load_and_run(arguments, listener::load_listener_config, listener::run_listener);
    default:
      SIGEDGE_CHECK(role == net::NodeRole::kGateway);
      return load_and_run(arguments, gateway::load_gateway_config, gateway::run_gateway);
  }
}

Result<> run_agent(const NodeArguments& arguments) {
  Result<agent::AgentConfig> config = agent::load_agent_config(arguments.config_path);
  if (!config) return config.error();
  Result<> result = override_address("--listen", arguments.listen_address, config->listen_address);
  if (result) {
    result = override_address("--admin-listen", arguments.admin_address, config->admin_address);
  }
  config->state_path = arguments.state_path;
  if (result) result = agent::check_state_path(*config, arguments.config_path);
  return result && !arguments.check_only ? agent::run_agent(*config) : result;
}

Result<> probe_cluster(const std::string& agent_config_path, Duration timeout) {
  const Result<agent::AgentConfig> config = agent::load_agent_config(agent_config_path);
  if (!config) return config.error();
  const Result<client::ConnectionOptions> options = agent::make_connection_options(*config);
  if (!options) return options.error();
  const Result<client::ProbeReport> report = client::run_probe(*options, timeout);
  if (!report) return report.error();
  fmt::print("handshake {:7.1f} ms\n", report->handshake_time / 1.0ms);
  fmt::print("route     {:7.1f} ms  {} over {}\n", report->route_time / 1.0ms,
             to_string(report->proxy_address),
             report->transport == Transport::kTcp ? "TCP" : "UDP");
  fmt::print("OPTIONS   {:7.1f} ms  {}\n", report->round_trip_time / 1.0ms, report->status_line);
  return {};
}

}  // namespace sigedge::cli
