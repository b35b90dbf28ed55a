#include "unit/store/test_cluster.h"

namespace sigedge::store {
namespace {

std::size_t get_store_index(const StoreNode& store) { return store.address.port - 1U; }

// Adds `messages` to `delayed`, and replaces them with those that have arrived by `now`.
void delay_messages(MonotonicTime now, Duration delay, std::vector<Bytes>& messages,
                    std::multimap<MonotonicTime, Bytes>& delayed) {
  for (Bytes& message : std::exchange(messages, {}))
    delayed.emplace(now + delay, std::move(message));
  while (!delayed.empty() && delayed.begin()->first <= now)
    messages.push_back(std::move(delayed.extract(delayed.begin()).mapped()));
}

}  // namespace

void TestCluster::Connections::open_connection(const StoreNode& store) {
  SIGEDGE_CHECK(by_store.try_emplace(get_store_index(store)).second);
}

void TestCluster::Connections::close_connection(const StoreNode& store) {
  SIGEDGE_CHECK(by_store.erase(get_store_index(store)) == 1);
}

void TestCluster::Connections::send_request(const StoreNode& store, ByteView message) {
  by_store.at(get_store_index(store)).requests.push_back(copy_bytes(message));
}

void TestCluster::Store::send_reply(ConnectionId connection_id, Bytes message) {
  unsent_replies.at(connection_id).push_back(std::move(message));
}

TestCluster::TestCluster(std::size_t store_count, std::size_t zone_count) {
  publish_map(make_test_map(store_count, zone_count));
  client.set_map(now, map);
}

void TestCluster::start_stores(std::initializer_list<std::size_t> indexes) {
  for (const std::size_t index : indexes) {
    kill_store(index);
    Store& store = stores[index];
    const ReplicaOptions options{.name = make_test_node(index).name,
                                 .cell = cell_id,
                                 .expiry_margin = 1s,
                                 .move_records_per_s = 1000};
    store.replica.emplace(now, get_true_time() + store.wall_clock_error, options, store.disk.state,
                          store.storage.emplace(store.disk), store.connections, store);
    store.replica->set_partner(now, partner_cell_, store.partner_connections);
  }
}

void TestCluster::kill_store(std::size_t index) {
  Store& store = stores[index];
  store.replica.reset();
  store.connections.by_store.clear();
  store.partner_connections.by_store.clear();
  store.unsent_replies.clear();
  store.proposal.reset();
  store.is_paused = false;
}

void TestCluster::publish_map(const Result<PartitionMap>& next_map) {
  SIGEDGE_CHECK(next_map);
  map = std::make_shared<const PartitionMap>(*next_map);
}

void TestCluster::set_partner(TestCluster& cell, std::size_t seed_count) {
  while (cell.now < now) cell.run_cell_step();
  while (now < cell.now) run_cell_step();
  partner_ = &cell;
  partner_cell_ = {cell.cell_id};
  for (std::size_t index = 0; index < seed_count; ++index)
    partner_cell_->seed_stores.push_back(make_test_node(index));
  for (Store& store : stores) {
    if (store.replica) store.replica->set_partner(now, partner_cell_, store.partner_connections);
  }
}

void TestCluster::run_for(Duration duration) {
  for (const MonotonicTime end = now + duration; now < end;) run_step();
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const MonotonicTime end = now + timeout; !condition(); run_step()) {
    if (now >= end) return false;
  }
  return true;
}

bool TestCluster::wait_until_ready() {
  return run_until([&] {
    const StoreLinks& links = client.get_links();
    for (NodeIndex node = 0; node < links.get_node_count(); ++node) {
      const std::size_t index = get_store_index(links.get_map()->nodes[node]);
      const bool is_seen_ready = is_ready(index) && links.get_link(node).status.is_ready;
      if (stores[index].replica && !is_seen_ready) return false;
    }
    return true;
  });
}

bool TestCluster::wait_until_balanced() {
  const auto is_moving = [](const Partition& partition) { return partition.move.has_value(); };
  return run_until(
      [&] { return std::none_of(map->partitions.begin(), map->partitions.end(), is_moving); });
}

SealedRecord TestCluster::make_record(Duration lifetime) {
  return make_test_record(next_record_number_++, get_true_time(), lifetime, cell_id);
}

Result<> TestCluster::write_record(const SealedRecord& record) {
  std::optional<Result<>> result;
  client.write_record(now, record, [&](const Result<>& written) { result = written; });
  SIGEDGE_CHECK(run_until([&] { return result.has_value(); }, kOperationTimeout + 10ms));
  return *result;
}

std::vector<SealedRecord> TestCluster::write_records(std::size_t count) {
  std::vector<SealedRecord> acknowledged;
  std::size_t finished_count = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const SealedRecord record = make_record();
    client.write_record(now, record, [&, record](const Result<>& written) {
      ++finished_count;
      if (written) acknowledged.push_back(record);
    });
  }
  SIGEDGE_CHECK(run_until([&] { return finished_count == count; }));
  return acknowledged;
}

ReadResult TestCluster::read_record(const FlowId& flow_id) {
  std::optional<ReadResult> result;
  client.read_record(now, flow_id, [&](const ReadResult& read) { result = read; });
  SIGEDGE_CHECK(run_until([&] { return result.has_value(); }, kOperationTimeout + 10ms));
  return *result;
}

bool TestCluster::is_ready(std::size_t index) const {
  return stores[index].replica && stores[index].replica->get_snapshot().status.is_ready;
}

std::size_t TestCluster::count_copies(const SealedRecord& record) const {
  std::size_t copy_count = 0;
  for (const NodeIndex node : map->partitions[get_partition_index(record.flow_id)].replicas) {
    copy_count += stores[get_store_index(map->nodes[node])].disk.records.count(record.flow_id);
  }
  return copy_count;
}

void TestCluster::run_step() {
  run_cell_step();
  if (partner_ != nullptr) partner_->run_cell_step();
}

void TestCluster::run_cell_step() {
  now += kStep;
  for (Store& store : stores) {
    if (store.replica && !store.is_paused) run_store(store);
  }
  for (std::size_t index = 0; index < kMaxStores; ++index) {
    run_connection(client_connections, client.get_links(), index, Requester::kClient);
  }
  if (now >= client.get_next_deadline()) client.handle_timeout(now);
}

void TestCluster::run_store(Store& store) {
  if (store.storage->has_pending_commit() && !store.is_disk_stalled) {
    const bool is_durable =
        !store.is_disk_full &&
        (!store.is_disk_nearly_full || store.storage->get_pending_commit().is_maintenance());
    store.storage->finish_commit(is_durable);
    store.replica->handle_commit(now, is_durable);
  }
  for (std::size_t index = 0; index < kMaxStores; ++index) {
    run_connection(store.connections, store.replica->get_links(), index, Requester::kStore);
    if (partner_ == nullptr || is_partner_cut_off) continue;
    partner_->run_connection(store.partner_connections, store.replica->get_partner_links(), index,
                             Requester::kStore, this);
  }
  if (now.time_since_epoch() % Replica::kTickInterval != 0s) return;
  const std::optional<PartitionMap> proposal = std::exchange(store.proposal, std::nullopt);
  if (!is_control_down) {
    store.replica->handle_control_map(now, map);
    if (proposal && proposal->version > map->version) publish_map(*proposal);
  }
  store.replica->set_wall_time(now, get_true_time() + store.wall_clock_error);
  store.replica->handle_tick(now);
}

void TestCluster::run_connection(Connections& connections, StoreLinks& links,
                                 std::size_t store_index, Requester requester,
                                 const TestCluster* guest) {
  const auto entry = connections.by_store.find(store_index);
  Store& target = stores[store_index];
  if (entry == connections.by_store.end() || target.is_paused) return;
  if (connections.is_blocked || connections.network_side != target.connections.network_side) return;
  Connection& connection = entry->second;
  const MonotonicTime requester_now = guest != nullptr ? guest->now : now;
  const auto get_name = [&] { return make_test_node(store_index).name; };

  if (!connection.id || !target.unsent_replies.contains(*connection.id)) {
    if (now < connection.next_attempt_at) return;
    const bool is_accepted = !connection.id && target.replica;
    connection = {.next_attempt_at = is_accepted ? now : now + 200ms};
    if (!is_accepted) return links.handle_disconnect(requester_now, get_name());
    connection.id = next_connection_id_++;
    target.unsent_replies.try_emplace(*connection.id);
    return links.handle_connect(requester_now, get_name());
  }

  const ConnectionId id = *connection.id;
  std::vector<Bytes> replies = std::exchange(target.unsent_replies[id], {});
  if (guest != nullptr) {
    delay_messages(now, guest->partner_delay, connection.requests, connection.delayed_requests);
    delay_messages(now, guest->partner_delay, replies, connection.delayed_replies);
  }
  for (const Bytes& request : std::exchange(connection.requests, {})) {
    target.replica->handle_request(now, id,
                                   (guest != nullptr ? decode_guest_request(request, guest->cell_id)
                                                     : decode_permitted_request(request, requester))
                                       .value());
  }
  for (const Bytes& reply : replies) {
    // A reply with a new map can close the connection.
    if (!connections.by_store.contains(store_index)) return;
    if (requester == Requester::kStore &&
        !std::holds_alternative<StatusReply>(decode_reply(reply).value().body)) {
      sync_byte_count += reply.size();
    }
    links.handle_reply(requester_now, get_name(), reply);
  }
}

}  // namespace sigedge::store
