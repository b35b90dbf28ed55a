#include "simulator/checks/store_checker.h"

#include "simulator/world.h"

namespace sigedge::simulator {

void StoreChecker::record_issue(const SealedRecord& record, CellId home) {
  records_[record.flow_id] = {record, home, world_.scheduler.get_time()};
}

void StoreChecker::check_grant(const FlowId& flow_id) {
  world_.count_event("flow granted");
  world_.scheduler.write_trace("flow {} of partition {} is granted", to_string(flow_id),
                               get_partition_index(flow_id));
  records_.at(flow_id).is_granted = true;
  granted_flow_ids_.push_back(flow_id);
  check_copy_count("P1", records_.at(flow_id));
}

std::optional<FlowId> StoreChecker::choose_granted_flow() {
  if (granted_flow_ids_.empty()) return std::nullopt;
  return world_.random.choose_element(granted_flow_ids_);
}

void StoreChecker::check_absence(const FlowId& flow_id, CellId cell_id) {
  world_.count_event("absent record");
  if (!may_have_lost_records() && records_.contains(flow_id) && is_live(records_.at(flow_id)) &&
      records_.at(flow_id).home == cell_id) {
    throw Violation("I11", "live flow {} was reported absent", to_string(flow_id));
  }
}

void StoreChecker::record_start(const Host& store) {
  started_at_[store.index] = world_.scheduler.get_time();
}

void StoreChecker::check_commit(const Host& store, const store::Commit& commit) {
  for (const SealedRecord& record : commit.records) {
    world_.scheduler.write_trace("{} syncs flow {}", store.name, to_string(record.flow_id));
    const auto entry = records_.find(record.flow_id);
    if (entry == records_.end() || entry->second.record != record ||
        is_on_disk(store.index, record.flow_id)) {
      throw Violation("P7", "{} wrote a second or an unissued record for flow {}", store.name,
                      to_string(record.flow_id));
    }
    entry->second.stored_since[store.index] = world_.scheduler.get_time();
  }
  if (!commit.expired_segment) return;
  world_.count_event("expired segment");
  for (const auto& [flow_id, history] : records_) {
    if (store::get_segment(flow_id) == commit.expired_segment && is_live(history) &&
        is_on_disk(store.index, flow_id)) {
      throw Violation("P1", "{} deleted live flow {}", store.name, to_string(flow_id));
    }
  }
}

void StoreChecker::check_reply(const Host& store, ByteView message, bool has_refused_batch) {
  const std::optional<store::Reply> reply = store::decode_reply(message);
  if (!reply) throw Violation("protocol", "{} sent a malformed reply", store.name);
  PartitionSet served_partitions;
  if (const auto* status = std::get_if<store::StatusReply>(&reply->body)) {
    served_partitions = status->status.serving;
  } else if (const auto* read = std::get_if<store::ReadReply>(&reply->body)) {
    for (const store::OperationResult& result : read->results) {
      if (result.record && !has_refused_batch)
        served_partitions.set(get_partition_index(result.record->flow_id));
    }
  }
  check_catch_up(store, served_partitions);
}

void StoreChecker::record_disk_loss(const Host& store) {
  lost_disks_.insert(store.index);
  for (auto& [flow_id, history] : records_) {
    if (!is_on_disk(store.index, flow_id)) history.stored_since.erase(store.index);
  }
}

void StoreChecker::check_durability(std::string_view property) const {
  for (const auto& [flow_id, history] : records_) check_copy_count(property, history);
}

bool StoreChecker::is_fully_replicated() const {
  return std::ranges::all_of(records_, [&](const auto& entry) {
    const std::size_t copy_count = count_copies(entry.first);
    return !is_live(entry.second) || copy_count == 0 || copy_count == kReplicaCount;
  });
}

bool StoreChecker::is_fully_copied() const {
  return world_.cells.size() == 1 || std::ranges::all_of(records_, [&](const auto& entry) {
           const std::size_t guest_copy_count =
               std::ranges::count_if(world_.get_hosts(Role::kStore), [&](const Host& store) {
                 return store.cell_id != entry.second.home && is_on_disk(store.index, entry.first);
               });
           // The newest records of short flows are always under way.
           const Duration age = world_.scheduler.get_time() - entry.second.issued_at;
           return !is_live(entry.second) || age < 5s || count_copies(entry.first) == 0 ||
                  guest_copy_count >= kQuorumSize;
         });
}

bool StoreChecker::is_live(const RecordHistory& history) const {
  return history.is_granted &&
         history.record.expires_at >
             world_.get_true_time() + std::max(world_.parameters.cell_clock_difference, Duration());
}

std::vector<std::size_t> StoreChecker::list_replicas(const FlowId& flow_id) const {
  const PartitionMap& map = *world_.control_plane.get_partition_map(records_.at(flow_id).home);
  std::vector<std::size_t> host_indexes;
  for (const NodeIndex node : map.partitions[get_partition_index(flow_id)].replicas) {
    host_indexes.push_back(get_host_index(map.nodes[node].address));
  }
  return host_indexes;
}

std::size_t StoreChecker::count_copies(const FlowId& flow_id) const {
  return std::ranges::count_if(list_replicas(flow_id), [&](std::size_t host_index) {
    return is_on_disk(host_index, flow_id);
  });
}

bool StoreChecker::is_on_disk(std::size_t host_index, const FlowId& flow_id) const {
  return world_.store_hardware[host_index].disk.records.contains(flow_id);
}

void StoreChecker::check_copy_count(std::string_view property, const RecordHistory& history) const {
  const std::size_t copy_count = count_copies(history.record.flow_id);
  if (!is_live(history) || copy_count + lost_disks_.size() >= kQuorumSize) return;
  throw Violation(property, "flow {} is on {} replicas, expected {} after the loss of {} disks",
                  to_string(history.record.flow_id), copy_count, kQuorumSize - lost_disks_.size(),
                  lost_disks_.size());
}

// A replica that has synced with at least one peer has every record that both peers have had since
// before it started. This applies to the partitions whose replicas have never changed.
void StoreChecker::check_catch_up(const Host& store, const PartitionSet& served_partitions) const {
  const PartitionMap& map = *world_.control_plane.get_partition_map(store.cell_id);
  const auto predates_start = [&](const auto& copy) {
    return world_.get_hosts(Role::kStore)[copy.first].cell_id == store.cell_id &&
           copy.second < started_at_.at(store.index);
  };
  for (const auto& [flow_id, history] : records_) {
    const std::size_t partition_index = get_partition_index(flow_id);
    if (served_partitions[partition_index] && map.partitions[partition_index].version == 1 &&
        is_live(history) && !is_on_disk(store.index, flow_id) &&
        std::ranges::count_if(history.stored_since, predates_start) == kReplicaCount - 1) {
      throw Violation("I11", "{} serves partition {} without flow {}, which both peers have",
                      store.name, partition_index, to_string(flow_id));
    }
  }
}

}  // namespace sigedge::simulator
