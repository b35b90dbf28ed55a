#include "cluster/core_files.h"

#include <fmt/format.h>

#include <map>

#include "kamailio_scripts.h"
#include "net/file.h"

namespace sigedge::cluster {
namespace {

constexpr std::string_view kDispatcherListName = "dispatcher.list";

constexpr std::string_view kDispatcherListHeading =
    R"(# Each line is SET URI [FLAGS]; the flag 8 turns on probes. Only these hosts may send requests.
# After a change, run `kamcmd dispatcher.reload`.

# Set 4: voicemail servers. For example:
# 4 sip:192.0.2.30:5060 8

# Set 5: carriers, which get calls to +DIGITS without a binding. For example:
# 5 sip:198.51.100.7:5060 8

# Set 6: push relays, which wake sleeping apps. For example:
# 6 sip:192.0.2.40:5060 8

# Set 3: the other core nodes.
)";

std::string format_gateway_lines(const Plan& plan, const Node& gateway) {
  return fmt::format("1 sip:{0}{1} 8\n2 sip:{0}{1}\n", to_string(gateway.address),
                     plan.options.core_transport == Transport::kTcp ? ";transport=tcp" : "");
}

// dmq first contacts only its last notification address. In this order that is the pool's first
// node, so nodes that start in turn find each other at once.
std::vector<std::string> list_peer_addresses(const Plan& plan, const std::string& own_address) {
  const std::vector<std::string>& pool = plan.options.core_addresses;
  std::vector<std::string> addresses(pool.rbegin(), pool.rend());
  std::erase(addresses, own_address);
  return addresses;
}

std::string make_dispatcher_list(const Plan& plan, const std::string& own_address) {
  std::string text(kDispatcherListHeading);
  for (const std::string& address : list_peer_addresses(plan, own_address)) {
    text += fmt::format("3 sip:{};transport=tcp 8\n", address);
  }
  text += "\n# Sets 1 and 2: the gateways.\n";
  for (const Node& node : plan.nodes) {
    if (node.role == Role::kGateway) text += format_gateway_lines(plan, node);
  }
  return text;
}

std::string make_node_script(const Plan& plan, std::size_t core_index) {
  const std::string& address = plan.options.core_addresses[core_index];
  const std::size_t colon_index = address.rfind(':');
  const std::string host = address.substr(0, colon_index);
  const int port = std::stoi(address.substr(colon_index + 1));
  std::string text = fmt::format(
      "#!substdef \"!NODE_ADDRESS!{}!g\"\n"
      "# A UDP port that only this node uses.\n"
      "#!substdef \"!SELECTOR_ADDRESS!{}:{}!g\"\n"
      "# Differs on each node, so that the IDs of bindings do.\n"
      "server_id={}\n",
      address, host, port == UINT16_MAX ? port - 1 : port + 1, core_index + 1);
  if (const Result<SocketAddress> literal = parse_socket_address(address)) {
    text += fmt::format("tcp_source_ipv{}={}\n", literal->ip.is_ipv4() ? 4 : 6, host);
  }
  // On another host, the directory becomes /etc/kamailio, where the list is by default.
  if (plan.options.hosts.empty()) {
    text += fmt::format("modparam(\"dispatcher\", \"list_file\", {:?})\n",
                        (get_core_directory(plan, core_index) / kDispatcherListName).string());
  }

  const std::vector<std::string> peer_addresses = list_peer_addresses(plan, address);
  if (!peer_addresses.empty()) text += "\n#!define HAS_PEER_NODES\nloadmodule \"dmq.so\"\n";
  for (const std::string& peer_address : peer_addresses) {
    text += fmt::format(
        "alias={0}\nmodparam(\"dmq\", \"notification_address\", \"sip:{0};transport=tcp\")\n",
        peer_address);
  }
  return text;
}

}  // namespace

std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index) {
  return plan.directory / kCoreDirectoryName / fmt::format("core-{}", core_index);
}

Result<> write_core_files(const Plan& plan) {
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    const std::string& address = plan.options.core_addresses[index];
    const std::filesystem::path directory = get_core_directory(plan, index);
    std::error_code error;
    std::filesystem::create_directories(directory, error);
    if (error) return make_error("cannot create {}: {}", directory.string(), error.message());

    const std::map<std::string_view, std::string> texts_by_name = {
        {"kamailio.cfg", std::string(kKamailioScript)},
        {"gateways.cfg", std::string(kGatewaysScript)},
        {"node.cfg", make_node_script(plan, index)},
        {kDispatcherListName, make_dispatcher_list(plan, address)}};
    for (const auto& [name, text] : texts_by_name) {
      Result<> written =
          net::write_file_atomically(directory / name, text, 0644, net::IfExists::kFail);
      if (!written) return written;
    }
  }
  return {};
}

Result<> append_core_gateway(const Plan& plan, const Node& gateway) {
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    const std::filesystem::path path = get_core_directory(plan, index) / kDispatcherListName;
    if (std::error_code error; !std::filesystem::exists(path, error)) continue;
    Result<std::string> text = net::read_text_file(path);
    if (!text) return text.error();
    if (!text->ends_with('\n')) *text += '\n';
    Result<> written = net::write_file_atomically(path, *text + format_gateway_lines(plan, gateway),
                                                  0644, net::IfExists::kReplace);
    if (!written) return written;
  }
  return {};
}

}  // namespace sigedge::cluster
