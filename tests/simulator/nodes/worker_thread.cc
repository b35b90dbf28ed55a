#include "simulator/nodes/worker_thread.h"

namespace sigedge::simulator {
namespace {

bool is_absent(const store::ReadResult& result) {
  return !result && result.error() == store::ReadError::kAbsent;
}

}  // namespace

WorkerThread::WorkerThread(World& world, Host& host, proxy::WorkerOptions options,
                           std::function<Epoch()> replace_epoch)
    : world_(world),
      host_(host),
      options_(std::move(options)),
      replace_epoch_(std::move(replace_epoch)),
      store_connections_(
          world, host, [this]() -> auto& { return store_.get_links(); },
          [this] { update_store_timer(); }),
      store_timer_(host, [this] {
        store_.handle_timeout(host_.read_clock());
        update_store_timer();
      }) {}

void WorkerThread::set_view(const proxy::ClusterView& view) {
  trunk_addresses_ = {view.trunk_addresses.begin(), view.trunk_addresses.end()};
  store_.set_map(host_.read_clock(), view.partition_map);
  update_store_timer();
  lifecycle_.set_view(view.worker);
}

void WorkerThread::receive_packet(const Packet& packet) {
  if (lifecycle_.get_worker() == nullptr) return;
  sockets_.receive_packet(get_worker(), packet);
}

void WorkerThread::handle_tick(Epoch process_epoch) {
  is_sending_unprompted_ = true;
  lifecycle_.handle_tick(host_.read_clock(), process_epoch);
  is_sending_unprompted_ = false;
  if (lifecycle_.get_worker() == nullptr) return;
  get_worker().finish_deferred_loads(host_.read_clock());
  sockets_.handle_tick(get_worker());

  for (const auto& [address, gateway_name] : trunk_addresses_) {
    if (!trunks_.contains(address)) add_trunk(address);
  }
  for (auto& [address, trunk] : trunks_) {
    StreamClient& client = trunk.client;
    if (client.is_open()) continue;
    if (!trunk_addresses_.contains(address)) {
      client.close_stream();
    } else if (!client.is_active()) {
      client.connect_stream();
    }
  }
}

void WorkerThread::start_drain() { lifecycle_.start_drain(host_.read_clock()); }

void WorkerThread::write_record(const SealedRecord& record, store::WriteCallback callback) {
  store_.write_record(host_.read_clock(), record, std::move(callback));
  update_store_timer();
}

void WorkerThread::read_checked_record(const FlowId& flow_id, store::ReadCallback callback) {
  auto check_result = [this, flow_id, callback = std::move(callback)](store::ReadResult result) {
    if (!result) {
      world_.scheduler.write_trace("{} cannot read flow {}: is_absent={}", host_.name,
                                   to_string(flow_id), is_absent(result));
    }
    if (is_absent(result)) world_.store_checker.check_absence(flow_id, host_.cell_id);
    callback(std::move(result));
  };
  store_.read_record(host_.read_clock(), flow_id, std::move(check_result));
  update_store_timer();
}

std::optional<ClusterTime> WorkerThread::read_cluster_time() const {
  if (!store_.get_clock().is_set()) return std::nullopt;
  return store_.get_clock().get_time(host_.read_clock());
}

const proxy::Flow* WorkerThread::find_endpoint_flow(const EndpointId& endpoint) {
  if (lifecycle_.get_worker() == nullptr) return nullptr;
  return get_worker().get_flow_table().find_endpoint_flow(endpoint);
}

proxy::ShedLevel WorkerThread::get_shed_level() {
  if (lifecycle_.get_worker() == nullptr) return proxy::ShedLevel::kNothing;
  return get_worker().get_statistics().shed_level;
}

// As in proxy::WorkerRuntime. Each simulated packet stands for those of a thousand phones.
void WorkerThread::add_load(proxy::LoadSample& sample) {
  constexpr std::uint64_t kScale = 1000;
  if (lifecycle_.get_worker() == nullptr) return;
  const proxy::WorkerStatistics statistics = get_worker().get_statistics();
  const proxy::WorkerStatistics previous = std::exchange(sampled_statistics_, statistics);
  const std::uint64_t route_count =
      statistics.path_validation_count - previous.path_validation_count;
  sample.packet_count += kScale * (statistics.received_datagram_count -
                                   previous.received_datagram_count + route_count);
  sample.opening_packet_count += kScale * 2 * route_count;
  sample.is_worker_overloaded |= statistics.shed_level >= proxy::ShedLevel::kHandshakes;
}

void WorkerThread::set_route_capacity(const RouteCapacity& capacity) {
  if (lifecycle_.get_worker() != nullptr) get_worker().set_capacity(capacity);
}

void WorkerThread::send_datagram(const proxy::PhonePath& path, ByteView datagram) {
  get_capacity().add_packet(world_.scheduler.get_time());
  const std::shared_ptr<Datagram> decrypted = world_.datagram_checker.record_datagram(datagram);
  world_.access_network.send_downlink(host_, path, decrypted);
  is_sending_unprompted_ ? world_.budget_checker.check_unprompted(host_, *decrypted)
                         : world_.budget_checker.record_prompted(host_, *decrypted);
}

void WorkerThread::read_record(const FlowId& flow_id) {
  world_.datagram_checker.record_flow_load(host_, flow_id);
  read_checked_record(flow_id, [this, flow_id](const store::ReadResult& result) {
    if (result) return get_worker().handle_record(host_.read_clock(), *result);
    using enum proxy::ReadFailure;
    get_worker().handle_read_failure(host_.read_clock(), flow_id,
                                     is_absent(result) ? kAbsent : kUnavailable);
  });
}

bool WorkerThread::send_trunk_message(TrunkId trunk_id, ByteView message) {
  world_.datagram_checker.check_trunk_output(host_, message);
  if (world_.inject_trunk_overflow(host_)) return false;
  trunks_by_id_[trunk_id]->client.send_message(message);
  return true;
}

void WorkerThread::close_trunk(TrunkId trunk_id) {
  world_.scheduler.write_trace("{} worker {} closes trunk {}", host_.name, options_.worker_index,
                               trunk_id);
  trunks_by_id_[trunk_id]->client.reconnect_stream();
}

// Where P2 does not apply, hints are lost, or name another phone's endpoint.
proxy::HintSlots WorkerThread::read_hints() {
  proxy::HintSlots& slots = host_.hint_files[options_.worker_index];
  for (std::optional<proxy::AddressHint>& hint : slots) {
    if (!hint || world_.parameters.has_delivery_bound()) continue;
    if (world_.random.generate_bool(20)) {
      hint->endpoint = get_endpoint_id(world_.choose_host(Role::kPhone));
    } else if (world_.random.generate_bool(20)) {
      hint.reset();
    }
  }
  return slots;
}

void WorkerThread::write_hint(proxy::HintIndex index,
                              const std::optional<proxy::AddressHint>& hint) {
  proxy::HintSlots& slots = host_.hint_files[options_.worker_index];
  if (index >= slots.size()) slots.resize(index + 1);
  slots[index] = hint;
}

void WorkerThread::add_trunk(const SocketAddress& address) {
  Host& gateway = world_.get_hosts(Role::kGateway)[get_host_index(address)];
  Trunk& trunk =
      trunks_.emplace(address, Trunk{{world_, host_, gateway, address.port}}).first->second;
  trunk.client.on_open = [this, &trunk, &gateway] {
    trunk.id = trunks_by_id_.size();
    trunks_by_id_.push_back(&trunk);
    world_.scheduler.write_trace("{} worker {} opens trunk {} to {}", host_.name,
                                 options_.worker_index, trunk.id, gateway.name);
    get_worker().handle_trunk_open(host_.read_clock(), trunk.id);
  };
  trunk.client.on_message = [this, &trunk](ByteView message) {
    sockets_.receive_trunk_message(get_worker(), trunk.id, message);
  };
  trunk.client.on_close = [this, &trunk](bool was_open) {
    if (was_open) get_worker().handle_trunk_close(host_.read_clock(), trunk.id);
  };
}

}  // namespace sigedge::simulator
