#include "listener/config.h"

#include "control/control_client.h"
#include "listener/tls_handshake.h"
#include "protocol/listener_endpoint.h"
#include "service/cpu_count.h"

namespace sigedge::listener {
namespace {

using service::ConfigValue;

bool is_connectable(std::string_view address) {
  const std::optional<sip::HostPort> parsed = sip::parse_host_port(address);
  if (!parsed || parsed->port == 0) return false;
  const Result<SocketAddress> literal = parse_socket_address(fmt::format("{}:1", parsed->host));
  return !literal || !literal->ip.is_wildcard();
}

PortConfig read_port(const ConfigValue& table, ClientTransport transport) {
  const PortConfig port{transport, table["listen_address"].read_address(),
                        table["advertised_address"].read_string("")};
  if (port.listen_address.port == 0) table["listen_address"].reject("a port from 1 to 65535");
  if (!port.advertised_address.empty() && !is_connectable(port.advertised_address)) {
    table["advertised_address"].reject("HOST or HOST:PORT, to which a client can connect");
  }
  return port;
}

IpPrefix read_ip_prefix(const ConfigValue& value) {
  const std::string text = value.read_string();
  const std::size_t slash_index = text.find('/');
  const Result<IpAddress> ip = parse_ip_address(text.substr(0, slash_index));
  const std::uint32_t max_length = ip && ip->is_ipv4() ? 32 : 128;
  const std::optional<std::uint32_t> length =
      slash_index == std::string::npos ? max_length
                                       : sip::parse_decimal(text.substr(slash_index + 1));
  if (ip && length && *length > 0 && *length <= max_length) {
    return {*ip, 128 - max_length + *length};
  }
  value.reject("an IP address, or a prefix such as 10.0.0.0/24");
  return {};
}

void read_limits(const ConfigValue& table, ListenerConfig& config) {
  const auto read_count = [&](std::string_view key, auto& count) {
    count = table[key].read_integer<std::decay_t<decltype(count)>>(1, 100'000'000, count);
  };
  read_count("max_connections", config.connection_limits.capacity);
  read_count("max_connections_per_identity", config.connection_limits.max_share);
  read_count("max_unauthenticated_connections", config.admission.unauthenticated_limits.capacity);
  read_count("max_unauthenticated_connections_per_source",
             config.admission.unauthenticated_limits.max_share);
  read_count("identity_input_rate_per_s", config.identity_input_units_per_s);
  RateLimit& limit = config.router.registration_limit;
  read_count("source_registration_rate_per_s", limit.rate_per_s);
  limit.burst = 10 * limit.rate_per_s;
  config.registration_timeout =
      table["registration_timeout_s"].read_duration(1s, 5min, config.registration_timeout);
}

void read_client_certificate(const ConfigValue& table, ListenerConfig& config) {
  config.client_tls = config.node.tls;
  config.client_tls.authority = table["phone_authority"].read_path();
  config.phone_crl_path = table["phone_crl"].read_path("");
  if (table["public_certificate"].is_present() || table["public_key"].is_present()) {
    config.client_tls.certificate = table["public_certificate"].read_path();
    config.client_tls.key = table["public_key"].read_secret_path();
  }
}

}  // namespace

bool IpPrefix::contains(const IpAddress& address) const {
  const std::size_t byte_count = bit_count / 8;
  return std::equal(ip.bytes.begin(), ip.bytes.begin() + byte_count, address.bytes.begin()) &&
         (bit_count % 8 == 0 ||
          (ip.bytes[byte_count] ^ address.bytes[byte_count]) >> (8 - bit_count % 8) == 0);
}

Result<ListenerConfig> load_listener_config(const std::string& path) {
  ListenerConfig config;
  Result<> result = service::read_config_file(path, [&](const ConfigValue& root) {
    config.node = service::read_node_config(root, net::NodeRole::kListener);
    config.worker_count = root["workers"].read_integer<std::uint32_t>(
        1, kMaxListenerWorkerCount, service::compute_default_worker_count(config.node.cpu_share));
    config.admits_password_clients = root["client_authentication"].read_enum<bool>(
        {{"certificate", false}, {"core", true}}, false);
    config.drain_period = root["drain_period_s"].read_duration(0s, 1h, config.drain_period);
    config.batch_interval =
        root["batch_interval_ms"].read_duration(0ms, 10ms, config.batch_interval);
    for (const ConfigValue& prefix : root["proxy_protocol_ips"].read_array()) {
      config.load_balancers.push_back(read_ip_prefix(prefix));
    }
    read_client_certificate(root["tls"], config);
    config.ports.push_back(read_port(root, ClientTransport::kTls));
    if (const ConfigValue websocket = root["websocket"]; websocket.is_present()) {
      config.ports.push_back(read_port(websocket, ClientTransport::kWebSocket));
      if (config.ports.back().listen_address == config.ports.front().listen_address) {
        websocket["listen_address"].reject("another address than that of TLS");
      }
      for (const ConfigValue& origin : websocket["allowed_origins"].read_array()) {
        if (!is_valid_origin(config.allowed_origins.emplace_back(origin.read_string()))) {
          origin.reject("SCHEME://HOST or SCHEME://HOST:PORT, without a path or the default port");
        }
      }
      // An empty list would select the default, which is any origin.
      if (websocket["allowed_origins"].is_present() && config.allowed_origins.empty()) {
        websocket["allowed_origins"].reject("at least one origin");
      }
    }
    read_limits(root["limits"], config);
  });
  if (result) result = service::check_node_credentials(config.node);
  if (!result) return result.error();
  if (const auto context = TlsServerContext::load(config.client_tls); !context) {
    return context.error();
  }
  const auto crl =
      control::load_phone_crl(config.node, config.phone_crl_path, config.client_tls.authority);
  if (!crl) return crl.error();
  config.phone_crl = *crl;
  return config;
}

}  // namespace sigedge::listener
