#include "store/store_server.h"

#include "net/node_signature.h"
#include "service/log.h"

namespace sigedge::store {
namespace {

constexpr std::size_t kMaxForwardedBytes = std::size_t{32} << 20;
// A worker gets so many before the next gets any, because each busy loop costs a system call.
constexpr std::size_t kConnectionsPerWorker = 8;
// Shared storage can fail briefly, which is the more likely cause if a peer is degraded too.
constexpr int kMaxReadRepeatCount = 60;
constexpr int kMaxReadRepeatCountWithDegradedPeer = 90;

std::string make_generation_text(std::uint64_t number) {
  return fmt::format("sigedge time generation {}", number);
}

ReplicaOptions make_replica_options(const StoreConfig& config, const service::Node& node) {
  ReplicaOptions options = config.replica;
  options.cell = node.get_cell_map()->get_local_cell().id;
  return options;
}

}  // namespace

StoreServer::StoreServer(const StoreConfig& config, service::Node& node,
                         control::ControlClient& control, StoreMetrics& metrics,
                         TimeFiles& time_files, std::unique_ptr<RecordDatabase> database,
                         const StoredState& state)
    : loop_(node.get_loop()),
      tls_context_(node.get_tls_context()),
      has_ipv4_address_(config.listen_address.ip.is_ipv4()),
      control_(control),
      metrics_(metrics),
      time_files_(time_files),
      storage_(config.disk, std::move(database),
               [this](bool is_durable, Duration elapsed) {
                 metrics_.commit_duration.observe_duration(elapsed);
                 post_to_replica([=, this](auto now) { replica_.handle_commit(now, is_durable); });
               }),
      peer_channels_(loop_, node.get_tls_context(), [this] { publish_snapshot(); }),
      partner_channels_(
          loop_, node.get_tls_context(), [] {}, kCopyAlpn),
      replica_(net::read_monotonic_time(), net::read_wall_time(),
               make_replica_options(config, node), state, storage_, peer_channels_, *this),
      guest_pacer_(config.guest_records_per_s),
      tick_timer_(
          loop_,
          [this] {
            writes_.flush_writes();
            const MonotonicTime now = net::read_monotonic_time();
            replica_.set_wall_time(now, net::read_wall_time());
            replica_.handle_tick(now);
            publish_snapshot();
            tick_timer_.start_at(get_next_commit_time(now, replica_.get_snapshot().clock_offset));
          }),
      readers_(config.reader_count),
      writes_(loop_, [this](std::vector<ReceivedRequest> writes) {
        replica_.handle_requests(net::read_monotonic_time(), std::move(writes));
        publish_snapshot();
      }) {
  peer_channels_.set_links(replica_.get_links());
  set_cell_map(*node.get_cell_map());
  publish_snapshot();
  tick_timer_.start_after(Replica::kTickInterval);
  for (std::size_t index = 0; index < config.worker_count; ++index) {
    workers_.emplace_back(node.get_tls_context(), control.get_record_server(),
                          config.batch_interval, storage_, snapshot_, cell_map_, guest_pacer_,
                          readers_, writes_, metrics_,
                          std::bind_front(&StoreServer::forward_requests, this));
  }
  std::vector<net::LoopThread*> threads;
  for (ConnectionWorker& worker : workers_) threads.push_back(&worker.get_thread());
  if (threads.size() > 1) worker_group_.emplace(threads);
}

void StoreServer::add_connection(net::FileDescriptor socket) {
  const auto worker = std::ranges::min_element(workers_, {}, [](const ConnectionWorker& other) {
    return other.get_connection_count() / kConnectionsPerWorker;
  });
  worker->add_connection(
      accepted_connection_count_++ * workers_.size() + (worker - workers_.begin()),
      std::move(socket));
}

void StoreServer::handle_control_map(const std::shared_ptr<const PartitionMap>& map) {
  if (map && replica_.is_conflicting_map(*map)) {
    return service::log_error(
        "etcd's partition map conflicts with this store's; run `sigedge cluster init`",
        {{"etcd_version", map->version}, {"version", get_map()->version}});
  }
  replica_.handle_control_map(net::read_monotonic_time(), map);
  publish_snapshot();
  // etcd is behind the disk after a restore from an old snapshot.
  const std::shared_ptr<const PartitionMap>& own_map = replica_.get_snapshot().map;
  if (own_map && (!map || map->version < own_map->version)) propose_map(*own_map);
}

void StoreServer::set_map(std::shared_ptr<const PartitionMap> map) {
  replica_.set_map(net::read_monotonic_time(), std::move(map));
  publish_snapshot();
}

void StoreServer::set_cell_map(const CellMap& cell_map) {
  cell_map_.set_value(cell_map);
  std::optional<PartnerCell> partner;
  if (const Cell* cell = cell_map.find_partner(cell_map.get_local_cell())) {
    partner = {cell->id};
    partner_channels_.set_peer_cell(cell->id);
    for (const CellNode& store : cell->stores) {
      const bool is_first_usable = store.addresses.front().ip.is_ipv4() == has_ipv4_address_;
      partner->seed_stores.push_back(
          {store.name, store.zone,
           is_first_usable ? store.addresses.front() : store.addresses.back()});
    }
  }
  replica_.set_partner(net::read_monotonic_time(), partner, partner_channels_);
  if (partner) partner_channels_.set_links(replica_.get_partner_links());
}

std::optional<DatabaseError> StoreServer::get_fault() const {
  // An I/O error proves no damage, so the records are given up only if the peers can replace them.
  const int repeat_count = storage_.get_failed_repeat_count();
  const MonotonicTime now = net::read_monotonic_time();
  if ((repeat_count >= kMaxReadRepeatCount && replica_.have_peers_been_intact(now)) ||
      (repeat_count >= kMaxReadRepeatCountWithDegradedPeer && replica_.may_rebuild_first(now))) {
    return DatabaseError{DatabaseError::Kind::kCorrupt, "a read keeps failing with an I/O error"};
  }
  return storage_.get_fault();
}

void StoreServer::update_metrics() {
  const auto publish_total = [this](service::Counter& counter, std::uint64_t total) {
    counter.increment(total - std::exchange(published_totals_[&counter], total));
  };
  const ReplicaCounters& counters = replica_.get_counters();
  publish_total(metrics_.new_writes, counters.new_write_count);
  publish_total(metrics_.repeated_writes, counters.repeated_write_count);
  publish_total(metrics_.failed_writes, counters.failed_write_count);
  publish_total(metrics_.guest_writes, counters.guest_write_count);
  publish_total(metrics_.refused_copies, counters.refused_copy_count);
  publish_total(metrics_.sent_copies, counters.sent_copy_count);
  publish_total(metrics_.copied_records, replica_.get_synchronizer().get_copied_record_count());
  publish_total(metrics_.send_queue_drops, peer_channels_.get_drop_count());

  const MonotonicTime now = net::read_monotonic_time();
  if (const std::optional<ClusterTime> time = replica_.get_cluster_time(now)) {
    metrics_.clock_offset.set_value((*time - net::read_wall_time()) / 1.0s);
  }
  const SyncProgress& progress = replica_.get_synchronizer().get_progress();
  metrics_.complete_partitions.set_value((progress.owned & progress.complete).count());
  metrics_.incomplete_partitions.set_value((progress.owned & ~progress.complete).count());
  metrics_.joining_partitions.set_value(progress.joining.count());
  metrics_.writable.set_value(replica_.get_snapshot().status.is_writable);
  metrics_.time_confirmed.set_value(replica_.get_snapshot().is_time_confirmed);
  metrics_.map_version.set_value(replica_.get_snapshot().get_map_version());
  metrics_.records.set_value(replica_.count_records(now));
  metrics_.guest_records.set_value(replica_.count_guest_records(now));
  metrics_.copy_lag.set_value(replica_.get_copy_lag(now) / 1.0s);
}

void StoreServer::send_reply(ConnectionId connection_id, Bytes message) {
  workers_[connection_id % workers_.size()].post_reply(connection_id, std::move(message));
}

void StoreServer::propose_map(const PartitionMap& map) {
  control_.write_partition_map(map, [](const Result<>& written) {
    if (!written) service::log_debug("partition map not written", {{"error", written.error()}});
  });
}

Bytes StoreServer::sign_generation(std::uint64_t number) const {
  return net::sign_as_node(*tls_context_, to_byte_view(make_generation_text(number)));
}

bool StoreServer::verify_generation(std::uint64_t number, const StoreSignature& signature) const {
  // An empty name would accept any store.
  return !signature.store_name.empty() &&
         net::verify_node_signature(*tls_context_, to_byte_view(make_generation_text(number)),
                                    signature.value, {net::NodeRole::kStore}, signature.store_name);
}

bool StoreServer::is_map_approved(const PartitionMap& map) {
  const Result<> approval = control_.check_offered_map(map);
  if (!approval) service::log_warning("partition map ignored", {{"error", approval.error()}});
  return static_cast<bool>(approval);
}

void StoreServer::forward_requests(std::vector<ReceivedRequest> requests, std::size_t size) {
  if (forwarded_byte_count_ > kMaxForwardedBytes) {
    return metrics_.request_queue_drops.increment(requests.size());
  }
  forwarded_byte_count_ += size;
  post_to_replica([=, this, requests = std::move(requests)](MonotonicTime now) mutable {
    forwarded_byte_count_ -= size;
    replica_.handle_requests(now, std::move(requests));
  });
}

void StoreServer::post_to_replica(std::function<void(MonotonicTime now)> task) {
  loop_.post([this, lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (lifetime.expired()) return;
    task(net::read_monotonic_time());
    publish_snapshot();
  });
}

void StoreServer::publish_snapshot() {
  const ReplicaSnapshot& current = replica_.get_snapshot();
  const std::shared_ptr<const ReplicaSnapshot> published = snapshot_.get_value();
  if (current == *published) return;
  snapshot_.set_value(current);
  if (const std::uint64_t number = current.time_label.get_generation_number();
      number != published->time_label.get_generation_number()) {
    service::log_info("generation of cluster time adopted", {{"generation", number}});
  }
  if (current.map != published->map) {
    service::log_info("partition map adopted", {{"version", current.get_map_version()}});
  }
  if (current.status.is_ready && !published->status.is_ready) {
    service::log_info("store is ready",
                      {{"copied_records", replica_.get_synchronizer().get_copied_record_count()}});
  }
}

}  // namespace sigedge::store
