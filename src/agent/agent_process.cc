#include "agent/agent_process.h"

#include <csignal>

#include "agent/agent.h"
#include "net/own_certificate.h"
#include "net/signal_watcher.h"
#include "service/admin_server.h"
#include "service/descriptor_guard.h"

namespace sigedge::agent {
namespace {

client::ConnectionOptions combine_connection_options(
    const AgentConfig& config, std::shared_ptr<const net::TlsContext> tls_context) {
  const InstanceId instance =
      make_instance_id(fmt::format("{} {}", config.device_name, to_string(config.listen_address)));
  return {.proxies = config.proxies,
          .handshake = {.tls_context = std::move(tls_context),
                        .service_name = config.service_name,
                        .instance = instance,
                        .tls_port = config.tls_port},
          .has_tcp_fallback = config.has_tcp_fallback,
          .silence_timeout = config.silence_timeout,
          .token_path = config.token_path};
}

void add_connection_metrics(const client::Connection& connection,
                            service::MetricsRegistry& metrics) {
  const auto publish_total = [&metrics](service::Counter& counter, const std::uint64_t& total) {
    metrics.add_scrape_hook([&counter, &total] { counter.set_total(total); });
  };
  const auto publish_handshakes = [&](const char* result, const std::uint64_t& total) {
    publish_total(metrics.add_counter("sigedge_agent_handshakes_total", "Handshakes, by result.",
                                      {{"result", result}}),
                  total);
  };
  const client::ConnectionCounters& counters = connection.get_counters();
  publish_handshakes("established", counters.established_handshakes);
  publish_handshakes("refused", counters.refused_handshakes);
  publish_handshakes("failed", counters.failed_handshakes);
  for (std::size_t index = 0; index < kDropReasonNames.size(); ++index) {
    publish_total(metrics.add_counter("sigedge_agent_datagrams_dropped_total",
                                      "Received datagrams that the agent discarded.",
                                      {{"reason", std::string(kDropReasonNames[index])}}),
                  counters.dropped_datagrams[index]);
  }
  service::Gauge& route_count =
      metrics.add_gauge("sigedge_agent_answering_routes", "Routes on which a proxy answers.");
  metrics.add_scrape_hook([&route_count, &connection] {
    route_count.set_value(connection.get_status().answering_route_count);
  });
}

Result<> check_readiness(Agent& agent) {
  if (agent.is_saving_first_flow()) return Error{"saving the flow"};
  const client::Connection& connection = agent.get_connection();
  if (connection.get_status().connectivity == client::Connectivity::kConnected) return {};
  const auto& failure = connection.get_last_handshake_failure();
  return failure ? make_error("handshake failed: {}", failure->message) : Error{"no proxy answers"};
}

// Another identity could neither renew the flow nor receive the calls of its registration.
Result<> check_replacement_certificate(const AgentConfig& config, const net::TlsContext& current,
                                       const net::TlsContext& candidate) {
  const std::string identity = candidate.get_certificate_info().identity;
  const std::string expected_identity = current.get_certificate_info().identity;
  if (identity != expected_identity) {
    return make_error(
        "cannot load {}: certificate is for {}, expected {}; restart the agent to change its "
        "identity",
        config.tls.certificate, identity, expected_identity);
  }
  const Result<> valid = net::check_own_validity_period(candidate);
  if (valid) return {};
  return make_error("cannot load {}: {}", config.tls.certificate, valid.error().message);
}

// A flow ends when its certificate is revoked, so a new certificate needs a new flow at once. A
// token's file is read for each handshake, so a reload only starts one.
Result<> reload_credentials(const AgentConfig& config,
                            const std::shared_ptr<net::TlsContext>& tls_context,
                            client::Connection& connection) {
  if (!config.token_path.empty()) {
    Result<> result = check_token_file(config);
    if (result) result = tls_context->reload();
    return result ? connection.set_credentials(tls_context) : result;
  }
  const net::CertificateInfo previous = tls_context->get_certificate_info();
  const Result<> result = tls_context->reload([&](const net::TlsContext& candidate) {
    return check_replacement_certificate(config, *tls_context, candidate);
  });
  if (!result) return result.error();
  const net::CertificateInfo current = tls_context->get_certificate_info();
  if (current.serial == previous.serial && current.not_after == previous.not_after) return {};
  return connection.set_credentials(tls_context);
}

}  // namespace

Result<client::ConnectionOptions> make_connection_options(const AgentConfig& config) {
  const auto tls_context = net::TlsContext::load(config.tls);
  if (!tls_context) return tls_context.error();
  return combine_connection_options(config, *tls_context);
}

Result<> run_agent(const AgentConfig& config) {
  service::set_log_level(config.log_level);
  const auto tls_context = net::TlsContext::load(config.tls);
  if (!tls_context) return tls_context.error();

  net::EventLoop loop;
  const service::DescriptorMonitor descriptor_monitor(loop);
  const net::SignalWatcher interrupt_watcher(loop, SIGINT, [&] { loop.stop(); });
  const net::SignalWatcher termination_watcher(loop, SIGTERM, [&] { loop.stop(); });
  client::Connection* connection = nullptr;  // Set before the loop runs.
  const net::SignalWatcher reload_watcher(loop, SIGHUP, [&] {
    if (const Result<> result = reload_credentials(config, *tls_context, *connection)) {
      service::log_info("credentials reloaded");
    } else {
      service::log_error("reload failed; the previous credentials stay in force",
                         {{"error", result.error()}});
    }
  });

  service::MetricsRegistry metrics;
  const auto agent =
      Agent::create(loop, config, combine_connection_options(config, *tls_context), metrics);
  if (!agent) return agent.error();
  connection = &(*agent)->get_connection();
  add_connection_metrics(*connection, metrics);

  std::optional<service::AdminServer> admin_server;
  if (config.admin_address) {
    auto socket = net::listen_tcp_socket(*config.admin_address);
    if (!socket) return socket.error();
    admin_server.emplace(loop, *std::move(socket), metrics,
                         [&] { return check_readiness(**agent); });
  }
  service::log_info("agent started", {{"listen_address", config.listen_address}});
  loop.run();
  return {};
}

}  // namespace sigedge::agent
