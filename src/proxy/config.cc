#include "proxy/config.h"

#include "control/control_client.h"
#include "net/own_certificate.h"
#include "protocol/limits.h"
#include "service/config_reader.h"
#include "service/cpu_count.h"

namespace sigedge::proxy {
namespace {

using service::ConfigValue;

// Shards are one byte, so more workers would have visibly unequal loads.
constexpr std::size_t kMaxWorkerCount = 64;

std::vector<SocketAddress> read_advertised_addresses(const ConfigValue& value,
                                                     const SocketAddress& listen_address) {
  if (!value.is_present() && !listen_address.ip.is_wildcard()) return {listen_address};
  std::vector<SocketAddress> addresses = value.read_addresses();
  std::array<int, 2> counts_by_version{};
  for (const SocketAddress& address : addresses) {
    if (address.ip.is_wildcard() || address.port == 0 ||
        ++counts_by_version[address.ip.is_ipv4() ? 0 : 1] > 1) {
      value.reject("at most one IPv4 and one IPv6 address, each reachable by phones");
    }
  }
  return addresses;
}

void read_flow_table(const ConfigValue& table, ProxyConfig& config) {
  IssuerOptions& issuer = config.handshake.issuer;
  KeepalivePolicy& keepalive = issuer.keepalive;
  issuer.flow_lifetime =
      table["lifetime_s"].read_duration(1s, kMaxFlowLifetime, issuer.flow_lifetime);
  keepalive.interval = table["keepalive_interval_s"].read_duration(100ms, 1h, keepalive.interval);

  WorkerOptions& worker = config.worker;
  const bool has_standby = table["standby_keepalive"].read_boolean(true);
  const std::size_t max_route_count = has_standby ? kRouteCount : 1;
  worker.route_count =
      table["routes_per_phone"].read_integer<std::size_t>(1, max_route_count, max_route_count);
  keepalive.has_standby = worker.route_count > 1;
  worker.keepalive = keepalive;
  worker.min_keepalive_interval = table["min_keepalive_interval_s"].read_duration(
      10ms, keepalive.interval, WorkerOptions{.keepalive = keepalive}.min_keepalive_interval);
  const ConfigValue idle_timeout = table["idle_timeout_s"];
  worker.idle_timeout = idle_timeout.read_duration(
      1s, kMaxFlowLifetime, timing::compute_idle_timeout(keepalive.interval));
  if (worker.idle_timeout <= keepalive.interval) {
    idle_timeout.reject(
        fmt::format("more than keepalive_interval_s ({})", keepalive.interval / 1.0s));
  }

  worker.renewals_per_s =
      table["renewals_per_s"].read_integer<std::int64_t>(1, 1'000'000, worker.renewals_per_s);

  const RateLimit limit =
      read_rate_limit(table, "datagram", worker.flow_datagram_limit, kMaxFragmentCount);
  worker.flow_datagram_limit = limit;
  worker.identity_datagram_limit = read_rate_limit(
      table, "identity_datagram", {2 * limit.rate_per_s, 2 * limit.burst}, kMaxFragmentCount);
}

void read_worker_table(const ConfigValue& table, ProxyConfig& config) {
  const auto read_limit = [&](std::string_view key, std::size_t& limit) {
    limit = table[key].read_integer<std::size_t>(1, 1'000'000'000, limit);
  };
  config.worker.max_flow_count =
      table["max_flows"].read_integer<std::size_t>(1, 100'000'000, config.worker.max_flow_count);
  read_limit("max_flows_per_identity", config.worker.max_flows_per_identity);
  read_limit("max_replay_floors", config.worker.max_replay_floor_count);
  read_limit("max_tcp_streams", config.max_stream_count);
  config.batch_interval =
      table["batch_interval_ms"].read_duration(0ms, 10ms, config.batch_interval);
  config.socket_buffer_size =
      table["socket_buffer_bytes"].read_integer(1 << 16, 1 << 29, config.socket_buffer_size);
  config.has_segmentation_offload =
      table["segmentation_offload"].read_boolean(config.has_segmentation_offload);
}

}  // namespace

Result<ProxyConfig> load_proxy_config(const std::string& path) {
  ProxyConfig config;
  std::optional<TokenOptions> token_options;
  Result<> result = service::read_config_file(path, [&](const ConfigValue& root) {
    config.node = service::read_node_config(root, net::NodeRole::kProxy);
    config.listen_address = root["listen_address"].read_address();
    if (config.listen_address.port == 0) root["listen_address"].reject("a port from 1 to 65535");
    if (const ConfigValue value = root["tls_listen_address"]; value.is_present()) {
      const std::uint16_t port = config.tls_listen_address.emplace(value.read_address()).port;
      if (port == 0 || port == config.listen_address.port)
        value.reject("a port from 1 to 65535 other than that of listen_address");
    }
    config.advertised_addresses =
        read_advertised_addresses(root["advertised_addresses"], config.listen_address);
    config.phone_tls = config.node.tls;
    config.phone_tls.authority = root["tls"]["phone_authority"].read_path();
    config.phone_crl_path = root["tls"]["phone_crl"].read_path("");

    config.worker.proxy_name = config.node.name;
    config.worker.zone = config.node.zone;
    config.service_name = root["service_name"].read_string();
    config.worker.service = make_service_id(config.service_name);
    config.worker.worker_count = root["workers"].read_integer<std::size_t>(
        1, kMaxWorkerCount, service::compute_default_worker_count(config.node.cpu_share));

    config.worker.weight =
        root["weight"].read_integer<std::uint16_t>(1, 10'000, config.worker.weight);

    config.handshake = read_handshake_options(root["handshake"]);
    if (!root["handshake"]["threads"].is_present()) {
      config.handshake.thread_count = (config.worker.worker_count + 1) / 2;
    }
    config.handshake.issuer.proxy_id = make_proxy_id(config.node.name);
    config.handshake.issuer.service = config.worker.service;
    token_options = read_token_options(root["token"]);
    read_flow_table(root["flow"], config);
    read_worker_table(root["worker"], config);
  });
  if (result) result = service::check_node_credentials(config.node);
  if (!result) return result.error();
  const auto context = net::TlsContext::load(config.phone_tls);
  result = context ? check_service_name(config, **context) : context.error();
  if (!result) return result.error();
  const auto crl =
      control::load_phone_crl(config.node, config.phone_crl_path, config.phone_tls.authority);
  if (!crl) return crl.error();
  config.phone_crl = *crl;
  if (token_options) {
    const auto keys = TokenKeys::load(token_options->jwks_path);
    if (!keys) return keys.error();
    config.handshake.token_verifier = std::make_shared<TokenVerifier>(*token_options, *keys);
  }
  return config;
}

Result<> check_service_name(const ProxyConfig& config, const net::TlsContext& context) {
  const Result<> checked = net::check_own_server_name(context, config.service_name);
  if (checked) return {};
  return make_error("cannot load {}: {}", config.phone_tls.certificate, checked.error().message);
}

}  // namespace sigedge::proxy
