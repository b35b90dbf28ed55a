#include "cluster/core_files.h"

#include <fmt/format.h>

#include "base/quote.h"
#include "crypto/system_random.h"
#include "kamailio_scripts.h"
#include "net/file.h"

namespace sigedge::cluster {
namespace {

constexpr std::string_view kDispatcherListName = "dispatcher.list";
constexpr std::string_view kKeyScriptName = "key.cfg";

constexpr std::string_view kDispatcherListHeading =
    R"(# Each line is SET URI [FLAGS]; the flag 8 turns on probes. Only these hosts may send requests.
# After a change, run `kamcmd dispatcher.reload`.

# Set 4: voicemail servers. For example:
# 4 sip:192.0.2.30:5060 8

# Set 5: carriers, which get emergency calls, and calls to +DIGITS without a binding. For example:
# 5 sip:198.51.100.7:5060 8

# Set 6: push relays, which wake sleeping apps. For example:
# 6 sip:192.0.2.40:5060 8

# Set 3: the other core nodes.
)";

std::string format_gateway_lines(const Plan& plan, const Node& gateway) {
  return fmt::format("1 sip:{0}{1} 8\n2 sip:{0}{1}\n", to_string(gateway.address),
                     plan.options.core_transport == Transport::kTcp ? ";transport=tcp" : "");
}

std::vector<std::string> list_peer_addresses(const Plan& plan, const std::string& own_address) {
  std::vector<std::string> addresses = plan.options.core_addresses;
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
      "#!substdef \"!NODE_ADDRESS!{0}:{1}!g\"\n"
      "#!define NODE_PORT {1}\n"
      "# A UDP port that only this node uses.\n"
      "#!substdef \"!SELECTOR_ADDRESS!{0}:{2}!g\"\n"
      "#!define SELECTOR_PORT {2}\n"
      "# Differs on each node, so that the IDs of bindings do.\n"
      "server_id={3}\n",
      host, port, port == UINT16_MAX ? port - 1 : port + 1, core_index + 1);
  if (const Result<SocketAddress> literal = parse_socket_address(address)) {
    text += fmt::format("tcp_source_ipv{}={}\n", literal->ip.is_ipv4() ? 4 : 6, host);
  }
  // On another host, the directory becomes /etc/kamailio, where the list is by default.
  if (plan.options.hosts.empty()) {
    text += fmt::format(
        "modparam(\"dispatcher\", \"list_file\", {})\n",
        quote_text((get_core_directory(plan, core_index) / kDispatcherListName).string()));
  }
  const std::vector<std::string> peer_addresses = list_peer_addresses(plan, address);
  text += fmt::format("#!subst \"!PEER_ADDRESSES!{}!g\"\n", fmt::join(peer_addresses, "|"));
  for (const std::string& peer_address : peer_addresses) {
    text += fmt::format("alias={}\n", peer_address);
  }
  return text;
}

std::string generate_key_script() {
  ByteArray<32> key;
  get_system_random().fill_bytes(key);
  return fmt::format(
      "# A secret that signs servers' Contacts. It is the same on all nodes.\n"
      "#!substdef \"!DIALOG_KEY!{}!g\"\n",
      encode_hex(key));
}

Result<> write_node_files(const Plan& plan, std::size_t core_index, std::string_view key_script) {
  namespace filesystem = std::filesystem;
  const filesystem::path directory = get_core_directory(plan, core_index);
  const auto write_file = [&](std::string_view name, std::string_view text,
                              mode_t mode = 0644) -> Result<> {
    const std::string path = directory / name;
    std::error_code error;
    filesystem::create_directories(directory, error);
    if (!error && filesystem::exists(path, error)) {
      filesystem::copy_file(path, path + ".old", filesystem::copy_options::skip_existing, error);
    }
    if (error) return make_error("cannot write {}: {}", path, error.message());
    return net::write_file_atomically(path, text, mode, net::IfExists::kReplace);
  };

  Result<> result = write_file("node.cfg", make_node_script(plan, core_index));
  for (const auto& [name, text] : kKamailioScripts) {
    if (result) result = write_file(name, text);
  }
  if (std::error_code error;
      result && !filesystem::exists(directory / kDispatcherListName, error)) {
    result = write_file(kDispatcherListName,
                        make_dispatcher_list(plan, plan.options.core_addresses[core_index]));
  }
  return result ? write_file(kKeyScriptName, key_script, 0640) : result;
}

}  // namespace

std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index) {
  return plan.directory / kCoreDirectoryName / fmt::format("core-{}", core_index);
}

Result<> write_core_files(const Plan& plan) {
  const std::string key_script = generate_key_script();
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    if (Result<> written = write_node_files(plan, index, key_script); !written) return written;
  }
  return {};
}

// write_core_files() writes this file last, and release 0.2.0 did not have it.
bool has_current_core_files(const Plan& plan) {
  std::error_code error;
  return std::filesystem::exists(
      get_core_directory(plan, plan.options.core_addresses.size() - 1) / kKeyScriptName, error);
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
