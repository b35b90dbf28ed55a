#include "simulator/nodes/gateway_process.h"

#include <algorithm>

namespace sigedge::simulator {

GatewayProcess::GatewayProcess(World& world, Host& host) : world_(world), host_(host) {
  gateway::GatewayWorkerOptions options{
      .gateway_name = host.name,
      .id = {.process_id = world.random.generate_u64() * 16 + host.index,
             .worker_count = static_cast<std::uint16_t>(world.parameters.gateway_worker_count)},
      .probe_secret = world.random.generate_u64(),
      .sip = {.advertised_address = std::string(kGatewayDomain),
              .identity_domain = std::string(kGatewayDomain)}};
  options.zone = host.zone;
  // The default is for a thousand times as many phones.
  if (world.parameters.profile == Profile::kCongestion)
    options.retransmission_limit = {.rate_per_s = 1, .burst = 32};
  for (; options.id.worker_index < options.id.worker_count; ++options.id.worker_index) {
    workers_.emplace_back(world, host, options, metrics_);
  }
  world.control_plane.register_gateway(host);
  update_view();
}

void GatewayProcess::update_view() {
  const std::vector<GatewayMember> gateways = world_.control_plane.list_gateways(host_.cell_id);
  for (GatewayThread& worker : workers_) worker.set_gateways(gateways);
}

void GatewayProcess::accept_stream(Stream& stream) {
  workers_.at(stream.get_worker_index()).accept_stream(stream);
}

void GatewayProcess::start_drain() {
  for (GatewayThread& worker : workers_) worker.start_drain();
  host_.post_periodic_task(
      gateway::kGatewayTickInterval,
      [this, drain = gateway::Drain{host_.read_clock()}] { check_drain(drain); });
}

void GatewayProcess::limit_rate(std::size_t batch_size, Duration duration) {
  world_.scheduler.write_trace("{} is slow: batch_size={} duration_ms={}", host_.name, batch_size,
                               duration / 1ms);
  for (GatewayThread& worker : workers_) worker.limit_rate(batch_size, duration);
  host_.record_change();
  host_.post_task(duration, [this] { host_.record_change(); });
}

void GatewayProcess::check_drain(const gateway::Drain& drain) {
  MonotonicTime last_busy_time;
  for (const GatewayThread& worker : workers_) {
    last_busy_time = std::max(last_busy_time, worker.get_last_busy_time());
  }
  if (drain.get_state(host_.read_clock(), last_busy_time) == gateway::DrainState::kBusy) return;
  world_.control_plane.remove_registration(host_);
  host_.kill_process();
}

}  // namespace sigedge::simulator
