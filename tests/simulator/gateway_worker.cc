#include "simulator/gateway_worker.h"

#include <utility>

namespace sigedge::simulator {
namespace {

constexpr Duration kMaxCoreDelay = 40ms;

bool is_tcp_acknowledging(CoreCondition condition) {
  return condition != CoreCondition::kDown && condition != CoreCondition::kCutOff;
}

}  // namespace

GatewayWorker::GatewayWorker(World& world, Host& host, GatewayWorkerId id)
    : world_(world),
      host_(host),
      index_(id.worker_index),
      relay_(world.random, *this, id),
      timer_(host,
             [this] {
               relay_.handle_timeout(host_.read_clock());
               update_timer();
             }),
      last_tick_at_(world.scheduler.get_time()),
      running_since_(last_tick_at_) {
  pool_.set_members(host.read_clock(), world.core_network.get_members());
  host.post_periodic_task(gateway::kGatewayTickInterval, [this] { handle_tick(); });
  update_timer();
}

std::size_t GatewayWorker::send_message(const Host& phone, std::size_t size) {
  const std::size_t index = world_.message_checker.record_send(host_, phone, size);
  const auto number = relay_.send_message(host_.read_clock(), get_endpoint_id(phone),
                                          make_message_content(index, size));
  message_indexes_[*number] = index;
  activity_.record_downlink_message();
  update_timer();
  return index;
}

void GatewayWorker::accept_stream(Stream& stream) {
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

bool GatewayWorker::send_trunk_message(TrunkId trunk_id, ByteView message) {
  if (world_.random.generate_bool(world_.parameters.trunk_overflow_percent)) return false;
  trunks_[trunk_id]->send_message(message);
  return true;
}

void GatewayWorker::close_trunk(TrunkId trunk_id) {
  world_.scheduler.write_trace("{} worker {} closes a trunk of {}", host_.name, index_,
                               trunks_[trunk_id]->get_peer_host().name);
  trunks_[trunk_id]->close_stream();
}

void GatewayWorker::deliver_message(const gateway::UplinkMessage& message) {
  const SocketAddress node = pool_.select_node(message.key.peer);
  const Duration now = world_.scheduler.get_time();
  const bool has_just_resumed = now - last_tick_at_ > gateway::kGatewayTickInterval;
  world_.core_network.check_selection(host_, node, has_just_resumed ? now : running_since_);
  activity_.start_uplink_message();
  unsent_messages_.at(node).push_back({message.key, std::string(message.identity),
                                       copy_bytes(message.content),
                                       host_.read_clock() + message.time_to_deadline});
  write_unsent_messages(node);
}

void GatewayWorker::complete_send(std::uint64_t message_number, SendOutcome outcome,
                                  Bytes /*message*/) {
  world_.message_checker.check_completion(message_indexes_.at(message_number), outcome);
}

void GatewayWorker::send_probe(const SocketAddress& node) {
  const CoreCondition condition = world_.core_network.get_condition(host_, node);
  if (!is_tcp_acknowledging(condition)) return;
  post_core_reply([this, node, condition] {
    pool_.record_tcp_acknowledgement(node);
    if (condition == CoreCondition::kHung) return;
    pool_.record_probe_response(node, condition == CoreCondition::kRefusing ? 503 : 200);
  });
}

void GatewayWorker::report_node_state(const SocketAddress& node, gateway::CoreNodeState state) {
  world_.scheduler.write_trace("{} worker {}: core node {} is {}", host_.name, index_,
                               to_string(node),
                               gateway::kCoreNodeStateNames[static_cast<std::size_t>(state)]);
}

void GatewayWorker::withdraw_unsent_messages(const SocketAddress& node) {
  for (const UnsentMessage& message : std::exchange(unsent_messages_.at(node), {})) {
    world_.count_event("message withdrawn from a core node");
    activity_.finish_uplink_message();
    relay_.cancel_delivery(message.key);
  }
}

void GatewayWorker::set_core_reachable(bool is_reachable) {
  if (!is_reachable) world_.message_checker.record_core_loss(host_);
  relay_.set_core_reachable(host_.read_clock(), is_reachable);
}

void GatewayWorker::handle_tick() {
  const Duration now = world_.scheduler.get_time();
  if (now - std::exchange(last_tick_at_, now) > gateway::kGatewayTickInterval) running_since_ = now;
  for (const auto& [node, messages] : unsent_messages_) {
    if (world_.core_network.get_condition(host_, node) == CoreCondition::kDown) {
      pool_.record_connect_failure(node);
    }
    write_unsent_messages(node);
  }
  pool_.handle_tick(host_.read_clock());
  last_busy_time_ = activity_.update_last_busy_time(host_.read_clock(), relay_.get_statistics());
}

void GatewayWorker::write_unsent_messages(const SocketAddress& node) {
  const bool can_write = is_tcp_acknowledging(world_.core_network.get_condition(host_, node));
  std::erase_if(unsent_messages_.at(node), [&](const UnsentMessage& message) {
    if (message.deadline <= host_.read_clock()) {
      activity_.finish_uplink_message();
      return true;
    }
    if (!can_write) return false;
    const std::size_t index =
        world_.message_checker.check_reception(host_, message.identity, message.content);
    post_core_reply([this, node, index, key = message.key] {
      world_.message_checker.record_delivery(index);
      activity_.finish_uplink_message();
      pool_.record_tcp_acknowledgement(node);
      relay_.confirm_delivery(host_.read_clock(), key);
      update_timer();
    });
    return true;
  });
}

void GatewayWorker::post_core_reply(Task task) {
  host_.post_task(world_.random.generate_duration(0s, kMaxCoreDelay), std::move(task));
}

}  // namespace sigedge::simulator
