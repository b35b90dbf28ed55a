#include "simulator/nodes/revocation_plane.h"

#include "control/etcd/signed_values.h"
#include "simulator/nodes/proxy_process.h"

namespace sigedge::simulator {
namespace {

constexpr std::array kRecordRoles = {Role::kStore, Role::kProxy, Role::kGateway};
constexpr int kMessagesPerExchange = 4;

control::RecordPeer make_record_peer(const Host& host) {
  using enum net::NodeRole;
  return {host.name, host.role == Role::kStore   ? kStore
                     : host.role == Role::kProxy ? kProxy
                                                 : kGateway};
}

// No simulated phone has these identities.
std::string choose_identity(SeededRandom& random) {
  return fmt::format("sip:stolen-{}@simulator", random.generate_integer(0, 2));
}

}  // namespace

RevocationPlane::RevocationPlane(World& world) : world_(world) {}

void RevocationPlane::start_node(Host& host) {
  if (world_.parameters.profile != Profile::kControl ||
      std::ranges::count(kRecordRoles, host.role) == 0)
    return;
  Node& node = nodes_[&host];
  node.replica.emplace(host.name, derive_public_key(signing_key_));
  node.published_state.reset();
  node.has_read_etcd = node.has_etcd_timed_out = false;
  const Disk& disk = node.disks.back();
  for (const auto& [name, value] : disk.records)
    SIGEDGE_CHECK(node.replica->get_records().merge_value(name, value));
  if (disk.is_intact) node.replica->set_intact();
  host.add_exit_hook([&node] { node.view = nullptr; });
  host.post_task(
      1s, [&node, was_current = disk.was_current] { node.has_etcd_timed_out = was_current; });
  host.post_task(world_.random.generate_duration(0s, 100ms), [this, &host] { poll_sources(host); });
  host.post_periodic_task(1s, [this, &host] { poll_sources(host); });
}

std::shared_ptr<const Revocations> RevocationPlane::get_view(const Host& proxy) const {
  if (world_.parameters.profile != Profile::kControl) return std::make_shared<Revocations>();
  return nodes_.contains(&proxy) ? nodes_.at(&proxy).view : nullptr;
}

std::vector<StoreNode> RevocationPlane::list_stores() const {
  const std::shared_ptr<const PartitionMap> map = world_.control_plane.get_partition_map();
  return map ? map->nodes : std::vector<StoreNode>();
}

void RevocationPlane::poll_sources(Host& host) {
  Node& node = nodes_.at(&host);
  node.has_read_etcd |= exchange_with_etcd(node.replica->get_records());
  handle_change(host);
  for (Host& store : world_.get_hosts(Role::kStore)) {
    if (&store != &host)
      send_message(host, store, node.replica->make_request(), kMessagesPerExchange - 1);
  }
}

void RevocationPlane::send_message(Host& sender, Host& receiver, const Bytes& message,
                                   int remaining_count) {
  if (!receiver.is_running() || !sender.is_connected_to(receiver)) return;
  const Duration delay = world_.random.generate_duration(0s, world_.parameters.max_stream_delay);
  receiver.post_task(delay, [=, this, &sender, &receiver, sender_id = sender.get_process_id()] {
    control::RecordReplica& replica = *nodes_.at(&receiver).replica;
    const auto response = replica.handle_message(make_record_peer(sender), message);
    if (!response || response->error)
      throw Violation("protocol", "{} rejects the records of {}", receiver.name, sender.name);
    handle_change(receiver);
    const bool is_finished =
        remaining_count % 2 == 0 && response->peer_digest == replica.get_records().get_digest();
    if (remaining_count > 0 && !is_finished && sender.get_process_id() == sender_id)
      send_message(receiver, sender, response->message, remaining_count - 1);
  });
}

void RevocationPlane::handle_change(Host& host) {
  using enum control::RecordReplica::EtcdState;
  Node& node = nodes_.at(&host);
  control::RecordReplica& replica = *node.replica;
  replica.update_current(list_stores(), node.has_read_etcd        ? kRead
                                        : node.has_etcd_timed_out ? kSilent
                                                                  : kAwaited);
  const control::AdminRecords& records = replica.get_records();
  const std::pair state(records.get_digest(), replica.is_current());
  if (std::exchange(node.published_state, state) == state) return;

  world_.scheduler.write_trace("records of {}: digest={:x} is_current={}", host.name, state.first,
                               state.second);
  if (replica.is_current() && host.role == Role::kProxy) {
    node.view = std::make_shared<const Revocations>(records.get_revocations());
    host.get_process().update_view();
  }
  Disk disk{.digest = records.get_digest(),
            .was_current = replica.is_current() || node.disks.back().was_current,
            .is_intact = replica.is_current() || replica.is_intact()};
  for (const auto& [id, record] : records.get_records())
    disk.records.emplace_back(record.name, records.get_value(record));
  host.post_task(world_.parameters.max_sync_delay, [&node, disk] { node.disks.push_back(disk); });
}

bool RevocationPlane::exchange_with_etcd(control::AdminRecords& records) {
  if (world_.scheduler.get_time() < etcd_stopped_until_) return false;
  for (const auto& [name, value] : records.get_values())
    SIGEDGE_CHECK(etcd_records_.merge_value(name, value));
  for (const auto& [name, value] : etcd_records_.get_values())
    SIGEDGE_CHECK(records.merge_value(name, value));
  return true;
}

std::vector<Host*> RevocationPlane::exchange_with_nodes() {
  std::vector<Host*> hosts;
  for (const Role role : kRecordRoles) {
    for (Host* host : world_.list_active_hosts(role)) {
      // The administrator's machine is beside the first core node.
      if (!host->is_connected_to(world_.get_hosts(Role::kCore).front())) continue;
      hosts.push_back(host);
      Bytes message = plan_.make_request();
      for (int count = 0; count < kMessagesPerExchange; count += 2) {
        message = nodes_.at(host)
                      .replica->handle_message({"admin", net::NodeRole::kAdmin}, message)
                      ->message;
        message = plan_.handle_message(make_record_peer(*host), message)->message;
      }
      handle_change(*host);
    }
  }
  return hosts;
}

void RevocationPlane::start_command() {
  if (command_) return;
  SeededRandom& random = world_.random;
  const Command& command = command_.emplace(Command{
      choose_identity(random), random.generate_bool(70), world_.scheduler.get_time() + 15s});
  world_.record_fault(command.is_revocation ? "change: revocation" : "change: restoration");
  ++command_count_;
  confirmed_states_.erase(command.identity);

  control::AdminRecords& records = plan_.get_records();
  const ClusterTime wall_time =
      world_.get_true_time() + random.choose_value<Duration>({0s, 0s, -7h, 7h});
  const RevocationEntry entry{
      .identity = make_identity_digest(command.identity),
      .version = std::max<std::uint64_t>(wall_time.time_since_epoch().count(),
                                         records.get_revocation_version() + 1),
      .revoked_until = command.is_revocation ? ClusterTime::max() : world_.get_true_time()};
  for (std::string& batch : control::make_revocation_batches(records.get_revocations(), {entry}, 0))
    SIGEDGE_CHECK(
        records.merge_value("", control::sign_admin_bytes(signing_key_, std::move(batch))));
  const std::string_view name = control::kRevocationVersionName;
  SIGEDGE_CHECK(records.merge_value(
      name, control::sign_admin_value(
                signing_key_, name,
                control::encode_revocation_record(
                    {.version = entry.version, .bucket_count = records.count_buckets()}))));
  poll_confirmation();
}

void RevocationPlane::poll_confirmation() {
  Command& command = *command_;
  const std::vector<Host*> reachable_hosts = exchange_with_nodes();
  const bool has_etcd = exchange_with_etcd(plan_.get_records());
  command.digests.insert(plan_.get_records().get_digest());
  for (const Host* host : reachable_hosts) {
    if (command.digests.contains(nodes_.at(host).disks.back().digest))
      command.confirmed_hosts.insert(host);
  }
  bool has_every_running_node = true;
  std::set<std::string> stopped_zones;
  for (const auto& [host, node] : nodes_) {
    if (command.confirmed_hosts.contains(host)) continue;
    has_every_running_node &= !host->is_running();
    if (host->role == Role::kStore) stopped_zones.insert(host->zone);
  }
  if (has_every_running_node && stopped_zones.size() <= (has_etcd ? 1 : 0)) {
    world_.record_fault("confirmed command");
    confirmed_states_[command.identity] = command.is_revocation;
  } else if (world_.scheduler.get_time() < command.deadline) {
    return world_.scheduler.schedule_task(100ms, [this] { poll_confirmation(); });
  }
  command_.reset();
}

void RevocationPlane::restore_backup(const Host& host, bool is_snapshot) {
  std::vector<Disk>& disks = nodes_.at(&host).disks;
  Disk backup = world_.random.choose_element(disks);
  backup.is_intact &= is_snapshot;
  world_.scheduler.write_trace("records of {} are restored: digest={:x}", host.name, backup.digest);
  disks.push_back(std::move(backup));
}

void RevocationPlane::supply_lost_records() {
  const auto is_waiting = [&](const Host& store) {
    return nodes_.at(&store).replica->get_records().lacks_announced_revocation();
  };
  if (!std::ranges::all_of(world_.get_hosts(Role::kStore), is_waiting)) return;
  world_.record_fault("change: cluster init");
  exchange_with_nodes();
}

void RevocationPlane::stop_etcd(Duration duration) {
  etcd_stopped_until_ = std::max(etcd_stopped_until_, world_.scheduler.get_time() + duration);
}

void RevocationPlane::check_admission() {
  const std::vector<Host*> proxies = world_.list_active_hosts(Role::kProxy);
  const auto state = confirmed_states_.find(choose_identity(world_.random));
  if (proxies.empty() || state == confirmed_states_.end()) return;
  const Host& proxy = *world_.random.choose_element(proxies);
  const auto& [identity, is_revoked] = *state;
  const std::shared_ptr<const Revocations> view = get_view(proxy);
  if (!is_revoked) {
    if (view && view->is_blocked(identity))
      throw Violation("revocation", "{} refuses the restored {}", proxy.name, identity);
    return;
  }
  world_.count_event("handshake of a revoked phone");
  proxy.get_process<ProxyProcess>().establish_flow(
      {.identity = identity},
      [this, &proxy, command_count = command_count_](const HandshakeResult& result) {
        if (result.grant && command_count == command_count_)
          throw Violation("revocation", "{} admits a revoked phone", proxy.name);
      });
}

}  // namespace sigedge::simulator
