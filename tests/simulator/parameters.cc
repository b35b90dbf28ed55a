#include "simulator/parameters.h"

namespace sigedge::simulator {
namespace {

Profile generate_profile(SeededRandom& random) {
  // By Profile. The expensive ones are rare.
  constexpr std::array<std::size_t, kProfileNames.size()> kPercentages = {21, 8, 9, 14, 11, 13,
                                                                          6,  4, 5, 2,  3,  4};
  std::size_t index = 0;
  for (std::size_t value = random.generate_integer(0, 99); value >= kPercentages[index]; ++index) {
    value -= kPercentages[index];
  }
  return static_cast<Profile>(index);
}

// Each fault and limit is off in many seeds, so that one that is on is not masked by the others.
void generate_chaos_parameters(SeededRandom& random, Parameters& parameters) {
  DatagramFaultRates& faults = parameters.datagram_faults;
  faults.loss = random.choose_value({0, 0, 3, 25});
  faults.delay = random.choose_value({0, 0, 3, 15});
  faults.race = random.choose_value({0, 0, 3, 50});
  parameters.trunk_overflow_percent = random.choose_value({0, 0, 0, 10});
  parameters.max_stream_delay = random.choose_value<Duration>({1ms, 5ms, 50ms});
  parameters.max_sync_delay = random.choose_value<Duration>({1ms, 20ms, 300ms});
  parameters.silence_timeout = random.choose_value({3s, 10s});
  parameters.issuer.flow_lifetime = random.choose_value<Duration>({8s, 20s, 6h});
  parameters.replica.expiry_margin = 1s;

  proxy::WorkerOptions& worker = parameters.worker;
  if (random.generate_bool(40)) worker.idle_timeout = parameters.issuer.keepalive.interval + 1s;
  if (random.generate_bool(30)) worker.pause_threshold = 1h;  // It notices no pause.
  if (random.generate_bool(40)) worker.max_replay_floor_count = random.generate_integer(1, 3);
  if (random.generate_bool(20)) worker.max_flow_count = parameters.phone_count + 1;
  if (random.generate_bool(20)) worker.max_pending_datagram_bytes = 1500;
  if (random.generate_bool(30)) worker.max_concurrent_reads = 1;
  if (random.generate_bool(10)) worker.flow_datagram_limit = {.rate_per_s = 20, .burst = 10};
}

// Each zone has a gateway, and one may lack a core node.
void generate_partition_parameters(SeededRandom& random, Parameters& parameters) {
  parameters.phone_count = 6;
  parameters.proxy_count = random.choose_value({3, 3, 5, 9});
  parameters.gateway_count = 3;
  parameters.core_node_count = random.generate_integer(2, 3);
  parameters.fault_phase_duration = std::max<Duration>(parameters.fault_phase_duration, 25s);
  parameters.mean_message_interval = 200ms;
  parameters.long_fault_percent = 50;
  if (parameters.profile == Profile::kCut)
    parameters.route_count = std::max(parameters.route_count, 2);
}

// Few real changes occur, so that the bound of P8 is tight.
void generate_access_parameters(SeededRandom& random, Parameters& parameters) {
  parameters.phone_count = 12;
  parameters.long_fault_percent = 30;
  parameters.fault_phase_duration =
      std::clamp<Duration>(12 * parameters.issuer.keepalive.interval, 30s, 150s);
  parameters.mean_fault_interval = parameters.issuer.keepalive.interval / 8;
  parameters.issuer.flow_lifetime = 6h;
  parameters.datagram_faults.delay = random.choose_value({0, 0, 15});
  parameters.datagram_faults.race = random.choose_value({0, 0, 50});
}

void generate_control_parameters(SeededRandom& random, Parameters& parameters) {
  using enum ClockHistory;
  parameters.clock_history = random.choose_value(
      {kWrongMinority, kWrongMajority, kWrongMajority, kCorrection, kCorrection, kFrozenStore});
  if (parameters.clock_history == kCorrection)
    parameters.first_wall_clock_error = random.choose_value<Duration>({-1h, -45s, 45s, 1h});
  parameters.store_count = random.choose_value<std::size_t>({3, 3, 4, 5});
  parameters.fault_phase_duration = random.generate_bool(25) ? 95s : 31s;
  parameters.mean_fault_interval = random.choose_value<Duration>({1500ms, 4s, 8s});
  parameters.issuer.flow_lifetime = 6h;
}

// Every node has its default settings, except for the keepalive interval in some seeds.
void generate_fleet_parameters(SeededRandom& random, Parameters& parameters) {
  parameters.issuer.keepalive.interval = random.choose_value({10s, 30s, 30s});
  parameters.route_count = random.choose_value({2, 3, 3, 3});
  parameters.issuer.flow_lifetime = 6h;
  parameters.datagram_faults = {};
  if (parameters.profile == Profile::kRepair) {
    parameters.phone_count = random.generate_integer(30, 200);
    parameters.proxy_count = random.choose_value({3, 4, 6, 9});
    parameters.fault_phase_duration = random.generate_duration(20s, 50s);
    parameters.mean_message_interval = 200ms;
    parameters.long_fault_percent = 60;
    return;
  }
  parameters.phone_count = random.generate_integer(300, 600);
  parameters.proxy_count = random.choose_value({3, 3, 4});
  parameters.max_proxy_worker_count = 1;
  parameters.has_transactions = random.generate_bool(50);
  // At peak load, a phone has one message in 8 keepalive intervals. Some seeds have ten.
  const int message_count = random.choose_value({1, 10});
  parameters.mean_message_interval = (parameters.has_transactions ? 16 : 8) *
                                     parameters.issuer.keepalive.interval / parameters.phone_count /
                                     message_count;
}

void generate_cell_parameters(SeededRandom& random, Parameters& parameters) {
  parameters.cell_count = 2;
  parameters.phone_count = random.generate_integer(2, 8);
  parameters.cell_clock_difference = random.choose_value<Duration>({0s, 0s, -3s, 3s});
  if (parameters.profile == Profile::kCells) {
    parameters.cell_clock_difference *= random.choose_value({1, 5, 20});
    parameters.long_fault_percent = 30;
    return;
  }
  parameters.issuer.flow_lifetime = 6h;
  parameters.route_count = 3;
  parameters.proxy_count = random.choose_value({3, 3, 6});
  parameters.fault_phase_duration = 3 * parameters.issuer.keepalive.interval + 20s;
  parameters.long_fault_percent = 80;
}

}  // namespace

Parameters generate_parameters(SeededRandom& random, std::optional<Profile> profile) {
  using enum Profile;
  const Profile random_profile = generate_profile(random);
  // The creation slot in a flow ID wraps around at this time.
  constexpr ClusterTime kSlotWrapTime(13'800 * 65'536 * 2s);
  Parameters parameters{
      .profile = profile.value_or(random_profile),
      .start_time = kSlotWrapTime - random.generate_duration(0s, 40s),
      // A gateway concludes that a phone is unreachable only after 60 s of stable trunks.
      .fault_phase_duration = random.generate_bool(2) ? 90s : random.generate_duration(8s, 25s),
      .mean_fault_interval = random.choose_value<Duration>({500ms, 1500ms, 4s}),
      .mean_message_interval = random.choose_value<Duration>({200ms, 1s, 3s}),
      .phone_count = random.generate_integer(1, 4),
      .proxy_count = random.generate_integer(2, 5),
      .gateway_count = random.choose_value<std::size_t>({1, 1, 2, 2, 3}),
      .gateway_worker_count = random.choose_value<std::size_t>({1, 1, 2, 3}),
      .core_node_count = random.generate_integer(1, 3),
      .store_count = random.choose_value<std::size_t>({3, 3, 3, 4}),
      .max_stream_delay = random.choose_value<Duration>({1ms, 5ms}),
      .max_sync_delay = random.choose_value<Duration>({1ms, 20ms}),
      .max_view_delay = random.choose_value<Duration>({10ms, 300ms, 2s}),
      .repeated_epoch_part =
          random.choose_value({RepeatedEpochPart::kGeneration, RepeatedEpochPart::kRandomBits})};
  parameters.datagram_faults.duplication = random.choose_value({0, 10});
  parameters.datagram_faults.replay = random.choose_value({0, 5, 40});
  parameters.datagram_faults.alteration = random.choose_value({0, 0, 10});
  parameters.issuer.service = parameters.worker.service = make_service_id("simulator");
  parameters.issuer.flow_lifetime = random.choose_value<Duration>({48s, 6h});
  parameters.issuer.keepalive.interval = random.choose_value({2s, 5s, 30s});
  parameters.route_count = random.choose_value({1, 2, 3, 3});
  parameters.small_mtu_percent = random.choose_value({0, 0, 10});
  parameters.replica.move_records_per_s = random.choose_value({2, 100'000});
  if (parameters.has_many_phones()) generate_fleet_parameters(random, parameters);

  const Duration interval = parameters.issuer.keepalive.interval;
  parameters.worker.idle_timeout = timing::compute_idle_timeout(interval);
  parameters.worker.min_keepalive_interval = interval / 2;
  // P2 does not cover a phone whose mapping expires because a radio gap hit its keepalives.
  const bool has_short_nat_timeout = parameters.profile != kRepair && random.generate_bool(70);
  parameters.nat_timeout = has_short_nat_timeout ? interval + 2s : 4 * interval;
  if (parameters.profile == kPartition || parameters.profile == kCut) {
    generate_partition_parameters(random, parameters);
  }
  if (parameters.profile == kControl) generate_control_parameters(random, parameters);
  if (parameters.profile == kAccess) generate_access_parameters(random, parameters);
  if (parameters.profile >= kRegion) generate_cell_parameters(random, parameters);
  if (parameters.profile == kChaos || parameters.profile == kCells ||
      parameters.profile == kStore ||
      (parameters.profile == kPartition && random.generate_bool(30))) {
    generate_chaos_parameters(random, parameters);
  }
  parameters.worker.route_count = parameters.route_count;
  parameters.issuer.keepalive.has_standby = parameters.route_count > 1;
  return parameters;
}

std::string to_string(const Parameters& parameters) {
  const DatagramFaultRates& faults = parameters.datagram_faults;
  const proxy::WorkerOptions& worker = parameters.worker;
  return fmt::format(
      "profile={} clock_history={} store_count={} phone_count={} proxy_count={} gateway_count={} "
      "small_mtu={}% nat_timeout_s={} "
      "keepalive_interval_s={} route_count={} flow_lifetime_s={} idle_timeout_s={} "
      "pause_threshold_s={} max_flow_count={} max_replay_floor_count={} loss={}% delay={}% "
      "race={}% replay={}% trunk_overflow={}%",
      kProfileNames[static_cast<std::size_t>(parameters.profile)],
      static_cast<int>(parameters.clock_history), parameters.store_count, parameters.phone_count,
      parameters.proxy_count, parameters.gateway_count, parameters.small_mtu_percent,
      parameters.nat_timeout / 1s, parameters.issuer.keepalive.interval / 1s,
      parameters.route_count, parameters.issuer.flow_lifetime / 1s, worker.idle_timeout / 1s,
      worker.pause_threshold / 1s, worker.max_flow_count, worker.max_replay_floor_count,
      faults.loss, faults.delay, faults.race, faults.replay, parameters.trunk_overflow_percent);
}

}  // namespace sigedge::simulator
