#include "simulator/nodes/gateway_thread.h"

#include "simulator/nodes/core_process.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kMaxCoreFailoverTime = 3s;
constexpr Duration kLimitedBatchDuration = 50ms;

bool is_application_request(ByteView text) { return to_string_view(text).starts_with("MESSAGE "); }

std::size_t parse_request_index(ByteView text) {
  return get_request_index(sip::parse_message(to_string_view(text)));
}

}  // namespace

GatewayThread::GatewayThread(World& world, Host& host, const gateway::GatewayWorkerOptions& options,
                             service::MetricsRegistry& metrics)
    : world_(world),
      host_(host),
      index_(options.id.worker_index),
      worker_(host.read_clock(), options, world.key_ring, world.random, metrics, *this) {
  std::vector<gateway::CoreMember> members;
  for (const Host& node : world.get_hosts(Role::kCore)) {
    if (node.cell_id == host.cell_id) members.push_back({node.address, to_string(node.address)});
  }
  worker_.set_cell_map(prepare_worker_call(), world.get_cell(host).map);
  worker_.set_core_members(prepare_worker_call(), members);
}

void GatewayThread::accept_stream(Stream& stream) {
  if (stream.get_peer_host().role == Role::kGateway) return cell_links_.accept_stream(stream);
  const TrunkId trunk_id = trunks_.size();
  trunks_.push_back(&stream);
  stream.on_message = [this, trunk_id](ByteView message) {
    submit_trunk_input([this, trunk_id, message = copy_bytes(message)] {
      if (trunks_[trunk_id] != nullptr)
        worker_.handle_trunk_message(prepare_worker_call(), trunk_id, message);
    });
  };
  stream.on_close = [this, trunk_id] {
    submit_trunk_input([this, trunk_id] {
      if (trunks_[trunk_id] != nullptr) worker_.handle_trunk_close(prepare_worker_call(), trunk_id);
    });
  };
  worker_.handle_trunk_open(prepare_worker_call(), trunk_id,
                            make_proxy_id(stream.get_peer_host().name));
}

void GatewayThread::limit_rate(std::size_t batch_size, Duration duration) {
  batch_size_ = batch_size;
  limited_until_ = world_.scheduler.get_time() + duration;
}

bool GatewayThread::send_trunk_message(TrunkId trunk_id, ByteView message) {
  if (world_.inject_trunk_overflow(host_)) return false;
  world_.datagram_checker.check_gateway_output(host_, message);
  trunks_[trunk_id]->send_message(message);
  return true;
}

void GatewayThread::close_trunk(TrunkId trunk_id) {
  world_.scheduler.write_trace("{} worker {} closes a trunk of {}", host_.name, index_,
                               trunks_[trunk_id]->get_peer_host().name);
  std::exchange(trunks_[trunk_id], nullptr)->close_stream();
}

void GatewayThread::maintain_connections(const SocketAddress& node, std::size_t /*count*/) {
  CoreConnection::Callbacks callbacks;
  callbacks.on_message = [this, node](ByteView text) {
    worker_.handle_core_frame(prepare_worker_call(), {node, Transport::kTcp},
                              {sip::FrameType::kMessage, to_string_view(text)});
  };
  callbacks.on_complete = [this](const gateway::CoreMessage& message,
                                 gateway::DeliveryOutcome outcome) {
    using enum gateway::DeliveryOutcome;
    if (message.id == 0) return;
    if (outcome == kUnconfirmed && is_application_request(message.content)) {
      world_.delay_checker.record_reset(parse_request_index(message.content), host_);
    }
    worker_.complete_delivery(prepare_worker_call(), message.id, outcome);
  };
  callbacks.on_connect_failure = [this, node] { worker_.handle_connect_failure(node); };
  Host& node_host = world_.get_hosts(Role::kCore)[get_host_index(node)];
  callbacks.on_write = [this, &node_host](ByteView text) {
    if (!is_application_request(text)) return;
    world_.delay_checker.record_core_node(parse_request_index(text), node_host);
  };
  connections_.try_emplace(node_host.index, world_, host_, index_, node_host, std::move(callbacks));
}

std::uint32_t GatewayThread::count_lost_connections(const SocketAddress& node) const {
  return connections_.at(get_host_index(node)).get_loss_count();
}

void GatewayThread::send_to_core(const sip::Peer& destination, std::size_t /*connection_index*/,
                                 gateway::CoreMessage message) {
  const std::size_t node_index = get_host_index(destination.address);
  if (is_application_request(message.content) &&
      world_.message_checker.record_submission(parse_request_index(message.content))) {
    check_selection(world_.get_hosts(Role::kCore)[node_index]);
  }
  connections_.at(node_index).send_message(std::move(message));
}

void GatewayThread::send_response(const sip::ReturnPath& path, gateway::CoreMessage response) {
  connections_.at(get_host_index(path.source.address)).send_message(std::move(response));
}

void GatewayThread::fail_unsent_messages(const SocketAddress& node) {
  connections_.at(get_host_index(node)).fail_unsent_messages();
}

void GatewayThread::reset_connections(Duration min_stall_duration, const Error& /*reason*/) {
  for (auto& [index, connection] : connections_) connection.reset_connection(min_stall_duration);
}

void GatewayThread::report_node_state(const SocketAddress& node, gateway::CoreNodeState state) {
  world_.scheduler.write_trace("{} worker {}: core:{} is {}", host_.name, index_,
                               get_host_index(node),
                               gateway::kCoreNodeStateNames[static_cast<std::size_t>(state)]);
}

void GatewayThread::report_phone_event(std::string_view /*identity*/,
                                       const EndpointId& /*endpoint*/, std::string_view text) {
  world_.scheduler.write_trace("{} worker {}: {}", host_.name, index_, text);
}

MonotonicTime GatewayThread::prepare_worker_call() {
  if (!std::exchange(is_batch_open_, true)) {
    host_.post_task(is_limited() ? kLimitedBatchDuration : 0s, [this] { finish_batch(); });
  }
  return host_.read_clock();
}

void GatewayThread::finish_batch() {
  is_batch_open_ = false;
  worker_.finish_batch(host_.read_clock());
  timer_.set_deadline(worker_.get_next_deadline());
  for (std::size_t count = 0; !trunk_inputs_.empty() && (count < batch_size_ || !is_limited());
       ++count) {
    trunk_inputs_.front()();
    trunk_inputs_.pop_front();
  }
  if (!trunk_inputs_.empty()) prepare_worker_call();
}

void GatewayThread::submit_trunk_input(Task input) {
  const bool is_busy = !trunk_inputs_.empty() || (is_limited() && is_batch_open_);
  is_busy ? trunk_inputs_.push_back(std::move(input)) : input();
}

void GatewayThread::handle_timeout() {
  worker_.handle_timeout(prepare_worker_call());
  for (auto& [index, connection] : connections_) connection.check_timeouts();
}

void GatewayThread::check_selection(const Host& node) const {
  const auto is_stable = [](const Host& host) {
    return !host.is_paused() && host.get_stable_time() > kMaxCoreFailoverTime;
  };
  const auto is_usable = [this](const Host& candidate) {
    return candidate.is_running() && candidate.is_connected_to(host_) &&
           candidate.get_process<CoreProcess>().is_healthy();
  };
  if (!is_stable(host_) || !is_stable(node) || is_usable(node)) return;
  for (const Host& other : world_.get_hosts(Role::kCore)) {
    if (other.cell_id != host_.cell_id || !is_stable(other) || !is_usable(other)) continue;
    throw Violation("core pool", "{} selected {}, which failed {} ms ago, instead of {}",
                    host_.name, node.name, node.get_stable_time() / 1ms, other.name);
  }
}

}  // namespace sigedge::simulator
