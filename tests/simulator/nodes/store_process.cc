#include "simulator/nodes/store_process.h"

namespace sigedge::simulator {
namespace {

store::ReplicaOptions make_replica_options(const World& world, const Host& host) {
  store::ReplicaOptions options = world.parameters.replica;
  options.name = host.name;
  options.cell = host.cell_id;
  return options;
}

}  // namespace

StoreProcess::StoreProcess(World& world, Host& host)
    : MemoryTimeOutput(world.store_hardware[host.index].disk, host.name),
      world_(world),
      host_(host),
      hardware_(world.store_hardware[host.index]),
      peer_connections_(
          world, host, [this]() -> auto& { return replica_.get_links(); }, [] {}),
      partner_connections_(
          world, host, [this]() -> auto& { return replica_.get_partner_links(); }, [] {}),
      replica_(host.read_clock(), world.get_true_time() + hardware_.wall_clock_error,
               make_replica_options(world, host), hardware_.disk.state, *this, peer_connections_,
               *this) {
  world.store_checker.record_start(host);
  const CellMap& map = *world.get_cell(host).map;
  if (const Cell* partner = map.find_partner(map.get_local_cell())) {
    store::PartnerCell cell{partner->id};
    for (const CellNode& node : partner->stores)
      cell.seed_stores.push_back({node.name, node.zone, node.addresses.front()});
    replica_.set_partner(host.read_clock(), cell, partner_connections_);
  }
  host.post_task(world.random.generate_duration(0s, 100ms), [this] { update_view(); });
  host.post_periodic_task(store::Replica::kTickInterval, [this] {
    replica_.set_wall_time(host_.read_clock(), world_.get_true_time() + hardware_.wall_clock_error);
    replica_.handle_tick(host_.read_clock());
  });
}

void StoreProcess::accept_stream(Stream& stream) {
  const store::ConnectionId connection_id = accepted_streams_.size();
  const bool is_store = stream.get_peer_host().role == Role::kStore;
  accepted_streams_.push_back(&stream);
  stream.on_close = [] {};
  stream.on_message = [this, connection_id, is_store,
                       &peer = stream.get_peer_host()](ByteView message) {
    using enum store::Requester;
    std::optional<store::Request> request =
        peer.cell_id != host_.cell_id
            ? store::decode_guest_request(message, peer.cell_id)
            : store::decode_permitted_request(message, is_store ? kStore : kClient, peer.name);
    if (!request) throw Violation("protocol", "{} received a malformed request", host_.name);
    replica_.handle_request(host_.read_clock(), connection_id, *std::move(request));
  };
}

void StoreProcess::update_view() {
  replica_.handle_control_map(host_.read_clock(),
                              world_.control_plane.get_partition_map(host_.cell_id));
}

void StoreProcess::start_commit(std::shared_ptr<const store::Commit> commit) {
  storage_.start_commit(commit);
  host_.post_task(
      world_.random.generate_duration(0s, world_.parameters.max_sync_delay), [this, commit] {
        const bool is_durable = world_.scheduler.get_time() >= hardware_.disk_full_until;
        if (is_durable) world_.store_checker.check_commit(host_, *commit);
        storage_.finish_commit(is_durable);
        // Reads see the records before the replica learns of the sync, as with a commit thread.
        host_.post_task(100us, [this, commit, is_durable] {
          if (!commit->is_maintenance()) has_refused_batch_ = !is_durable;
          replica_.handle_commit(host_.read_clock(), is_durable);
        });
      });
}

void StoreProcess::send_reply(store::ConnectionId connection_id, Bytes message) {
  Stream& stream = *accepted_streams_[connection_id];
  if (stream.get_peer_host().role == Role::kProxy)
    world_.store_checker.check_reply(host_, message, has_refused_batch_);
  stream.send_message(message);
}

void StoreProcess::save_time(const store::StoredTime& time) {
  host_.post_task(1ms, [this, time] {
    world_.scheduler.write_trace(
        "{} saves its time: generation={} signature_count={} is_correction={}", host_.name,
        time.generation, time.signatures.size(), time.is_correction);
    MemoryTimeOutput::save_time(time);
  });
}

void StoreProcess::propose_map(const PartitionMap& map) {
  // The proposal can reach etcd after this process has exited.
  world_.scheduler.schedule_task(
      world_.random.generate_duration(1ms, 100ms),
      [&control_plane = world_.control_plane, map, cell_id = host_.cell_id] {
        control_plane.write_partition_map(map, cell_id);
      });
}

}  // namespace sigedge::simulator
