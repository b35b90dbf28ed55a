#include "gateway/config.h"

#include "service/cpu_count.h"
#include "service/secret_file.h"
#include "sip_transport/config_values.h"

namespace sigedge::gateway {
namespace {

using service::ConfigValue;
using sip_transport::read_concrete_address;

constexpr std::size_t kMaxWorkerCount = 64;
constexpr std::size_t kMaxCoreNameCount = 256;

void check_port_range(const ConfigValue& value, std::uint16_t first_port, std::size_t port_count) {
  const std::size_t max_port = UINT16_MAX - (port_count - 1);
  if (first_port == 0 || first_port > max_port) {
    value.reject(fmt::format("a port from 1 to {}", max_port));
  }
}

void read_trunk_table(const ConfigValue& table, GatewayConfig& config) {
  config.trunk_listen_address = table["listen_address"].read_address();
  check_port_range(table["listen_address"], config.trunk_listen_address.port, config.worker_count);
  config.trunk_advertised_address = config.trunk_listen_address;
  const ConfigValue advertised = table["advertised_address"];
  if (advertised.is_present() || config.trunk_listen_address.ip.is_wildcard()) {
    config.trunk_advertised_address = read_concrete_address(advertised);
    check_port_range(advertised, config.trunk_advertised_address.port, config.worker_count);
  }
}

// The value is written into SIP headers, and is not resolved.
std::string read_host_port(const ConfigValue& value,
                           std::optional<std::string_view> default_value) {
  std::string text = value.read_string(default_value);
  if (!sip::parse_host_port(text) || text.find(' ') != std::string::npos) {
    value.reject("HOST or HOST:PORT");
  }
  return text;
}

void read_sip_table(const ConfigValue& table, GatewayConfig& config) {
  config.sip_listen_address = table["listen_address"].read_address();
  check_port_range(table["listen_address"], config.sip_listen_address.port, 1);
  std::optional<std::string> default_address;
  if (!config.sip_listen_address.ip.is_wildcard()) {
    default_address = to_string(config.sip_listen_address);
  }
  config.sip.advertised_address = read_host_port(table["advertised_address"], default_address);
  config.sip.identity_domain = read_host_port(table["identity_domain"], config.sip.identity_domain);
  config.sip.reports_address_in_all_requests = table["report_address_in_all_requests"].read_boolean(
      config.sip.reports_address_in_all_requests);
  for (const ConfigValue& option : table["proxy_require_options"].read_array()) {
    if (!sip::is_token(config.sip.proxy_require_options.emplace_back(option.read_string()))) {
      option.reject("one SIP option tag");
    }
  }
  for (const ConfigValue& name : table["unverified_headers"].read_array()) {
    if (!sip::is_token(config.sip.unverified_headers.emplace_back(name.read_string()))) {
      name.reject("one header name");
    }
  }
}

// One name that does not resolve is no outage, so it does not keep a gateway from starting.
CoreResolver read_core_addresses(const ConfigValue& value, const IpAddress& local_ip,
                                 const CoreResolver& previous_resolver) {
  std::vector<std::string> names;
  for (const ConfigValue& entry :
       value.is_array() ? value.read_array(1, kMaxCoreNameCount) : std::vector{value}) {
    const std::string& name = names.emplace_back(entry.read_string());
    const auto host_port = sip::parse_host_port(name);
    if (!host_port || host_port->host == name) {
      entry.reject(R"("HOST:PORT" or "[IPV6]:PORT")");
    } else if (parse_ip_address(host_port->host)) {
      for (const Error& error : CoreResolver({name}, local_ip).resolve_names()) {
        entry.reject(fmt::format("a valid address: {}", error.message));
      }
    }
  }
  CoreResolver resolver(names, local_ip);
  resolver.copy_addresses(previous_resolver);
  const std::vector<Error> errors = resolver.resolve_names();
  if (errors.size() == names.size() && resolver.list_members().empty()) {
    value.reject(fmt::format("a valid address: {}", errors.front().message));
  }
  return resolver;
}

void read_core_table(const ConfigValue& table, GatewayConfig& config) {
  config.core_resolver =
      read_core_addresses(table["address"], config.sip_listen_address.ip, config.core_resolver);
  config.core_connection_count =
      table["connections"].read_integer<std::size_t>(1, 256, config.core_connection_count);
  config.sip.max_core_message_size = table["max_message_size"].read_integer<std::size_t>(
      1300, kMaxMessageSize, config.sip.max_core_message_size);
  const auto transport = table["transport"].read_enum<sip::NamedTransport>(
      {{"tcp", Transport::kTcp}, {"udp", Transport::kUdp}, {"tls", {Transport::kTcp, true}}},
      config.sip.core_transport);
  config.sip.core_transport = transport.base;
  config.sip.core_uses_tls = transport.uses_tls;
  config.additional_core_ips = sip_transport::read_ip_addresses(table["additional_ips"]);
}

net::TlsFiles read_core_tls_table(const ConfigValue& table, GatewayConfig& config) {
  net::TlsFiles files = config.node.tls;
  if (!config.sip.core_uses_tls) {
    for (const char* key : {"authority", "name", "certificate", "key"}) {
      if (table[key].is_present()) table[key].reject(R"(no value unless core.transport is "tls")");
    }
    return files;
  }
  if (table["certificate"].is_present() || table["key"].is_present()) {
    files.certificate = table["certificate"].read_path();
    files.key = table["key"].read_secret_path();
  }
  config.core_name = table["name"].read_string("");
  files.authority = table["authority"].read_path();
  return files;
}

HepConfig read_hep_table(const ConfigValue& table) {
  HepConfig hep{.collector = read_concrete_address(table["collector"])};
  // An empty array would otherwise select every phone.
  const ConfigValue identities = table["identities"];
  for (const ConfigValue& identity : identities.read_array(identities.is_present() ? 1 : 0)) {
    hep.identities.push_back(identity.read_string());
  }
  hep.capture_id = table["capture_id"].read_integer<std::uint32_t>(0, UINT32_MAX, hep.capture_id);
  hep.max_messages_per_s =
      table["max_messages_per_s"].read_integer<std::int64_t>(1, 1'000'000, hep.max_messages_per_s);
  return hep;
}

}  // namespace

Result<GatewayConfig> load_gateway_config(const std::string& path) {
  return reload_gateway_config(path, CoreResolver());
}

Result<GatewayConfig> reload_gateway_config(const std::string& path,
                                            const CoreResolver& previous_resolver) {
  GatewayConfig config{.path = path};
  config.core_resolver = previous_resolver;
  net::TlsFiles core_tls_files;
  Result<> result = service::read_config_file(path, [&](const ConfigValue& root) {
    config.node = service::read_node_config(root, net::NodeRole::kGateway);
    const auto port_count =
        root["trunk"]["reserved_ports"].read_integer<std::size_t>(1, kMaxWorkerCount, 1);
    config.worker_count = root["workers"].read_integer<std::size_t>(
        1, kMaxWorkerCount,
        std::min(port_count, service::compute_default_worker_count(config.node.cpu_share)));
    config.drain_timeout = root["drain_timeout_s"].read_duration(0s, 1h, config.drain_timeout);
    config.batch_interval =
        root["batch_interval_ms"].read_duration(0ms, 10ms, config.batch_interval);
    read_trunk_table(root["trunk"], config);
    if (const ConfigValue value = root["cell_link"]["listen_address"]; value.is_present()) {
      config.cell_link_listen_address = value.read_address();
      check_port_range(value, config.cell_link_listen_address->port, 1);
    }
    read_sip_table(root["sip"], config);
    read_core_table(root["core"], config);
    core_tls_files = read_core_tls_table(root["core"]["tls"], config);
    if (root["hep"].is_present()) config.hep = read_hep_table(root["hep"]);
  });
  if (result) result = service::check_node_credentials(config.node);
  if (result && config.sip.core_uses_tls)
    result = service::check_secret_file_mode(core_tls_files.key);
  if (!result) return result.error();
  if (!config.sip.core_uses_tls) return config;
  const auto context = net::TlsContext::load(core_tls_files);
  if (!context) return context.error();
  config.core_tls_context = *context;
  return config;
}

}  // namespace sigedge::gateway
