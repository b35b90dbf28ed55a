#include "simulator/gateway_process.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kMaxCoreDelay = 40ms;
constexpr Duration kDrainIdleTime = 2s;  // As in gateway/gateway_process.cc.

}  // namespace

GatewayProcess::GatewayProcess(World& world, Host& host)
    : world_(world), host_(host), relay_(world.random, *this), timer_(host, [this] {
        relay_.handle_timeout(host_.read_clock());
        update_timer();
      }) {
  world.control_plane.register_gateway(host);
  update_timer();
}

std::size_t GatewayProcess::send_message(const Host& phone, std::size_t size) {
  const std::size_t index = world_.message_checker.record_send(host_, phone, size);
  const auto number = relay_.send_message(host_.read_clock(), get_endpoint_id(phone),
                                          make_message_content(index, size));
  message_indexes_[*number] = index;
  update_timer();
  return index;
}

void GatewayProcess::accept_stream(Stream& stream) {
  const TrunkId trunk_id = trunks_.size();
  trunks_.push_back(&stream);
  stream.on_message = [this, trunk_id](ByteView message) {
    relay_.handle_trunk_message(host_.read_clock(), trunk_id, message);
    update_timer();
  };
  stream.on_close = [this, trunk_id] {
    relay_.handle_trunk_close(host_.read_clock(), trunk_id);
    update_timer();
  };
  relay_.handle_trunk_open(host_.read_clock(), trunk_id);
}

void GatewayProcess::start_drain() {
  last_busy_at_ = host_.read_clock();
  relay_.start_drain(host_.read_clock());
  host_.post_periodic_task(50ms, [this] { exit_if_idle(); });
}

bool GatewayProcess::send_trunk_message(TrunkId trunk_id, ByteView message) {
  if (world_.random.generate_bool(world_.parameters.trunk_overflow_percent)) return false;
  trunks_[trunk_id]->send_message(message);
  return true;
}

void GatewayProcess::close_trunk(TrunkId trunk_id) {
  world_.scheduler.write_trace("{} closes a trunk of {}", host_.name,
                               trunks_[trunk_id]->get_peer_host().name);
  trunks_[trunk_id]->close_stream();
}

void GatewayProcess::deliver_message(const gateway::UplinkMessage& message) {
  last_busy_at_ = host_.read_clock();
  const std::size_t index =
      world_.message_checker.check_reception(host_, message.identity, message.content);
  host_.post_task(world_.random.generate_duration(0s, kMaxCoreDelay),
                  [this, index, key = message.key] {
                    world_.message_checker.record_delivery(index);
                    relay_.confirm_delivery(host_.read_clock(), key);
                    update_timer();
                  });
}

void GatewayProcess::complete_send(std::uint64_t message_number, SendOutcome outcome,
                                   Bytes /*message*/) {
  world_.message_checker.check_completion(message_indexes_.at(message_number), outcome);
}

void GatewayProcess::exit_if_idle() {
  const gateway::RelayStatistics statistics = relay_.get_statistics();
  if (statistics.pending_send_count != 0 ||
      statistics.duplicate_fragment_count != duplicate_count_) {
    duplicate_count_ = statistics.duplicate_fragment_count;
    last_busy_at_ = host_.read_clock();
  }
  if (host_.read_clock() - last_busy_at_ < kDrainIdleTime) return;
  world_.control_plane.remove_registration(host_);
  host_.kill_process();
}

}  // namespace sigedge::simulator
