#include "simulator/worker_thread.h"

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

void WorkerThread::set_view(const ClusterView& view) {
  view_ = view;
  store_.set_map(host_.read_clock(), view.partition_map);
  update_store_timer();
  if (worker_) worker_->set_view(view.worker);
}

void WorkerThread::receive_packet(const Packet& packet) {
  if (worker_) worker_->handle_datagram(host_.read_clock(), packet.path, packet.datagram->bytes);
}

void WorkerThread::handle_tick(Epoch process_epoch) {
  if (!store_.get_clock().is_set()) return;
  if (!worker_) {
    worker_.emplace(host_.read_clock(), options_, process_epoch, view_.worker, store_.get_clock(),
                    world_.random, static_cast<WorkerOutput&>(*this));
  }
  if (process_epoch != worker_->get_epoch()) worker_->adopt_epoch(process_epoch);
  worker_->handle_tick(host_.read_clock());

  for (Host& gateway : world_.get_hosts(Role::kGateway)) {
    StreamClient& client = get_trunk(gateway).client;
    if (client.is_open()) continue;
    if (!view_.gateway_indexes.contains(gateway.index)) {
      client.close_stream();
    } else if (!client.is_active()) {
      client.connect_stream();
    }
  }
}

void WorkerThread::start_drain() {
  if (worker_) worker_->start_drain(host_.read_clock());
}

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
    if (is_absent(result)) world_.store_checker.check_absence(flow_id);
    callback(std::move(result));
  };
  store_.read_record(host_.read_clock(), flow_id, std::move(check_result));
  update_store_timer();
}

void WorkerThread::send_datagram(const proxy::PhonePath& path, ByteView datagram) {
  world_.access_network.send_downlink(host_, path, datagram);
}

void WorkerThread::read_record(const FlowId& flow_id) {
  read_checked_record(flow_id, [this, flow_id](const store::ReadResult& result) {
    if (result) return worker_->handle_record(host_.read_clock(), *result);
    using enum proxy::ReadFailure;
    worker_->handle_read_failure(host_.read_clock(), flow_id,
                                 is_absent(result) ? kAbsent : kUnavailable);
  });
}

bool WorkerThread::send_trunk_message(TrunkId trunk_id, ByteView message) {
  world_.datagram_checker.check_trunk_output(host_, message);
  if (world_.random.generate_bool(world_.parameters.trunk_overflow_percent)) return false;
  trunks_by_id_[trunk_id]->client.send_message(message);
  return true;
}

void WorkerThread::close_trunk(TrunkId trunk_id) {
  world_.scheduler.write_trace("{} worker {} closes trunk {}", host_.name, options_.worker_index,
                               trunk_id);
  trunks_by_id_[trunk_id]->client.reconnect_stream();
}

WorkerThread::Trunk& WorkerThread::get_trunk(Host& gateway) {
  if (const auto entry = trunks_.find(gateway.index); entry != trunks_.end()) return entry->second;
  Trunk& trunk = trunks_.emplace(gateway.index, Trunk{{world_, host_, gateway}}).first->second;
  trunk.client.on_open = [this, &trunk, &gateway] {
    trunk.id = trunks_by_id_.size();
    trunks_by_id_.push_back(&trunk);
    world_.scheduler.write_trace("{} worker {} opens trunk {} to {}", host_.name,
                                 options_.worker_index, trunk.id, gateway.name);
    worker_->handle_trunk_open(host_.read_clock(), trunk.id);
  };
  trunk.client.on_message = [this, &trunk](ByteView message) {
    worker_->handle_trunk_message(host_.read_clock(), trunk.id, message);
  };
  trunk.client.on_close = [this, &trunk](bool was_open) {
    if (was_open) worker_->handle_trunk_close(host_.read_clock(), trunk.id);
  };
  return trunk;
}

}  // namespace sigedge::simulator
