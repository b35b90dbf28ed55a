#include "service/node_config.h"

#include "net/socket.h"
#include "service/node_credentials.h"

namespace sigedge::service {
namespace {

// A name that does not resolve is like a member that is down, so it does not stop a node's start.
void read_endpoints(const ConfigValue& value, ControlConfig& config) {
  const bool is_list = value.is_array() || !value.is_present();
  for (const ConfigValue& entry : is_list ? value.read_array(1) : std::vector{value}) {
    const std::string name = entry.read_string();
    if (const Result<> valid = net::check_address_syntax(name); !valid)
      return entry.reject(fmt::format("a valid address: {}", valid.error().message));
    config.endpoints_by_name.try_emplace(name);
  }
  const auto endpoints = resolve_endpoints(config.endpoints_by_name);
  if (!endpoints)
    return value.reject(fmt::format("a valid address: {}", endpoints.error().message));
  config.endpoints = *endpoints;
}

}  // namespace

Result<PublicKey> parse_public_key(std::string_view text) {
  const std::optional<Bytes> bytes = decode_hex(text);
  if (bytes && bytes->size() == sizeof(PublicKey)) return copy_prefix<sizeof(PublicKey)>(*bytes);
  return make_error("public key is \"{}\", expected 64 hexadecimal digits", text);
}

net::TlsFiles read_tls_files(const ConfigValue& table) {
  return {.certificate = table["certificate"].read_path(),
          .key = table["key"].read_secret_path(),
          .authority = table["authority"].read_path()};
}

Result<std::vector<SocketAddress>> resolve_endpoints(AddressesByName& endpoints_by_name) {
  std::vector<SocketAddress> endpoints;
  Error last_error;
  for (auto& [name, addresses] : endpoints_by_name) {
    if (auto resolved = net::resolve_addresses(name)) {
      addresses = *std::move(resolved);
    } else {
      last_error = resolved.error();
    }
    endpoints.insert(endpoints.end(), addresses.begin(), addresses.end());
  }
  if (endpoints.empty()) return last_error;
  if (!last_error.message.empty())
    log_warning("cannot resolve an entry of control.endpoints", {{"error", last_error}});
  return endpoints;
}

ControlConfig read_control_config(const ConfigValue& table) {
  ControlConfig config;
  read_endpoints(table["endpoints"], config);
  config.prefix = table["prefix"].read_string(config.prefix);
  if (!config.prefix.ends_with('/')) table["prefix"].reject("a string that ends in \"/\"");
  // etcd raises a shorter TTL to 2 s.
  config.lease_ttl = table["lease_ttl_s"].read_duration(2s, 1h, config.lease_ttl);
  return config;
}

NodeConfig read_node_config(const ConfigValue& root, net::NodeRole role) {
  NodeConfig config{.role = role, .name = root["name"].read_name()};
  config.zone = root["zone"].read_name(config.zone);
  config.admin_address = root["admin_address"].read_address();
  config.log_level = read_log_level(root["log_level"]);
  if (role != net::NodeRole::kStore) config.key_ring_path = root["key_ring"].read_secret_path();
  config.tls = read_tls_files(root["tls"]);
  config.tls.node_name = config.name;
  config.control = read_control_config(root["control"]);
  if (const ConfigValue cell = root["cell"]; cell.is_present()) {
    config.cell_name = cell["name"].read_name();
    config.cell_map_path = cell["map_file"].read_path();
  }
  if (const ConfigValue value = root["admin_public_key"]; value.is_present()) {
    if (const Result<PublicKey> key = parse_public_key(value.read_string())) {
      config.control.admin_public_key = *key;
    } else {
      value.reject("64 hexadecimal digits");
    }
  }
  config.state_directory = root["state_directory"].read_path("");
  config.cpu_share = root["cpu_share"].read_number(0, 1, config.cpu_share);
  return config;
}

Result<> check_node_credentials(const NodeConfig& config) {
  const Result<NodeCredentials> credentials = load_node_credentials(config);
  return credentials ? Result<>() : credentials.error();
}

}  // namespace sigedge::service
