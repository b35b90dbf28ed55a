#include "load/scenario/scenario.h"

#include <absl/algorithm/container.h>

#include "load/scenario/scenario_cells.h"
#include "load/scenario/scenario_events.h"
#include "net/file.h"

namespace sigedge::load {
namespace {

using service::ConfigValue;

constexpr std::size_t kMaxPhoneCount = 1'000'000'000;
constexpr std::size_t kMaxNodeCount = 10'000;
constexpr std::size_t kMaxThreadCount = 256;
constexpr double kMaxRatePerS = 1e9;

void read_thread_count(const ConfigValue& value, std::size_t& count) {
  count = value.read_integer<std::size_t>(1, kMaxThreadCount, count);
}

void read_cluster_settings(const ConfigValue& table, Scenario& scenario) {
  checker::Topology& topology = scenario.topology;
  auto& counts = topology.node_counts;
  topology.zone_count = table["zones"].read_integer<std::size_t>(1, 9, topology.zone_count);
  topology.has_gateways_in_zones = table["gateways_in_zones"].read_boolean(false);
  const int max_route_count = table["standby_keepalive"].read_boolean(true) ? kRouteCount : 1;
  topology.route_count =
      table["routes_per_phone"].read_integer<int>(1, max_route_count, max_route_count);
  counts[Role::kProxy] = table["proxies"].read_integer<std::size_t>(1, kMaxNodeCount);
  counts[Role::kStore] = table["stores"].read_integer<std::size_t>(3, kMaxNodeCount, 3);
  counts[Role::kGateway] = table["gateways"].read_integer<std::size_t>(1, kMaxNodeCount, 1);
  counts[Role::kListener] = scenario.listener_phones
                                ? table["listeners"].read_integer<std::size_t>(1, kMaxNodeCount)
                                : table["listeners"].read_integer<std::size_t>(0, kMaxNodeCount, 0);
  counts[Role::kControl] = topology.zone_count;

  ClusterSettings& cluster = scenario.cluster;
  cluster.initial_node_counts = counts;
  read_thread_count(table["proxy_workers"], cluster.proxy_worker_count);
  read_thread_count(table["store_workers"], cluster.store_worker_count);
  read_thread_count(table["gateway_workers"], cluster.gateway_worker_count);
  read_thread_count(table["listener_workers"], cluster.listener_worker_count);
  read_thread_count(table["handshake_threads"], cluster.handshake_thread_count);
  cluster.flow_lifetime = read_optional_duration(table["flow_lifetime_s"]);
  cluster.has_segmentation_offload = table["segmentation_offload"].read_boolean(false);
  cluster.has_link_offload = table["link_offload"].read_boolean(true);
  for (const ConfigValue& value : table["overrides"].read_array()) {
    const std::string& text = cluster.overrides.emplace_back(value.read_string());
    // The generator groups datagrams by proxy worker, so it must know their number.
    if (text.find(".workers") != std::string::npos) {
      value.reject(
          "another key; use proxy_workers, gateway_workers, listener_workers or store_workers");
    }
  }
}

void read_phone_settings(const ConfigValue& table, Scenario& scenario) {
  Duration& keepalive_interval = scenario.topology.keepalive_interval;
  keepalive_interval = table["keepalive_interval_s"].read_duration(100ms, 1h, keepalive_interval);

  PhoneSettings& phones = scenario.phones;
  phones.count = table["count"].read_integer<std::size_t>(1, kMaxPhoneCount);
  phones.churn_per_s = table["churn_per_s"].read_number(0, kMaxRatePerS, 0);
  phones.silent_exit_fraction =
      table["silent_exit_fraction"].read_number(0, 1, phones.silent_exit_fraction);
  phones.rebind_per_s = table["rebind_per_s"].read_number(0, kMaxRatePerS, 0);
  phones.nat_type = table["nat"].read_enum<NatType>({{"none", NatType::kNone},
                                                     {"port_restricted", NatType::kPortRestricted},
                                                     {"symmetric", NatType::kSymmetric}},
                                                    phones.nat_type);
  phones.nat_timeout = read_range(table["nat_timeout_s"], {100ms, 24h}, phones.nat_timeout);
  phones.rtt = read_range(table["rtt_ms"], {0s, 3s}, phones.rtt);
  phones.loss_probability = table["loss_percent"].read_number(0, 100, 0) / 100;
  phones.loss_burst_duration = table["loss_burst_ms"].read_duration(0s, 60s, 0s);
  phones.duplicate_probability = table["duplicate_percent"].read_number(0, 100, 0) / 100;
  phones.reorder_probability = table["reorder_percent"].read_number(0, 100, 0) / 100;
}

void read_traffic_settings(const ConfigValue& table, Scenario& scenario) {
  TrafficSettings& traffic = scenario.traffic;
  traffic.zipf_exponent = table["zipf_exponent"].read_number(0, 10, traffic.zipf_exponent);
  traffic.max_per_phone_per_s =
      table["max_per_phone_per_s"].read_number(0.001, kMaxRatePerS, traffic.max_per_phone_per_s);
  traffic.remote_probability =
      table["remote_percent"].read_number(0, 100, 100 * traffic.remote_probability) / 100;
  traffic.core_limits_requests =
      table["core_limits_requests"].read_boolean(traffic.core_limits_requests);
  const double max_rate =
      std::min(kMaxRatePerS, traffic.max_per_phone_per_s * scenario.phones.count);
  for (const Direction direction : checker::kDirections) {
    double& rate = traffic.rates_per_s[direction];
    rate = table[fmt::format("{}_per_s", checker::get_direction_name(direction))].read_number(
        0, max_rate, std::min(rate, max_rate));
  }

  if (!table["sizes"].is_present()) return;
  traffic.sizes.clear();
  traffic.size_weights.clear();
  for (const ConfigValue& entry : table["sizes"].read_array(1)) {
    const std::vector<ConfigValue> pair = entry.read_array(2, 2);
    traffic.sizes.push_back(pair[0].read_integer<std::size_t>(1, kMaxApplicationMessageSize));
    traffic.size_weights.push_back(pair[1].read_number(0, 1e9));
  }
  if (absl::c_accumulate(traffic.size_weights, 0.0) == 0) {
    table["sizes"].reject("at least one positive weight");
  }
}

void read_generator_settings(const ConfigValue& table, GeneratorSettings& generator) {
  read_thread_count(table["phone_threads"], generator.phone_thread_count);
  read_thread_count(table["handshake_threads"], generator.handshake_thread_count);
  read_thread_count(table["core_threads"], generator.core_thread_count);
  generator.connect_concurrency =
      table["connect_concurrency"].read_integer<std::size_t>(1, 8192, 0);
  generator.batch_interval = table["batch_interval_ms"].read_duration(0ms, 10ms, 0ms);
  generator.phone_socket_count = table["phone_sockets"].read_integer<std::size_t>(
      1, kMaxPhoneSocketCount, generator.phone_socket_count);
  generator.prefault_byte_count =
      1'000'000 * table["prefault_mb"].read_integer<std::size_t>(0, 1'000'000, 0);
}

std::vector<checker::WindowExpectations> read_windows(const ConfigValue& value,
                                                      Duration run_duration) {
  std::vector<checker::WindowExpectations> windows;
  if (!value.is_present()) return windows;
  for (const ConfigValue& table : value.is_array() ? value.read_array() : std::vector{value}) {
    const Duration start = table["from_s"].read_duration(0s, run_duration - 1s);
    windows.push_back({
        .start = start,
        .end = table["to_s"].read_duration(start + 1s, run_duration, run_duration),
        .max_undelivered = read_optional_count(table["max_undelivered"]),
        .max_added_delay_p99 = read_optional_duration(table["max_added_delay_p99_ms"]),
        .max_takeover_p999 = read_optional_duration(table["max_takeover_p999_ms"]),
        .max_refusal_delay_p99 = read_optional_duration(table["max_refusal_delay_p99_ms"]),
        .min_delivered_per_s = read_optional_number(table["min_delivered_per_s"]),
        .min_direction_percent = read_optional_number(table["min_direction_percent"]),
        .max_fallback_streams = read_optional_count(table["max_fallback_streams"]),
        .min_handshakes_per_s = read_optional_number(table["min_handshakes_per_s"]),
        .max_datagram_increase_percent =
            read_optional_number(table["max_datagram_increase_percent"]),
    });
  }
  return windows;
}

checker::Expectations read_expectations(const ConfigValue& table, Duration run_duration) {
  return {
      .max_takeover = read_optional_duration(table["max_takeover_ms"]),
      .max_takeover_p999 = read_optional_duration(table["max_takeover_p999_ms"]),
      .max_takeover_p999_ratio = read_optional_number(table["max_takeover_p999_ratio"]),
      .max_p99 = read_optional_duration(table["max_p99_ms"]),
      .max_added_delay = read_optional_duration(table["max_added_delay_ms"]),
      .max_added_delay_p999 = read_optional_duration(table["max_added_delay_p999_ms"]),
      .max_repair = read_optional_duration(table["max_repair_ms"]),
      .max_duplicated = read_optional_count(table["max_duplicated"]),
      .max_spurious_percent = read_optional_number(table["max_spurious_percent"]),
      .max_rehandshakes = read_optional_count(table["max_rehandshakes"]).value_or(0),
      .max_undelivered = read_optional_count(table["max_undelivered"]),
      .max_disconnected_phones = read_optional_count(table["max_disconnected_phones"]),
      .min_takeover_samples = read_optional_count(table["min_takeover_samples"]).value_or(0),
      .min_handshakes_refused = read_optional_count(table["min_handshakes_refused"]).value_or(0),
      .min_resumptions = read_optional_count(table["min_resumptions"]).value_or(0),
      .max_resumption_delay = read_optional_duration(table["max_resumption_delay_ms"]),
      .min_goodput_percent = read_optional_number(table["min_goodput_percent"]),
      .max_rss_growth_percent = read_optional_number(table["max_rss_growth_percent"]),
      .max_packet_rate_ratio = read_optional_number(table["max_packet_rate_ratio"]),
      .min_all_routes_percent = read_optional_number(table["min_all_routes_percent"]),
      .windows = read_windows(table["window"], run_duration),
  };
}

}  // namespace

bool Scenario::has_action(Action action) const {
  return absl::c_any_of(events, [&](const Event& event) { return event.action == action; });
}

std::size_t Scenario::count_flooding_listener_phones() const {
  std::size_t count = 0;
  for (const Event& event : events) {
    if (event.action == Action::kMessageFlood && event.targets_listeners()) {
      count = std::max(count, event.count);
    }
  }
  return count;
}

Result<Scenario> load_scenario(const std::string& path, bool uses_default_keepalive) {
  const Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  return parse_scenario(*text, path, uses_default_keepalive);
}

Result<Scenario> parse_scenario(std::string_view text, const std::string& path,
                                bool uses_default_keepalive) {
  Scenario scenario{.name = std::filesystem::path(path).stem()};
  const Result<> result = service::read_config_text(text, path, [&](const ConfigValue& root) {
    const ConfigValue run = root["run"];
    scenario.seed = read_optional_count(run["seed"]).value_or(scenario.seed);
    scenario.duration = run["duration_s"].read_duration(100ms, 7 * 24h);
    scenario.max_generator_lag =
        run["max_generator_lag_ms"].read_duration(1ms, 1s, scenario.max_generator_lag);
    scenario.assumed_capacity_per_s = run["assumed_capacity_per_s"].read_number(1, kMaxRatePerS, 0);
    scenario.records_all_messages = run["record_messages"].read_boolean(false);
    scenario.listener_phones = read_listener_phone_settings(root);
    read_cluster_settings(root["cluster"], scenario);
    read_cell_settings(root, scenario);
    read_phone_settings(root["phones"], scenario);
    read_traffic_settings(root["traffic"], scenario);
    scenario.calls = read_call_settings(root, scenario.topology.region_count);
    if (scenario.calls) scenario.traffic.rates_per_s = {};
    read_generator_settings(root["generator"], scenario.generator);
    read_events(root, scenario);
    scenario.expectations = read_expectations(root["expect"], scenario.duration);
    scenario.expectations.cells =
        read_cell_expectations(root["expect"]["cells"], scenario.topology);
    const auto max_undelivered =
        read_optional_count(root["expect"]["default_keepalive"]["max_undelivered"]);
    if (!uses_default_keepalive) return;
    scenario.topology.keepalive_interval = checker::Topology().keepalive_interval;
    scenario.phones.nat_timeout = PhoneSettings().nat_timeout;
    if (max_undelivered) scenario.expectations.max_undelivered = max_undelivered;
  });
  if (!result) return result.error();
  return scenario;
}

checker::RunDescription describe_scenario(const Scenario& scenario) {
  checker::RunDescription description{.name = scenario.name,
                                      .expectations = scenario.expectations,
                                      .max_generator_lag = scenario.max_generator_lag,
                                      .cell_shares = compute_cell_shares(scenario)};
  for (const Event& event : scenario.events) {
    description.events.push_back(
        {describe_event(event),
         {event.time, event.time + event.duration},
         (event.action == Action::kHandshakeFlood || event.action == Action::kReconnect) &&
             !event.targets_listeners(),
         event.is_node_action() && event.action != Action::kSetWeight});
    description.may_repeat_writes |=
        event.action == Action::kPause || event.action == Action::kIsolate ||
        event.action == Action::kLimitPacketRate ||
        (event.action != Action::kSetWeight &&
         absl::c_any_of(event.nodes, [](const NodeId& node) { return node.role == Role::kStore; }));
  }
  return description;
}

}  // namespace sigedge::load
