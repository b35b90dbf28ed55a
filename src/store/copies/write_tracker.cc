#include "store/copies/write_tracker.h"

#include "store/replica/write_rate.h"

namespace sigedge::store {
namespace {

constexpr Duration kWriteCheckInterval = 100ms;
// Repair gives a sender a record long before its copies can have caught up with this much lag.
constexpr Duration kMaxCoveredWriteAge = 30s;

}  // namespace

void WriteTracker::add_writes(MonotonicTime now, std::span<const FlowId> flow_ids) {
  // The replicas' commits are up to one interval apart.
  for (const FlowId& flow_id : flow_ids)
    writes_.emplace_hint(writes_.end(), next_id_++, Write{flow_id, now, now + kCommitInterval});
}

void WriteTracker::handle_read_reply(MonotonicTime now, NodeIndex node, const ReadReply& reply) {
  forget_outdated_indexes();
  for (const OperationResult& result : reply.results) {
    const auto entry = writes_.find(result.id);
    if (entry == writes_.end()) continue;
    Write& write = entry->second;
    if (!result.record || result.record->flow_id != write.flow_id || write.found_at != kNoDeadline)
      continue;
    write.found_at = now;
    write.sender = node;
  }
}

void WriteTracker::handle_peer_status(MonotonicTime requested_at, NodeIndex node,
                                      const CopyStatus& status) {
  forget_outdated_indexes();
  const MonotonicTime copied_until = requested_at - status.lag;
  for (auto entry = writes_.begin();
       entry != writes_.end() && entry->second.committed_at < copied_until;) {
    const Write& write = entry->second;
    const bool is_copied = write.sender == node && write.found_at < copied_until &&
                           status.assigned[get_partition_index(write.flow_id)];
    entry = is_copied ? writes_.erase(entry) : std::next(entry);
  }
}

void WriteTracker::check_writes(MonotonicTime now, std::span<const MonotonicTime> copied_until,
                                const PartitionSet& synced) {
  if (now < next_check_at_ || writes_.empty()) return;
  next_check_at_ = now + kWriteCheckInterval;
  forget_outdated_indexes();
  std::erase_if(writes_, [&](const auto& entry) {
    const Write& write = entry.second;
    const std::size_t index = get_partition_index(write.flow_id);
    return copied_until[index] > write.committed_at
               ? synced[index]
               : now - write.committed_at > kMaxCoveredWriteAge;
  });

  std::array<std::optional<NodeIndex>, kPartitionCount> senders;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (!synced[index]) senders[index] = find_sender(index);
  }
  std::map<NodeIndex, ReadRequest> requests;
  for (auto& [id, write] : writes_) {
    const std::size_t index = get_partition_index(write.flow_id);
    if (!senders[index]) continue;
    if (write.found_at != kNoDeadline && is_sender(write.sender, index)) continue;
    write.found_at = kNoDeadline;
    if (now < write.next_read_at) continue;
    write.next_read_at = now + (now - write.committed_at) / 4;
    ReadRequest& request = requests[*senders[index]];
    request.ids.push_back(id);
    request.flow_ids.push_back(write.flow_id);
    if (request.ids.size() == kMaxBatchSize)
      links_.send_request(now, *senders[index], std::exchange(request, {}));
  }
  for (auto& [node, request] : requests) {
    if (!request.ids.empty()) links_.send_request(now, node, std::move(request));
  }
}

void WriteTracker::forget_outdated_indexes() {
  const std::uint64_t version = links_.get_map()->version;
  if (std::exchange(map_version_, version) == version) return;
  for (auto& [id, write] : writes_) write.found_at = kNoDeadline;
}

bool WriteTracker::is_sender(NodeIndex node, std::size_t partition_index) const {
  const std::optional<CopyStatus>& status = links_.get_link(node).copy_status;
  return status && status->partner == partner_ && status->assigned[partition_index];
}

std::optional<NodeIndex> WriteTracker::find_sender(std::size_t partition_index) const {
  for (const NodeIndex node : links_.get_map()->partitions[partition_index].replicas) {
    if (is_sender(node, partition_index)) return node;
  }
  return std::nullopt;
}

}  // namespace sigedge::store
