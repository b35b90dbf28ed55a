#include "store/copies/copy_receiver.h"

namespace sigedge::store {

CopyReceiver::CopyReceiver(std::string own_name, StoreLinks& links, LocalWrite write_locally)
    : own_name_(std::move(own_name)), links_(links), write_locally_(std::move(write_locally)) {}

void CopyReceiver::write_records(MonotonicTime now, const std::vector<SealedRecord>& records,
                                 Callback callback) {
  const RequestId id = next_id_++;
  const std::shared_ptr<const PartitionMap> map = links_.get_map();
  const auto entry = writes_.emplace_hint(
      writes_.end(), id,
      Write{.map = map, .deadline = now + kOperationTimeout, .callback = std::move(callback)});
  Write& write = entry->second;
  std::array<std::vector<NodeIndex>, kPartitionCount> holders;
  std::map<NodeIndex, WriteRequest> requests;
  for (const SealedRecord& record : records) {
    const std::size_t index = get_partition_index(record.flow_id);
    if (!write.partitions[index]) holders[index] = map->get_holders(index);
    write.partitions.set(index);
    for (const NodeIndex node : holders[index]) {
      requests[node].ids.push_back(id);
      requests[node].records.push_back(record);
    }
  }
  std::optional<WriteRequest> local_request;
  for (auto& [node, request] : requests) {
    if (map->nodes[node].name == own_name_) {
      local_request = std::move(request);
    } else if (links_.get_link(node).state == LinkState::kUp) {
      links_.send_request(now, node, std::move(request));
    } else {
      continue;
    }
    write.pending.set(node);
  }
  if (!local_request) return finish_if_decided(entry);
  write_locally_(*std::move(local_request),
                 [this](const WriteReply& reply) { handle_reply(own_name_, reply); });
}

void CopyReceiver::handle_reply(std::string_view store_name, const WriteReply& reply) {
  const auto entry = reply.results.empty() ? writes_.end() : writes_.find(reply.results.front().id);
  if (entry == writes_.end()) return;
  Write& write = entry->second;
  const std::optional<NodeIndex> node = write.map->find_node(store_name);
  if (!node) return;
  write.pending.reset(*node);
  // No repetition can resolve a conflict.
  write.votes[*node] = std::ranges::all_of(reply.results, [](const OperationResult& result) {
    return result.outcome == Outcome::kStored || result.outcome == Outcome::kConflict;
  });
  finish_if_decided(entry);
}

void CopyReceiver::fail_late_writes(MonotonicTime now) {
  while (!writes_.empty() && now >= writes_.begin()->second.deadline)
    writes_.extract(writes_.begin()).mapped().callback(false);
}

void CopyReceiver::finish_if_decided(Writes::iterator entry) {
  const Write& write = entry->second;
  bool is_stored = true;
  for (std::size_t index = 0; index < kPartitionCount; ++index)
    is_stored &= !write.partitions[index] || write.map->partitions[index].is_quorum(write.votes);
  if (is_stored || write.pending.none()) writes_.extract(entry).mapped().callback(is_stored);
}

}  // namespace sigedge::store
