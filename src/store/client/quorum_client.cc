#include "store/client/quorum_client.h"

#include "base/overloaded.h"

namespace sigedge::store {
namespace {

constexpr Duration kLinkCheckInterval = 250ms;
constexpr Duration kMaxHealthyDelay = 1s;

// After a burst, operations wait for others to share their packets, unless a batch is full
// (journal/1481-one-store-client.md).
constexpr Duration kFlushInterval = 8ms;
constexpr int kFlushBurstCount = 8;
constexpr std::size_t kFullBatchSize = 128;
// Fewer writes wait for a read's packet, or until this long before the store's next commit.
constexpr std::size_t kUrgentWriteCount = 16;
constexpr Duration kCommitLead = 4ms;

constexpr Duration kMinRetryScanInterval = 5ms;
// Keeps the scans below about 5% of the thread's time, however many operations wait.
constexpr Duration kScanIntervalPerOperation = 2us;
constexpr Duration kRoundInterval = 100ms;
// An operation that every replica refuses is retried for this long, which covers a reconnection.
constexpr Duration kRefusalTimeout = 700ms;

}  // namespace

QuorumClient::QuorumClient(LinkOutput& output) : links_("", kClientStatusInterval, output, *this) {}

void QuorumClient::set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  if (map && store_list_ && !store_list_->check_map(*map)) return;
  if (!links_.set_map(now, map)) return;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    holders_[index] = map->get_holders(index);
  }
  batches_.assign(map->nodes.size(), {});
  // A quorum consists of replies under one map version, so every operation starts again.
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    start_operation(now, {.record = std::move(operation.record),
                          .callback = std::move(operation.callback),
                          .deadline = operation.deadline});
  }
}

void QuorumClient::write_record(MonotonicTime now, SealedRecord record, WriteCallback callback) {
  start_operation(now, {.record = std::move(record),
                        .callback = std::move(callback),
                        .deadline = now + kOperationTimeout,
                        .may_wait_for_commit = write_rate_.add_write(now)});
}

void QuorumClient::read_record(MonotonicTime now, const FlowId& flow_id, ReadCallback callback) {
  start_operation(now, {.record = {.flow_id = flow_id},
                        .callback = std::move(callback),
                        .deadline = now + kOperationTimeout});
}

void QuorumClient::handle_timeout(MonotonicTime now) {
  if (now >= next_link_check_at_) {
    next_link_check_at_ = now + kLinkCheckInterval;
    links_.check_links(now);
  }
  if (now >= next_retry_at_) retry_operations(now);
  for (Operation& operation : std::exchange(refused_, {})) {
    invoke_callback(operation, Outcome::kUnavailable);
  }
  flush_due_batches(now);
}

MonotonicTime QuorumClient::get_next_deadline() const {
  if (!refused_.empty()) return {};
  MonotonicTime deadline =
      std::min(next_link_check_at_, operations_.empty() ? kNoDeadline : next_retry_at_);
  for (const Batch& batch : batches_)
    deadline = std::min({deadline, batch.due_at, batch.is_urgent ? next_flush_at_ : kNoDeadline});
  return deadline;
}

bool QuorumClient::has_write_quorum(MonotonicTime now) const {
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (is_partition_writable(now, index)) return true;
  }
  return false;
}

StoreAccess QuorumClient::get_store_access(MonotonicTime now) const {
  StoreAccess access;
  for (NodeIndex node = 0; node < links_.get_node_count(); ++node) {
    access.unreachable_store_count += links_.get_map()->nodes[node].state != StoreState::kLost &&
                                      links_.get_link(node).state != LinkState::kUp;
  }
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    access.unwritable_partition_count += !is_partition_writable(now, index);
  }
  return access;
}

bool QuorumClient::is_partition_writable(MonotonicTime now, std::size_t index) const {
  NodeSet healthy;
  for (const NodeIndex node : holders_[index]) {
    const StoreLink& link = links_.get_link(node);
    healthy[node] = link.status.serving[index] && link.status.is_writable &&
                    now - link.waiting_since.value_or(now) < kMaxHealthyDelay;
  }
  return healthy.any() && links_.get_map()->partitions[index].is_quorum(healthy);
}

void QuorumClient::handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) {
  const auto handle_results = [&](std::vector<OperationResult>& results) {
    for (OperationResult& result : results) handle_result(now, node, result);
  };
  const auto handle_status = [&](StatusReply& status) {
    const Duration round_trip_time = now - reply.request_sent_at;
    if (!status.status.has_cluster_time || round_trip_time > kClockTolerance) return;
    add_time_sample(now, node, status.time + round_trip_time / 2, std::move(status.label));
  };
  std::visit(Overloaded{handle_status, [&](WriteReply& body) { handle_results(body.results); },
                        [&](ReadReply& body) { handle_results(body.results); }, [](auto&) {}},
             reply.body);
}

void QuorumClient::handle_link_failure(MonotonicTime now, NodeIndex node) {
  for (auto& [id, operation] : operations_) {
    if (!operation.pending[node]) continue;
    operation.pending.reset(node);
    ask_replicas(now, id, operation);
  }
}

std::optional<ClusterTime> QuorumClient::get_cluster_time(MonotonicTime now) const {
  return clock_.is_set() ? std::optional(clock_.get_time(now)) : std::nullopt;
}

TimeLabel QuorumClient::get_time_label(MonotonicTime now) const {
  const bool is_valid =
      clock_.is_set() &&
      do_clocks_agree(compute_offset(now, clock_.get_time(now)), labelled_offset_);
  return is_valid ? time_label_ : TimeLabel{.generation = TimeGeneration()};
}

void QuorumClient::add_time_sample(MonotonicTime now, NodeIndex node, ClusterTime time,
                                   TimeLabel label) {
  const std::uint64_t source_id = std::hash<std::string>()(links_.get_map()->nodes[node].name);
  const Duration offset = compute_offset(now, time);
  clock_.add_sample(now, source_id, time);
  if (on_time_sample_) on_time_sample_(source_id, offset);
  if (!do_clocks_agree(compute_offset(now, clock_.get_time(now)), offset)) return;
  if (label.get_generation_number() == time_label_.get_generation_number()) {
    // A reply omits the signatures that the request had.
    if (time_label_.generation && time_label_.generation->has_proof)
      label.generation = time_label_.generation;
    if (label.origin && time_label_.origin && do_clocks_agree(offset, labelled_offset_))
      label.origin = std::min(label.origin, time_label_.origin);
  }
  time_label_ = std::move(label);
  labelled_offset_ = offset;
}

void QuorumClient::start_operation(MonotonicTime now, Operation operation) {
  const bool is_write = std::holds_alternative<WriteCallback>(operation.callback);
  if (operations_.size() >= kMaxOperationCount * (is_write ? 2 : 1))
    return refused_.push_back(std::move(operation));
  if (operations_.empty()) next_retry_at_ = kNoDeadline;
  operation.next_round_at = now + kRoundInterval;
  const auto entry = operations_.emplace_hint(operations_.end(), next_id_++, std::move(operation));
  ask_replicas(now, entry->first, entry->second);
  entry->second.may_wait_for_commit = false;
  next_retry_at_ = std::min(next_retry_at_, std::max(get_retry_time(entry->second), min_retry_at_));
}

bool QuorumClient::ask_replicas(MonotonicTime now, RequestId id, Operation& operation) {
  const std::size_t partition_index = get_partition_index(operation.record.flow_id);
  const auto get_rank = [&](NodeIndex node) {
    const StoreLink& link = links_.get_link(node);
    const Duration packet_cost = batches_[node].reads.ids.empty() ? kFlushInterval : 0ms;
    return std::pair(!link.status.serving[partition_index],
                     link.read_delay.estimate_delay(now) + packet_cost);
  };
  const NodeSet asked_before = operation.asked;
  std::optional<NodeIndex> fastest;
  for (const NodeIndex node : holders_[partition_index]) {
    if (operation.asked[node] || links_.get_link(node).state != LinkState::kUp) continue;
    if (std::holds_alternative<WriteCallback>(operation.callback)) {
      queue_request(now, node, id, operation);
    } else if (!fastest || get_rank(node) < get_rank(*fastest)) {
      fastest = node;
    }
  }
  if (fastest) queue_request(now, *fastest, id, operation);
  return operation.asked != asked_before;
}

MonotonicTime QuorumClient::get_retry_time(const Operation& operation) const {
  const NodeIndex node = operation.last_asked;
  if (!operation.pending[node]) return {};
  return std::min(operation.deadline,
                  std::holds_alternative<WriteCallback>(operation.callback)
                      ? operation.next_round_at
                      : links_.get_link(node).read_delay.get_hedge_time(operation.last_asked_at));
}

void QuorumClient::queue_request(MonotonicTime now, NodeIndex node, RequestId id,
                                 Operation& operation) {
  operation.last_asked = node;
  operation.last_asked_at = std::max(now, next_flush_at_);
  operation.asked.set(node);
  operation.pending.set(node);
  Batch& batch = batches_[node];
  if (std::holds_alternative<WriteCallback>(operation.callback)) {
    batch.writes.ids.push_back(id);
    batch.writes.records.push_back(operation.record);
  } else {
    batch.reads.ids.push_back(id);
    batch.reads.flow_ids.push_back(operation.record.flow_id);
  }
  if (!operation.may_wait_for_commit || batch.writes.ids.size() >= kUrgentWriteCount) {
    batch.is_urgent = true;
  } else if (batch.due_at == kNoDeadline) {
    batch.due_at = get_next_commit_time(now, links_.get_link(node).clock_offset + kCommitLead);
  }
  const std::size_t batch_size = batch.writes.ids.size() + batch.reads.ids.size();
  if (batch_size == kFullBatchSize) next_flush_at_ = std::min(next_flush_at_, now);
  if (batch_size == kMaxBatchSize) flush_batch(now, node);
}

void QuorumClient::flush_due_batches(MonotonicTime now) {
  const bool may_flush = now >= next_flush_at_ && std::ranges::any_of(batches_, &Batch::is_urgent);
  if (may_flush)
    next_flush_at_ =
        std::max(next_flush_at_, now - kFlushBurstCount * kFlushInterval) + kFlushInterval;
  for (NodeIndex node = 0; node < links_.get_node_count(); ++node) {
    if ((may_flush && batches_[node].is_urgent) || now >= batches_[node].due_at)
      flush_batch(now, node);
  }
}

void QuorumClient::flush_batch(MonotonicTime now, NodeIndex node) {
  Batch batch = std::exchange(batches_[node], {});
  if (!batch.writes.ids.empty()) links_.send_request(now, node, std::move(batch.writes));
  if (!batch.reads.ids.empty()) links_.send_request(now, node, std::move(batch.reads));
}

void QuorumClient::handle_result(MonotonicTime now, NodeIndex node, OperationResult& result) {
  const auto entry = operations_.find(result.id);
  if (entry == operations_.end() || now >= entry->second.deadline) return;
  Operation& operation = entry->second;
  operation.pending.reset(node);

  if (result.record && result.record->flow_id == operation.record.flow_id) {
    operation.record = *std::move(result.record);
    return finish_operation(entry, Outcome::kFound);
  }
  if (result.outcome == Outcome::kConflict) return finish_operation(entry, result.outcome);
  if (result.outcome == Outcome::kStored || result.outcome == Outcome::kAbsent) {
    operation.votes.set(node);
    const std::size_t partition_index = get_partition_index(operation.record.flow_id);
    if (links_.get_map()->partitions[partition_index].is_quorum(operation.votes)) {
      return finish_operation(entry, result.outcome);
    }
  } else if (now - links_.get_link(node).status_requested_at >= kRoundInterval) {
    links_.refresh_status(now, node);
  }
  ask_replicas(now, result.id, operation);
}

void QuorumClient::retry_operations(MonotonicTime now) {
  next_retry_at_ = kNoDeadline;
  min_retry_at_ =
      now + std::max(kMinRetryScanInterval, std::ssize(operations_) * kScanIntervalPerOperation);
  std::vector<RequestId> failed_ids;
  for (auto& [id, operation] : operations_) {
    const Duration age = now - (operation.deadline - kOperationTimeout);
    if (now >= operation.deadline || (operation.pending.none() && age >= kRefusalTimeout)) {
      failed_ids.push_back(id);
      continue;
    }
    if (now >= get_retry_time(operation) && !ask_replicas(now, id, operation) &&
        now >= operation.next_round_at) {
      operation.next_round_at = now + kRoundInterval;
      operation.asked = operation.votes | operation.pending;
      ask_replicas(now, id, operation);
    }
    next_retry_at_ = std::min(next_retry_at_, std::max(get_retry_time(operation), min_retry_at_));
  }
  for (const RequestId id : failed_ids)
    finish_operation(operations_.find(id), Outcome::kUnavailable);
}

void QuorumClient::finish_operation(Operations::iterator entry, Outcome outcome) {
  invoke_callback(operations_.extract(entry).mapped(), outcome);
}

void QuorumClient::invoke_callback(Operation& operation, Outcome outcome) {
  const auto finish_read = [&](const ReadCallback& callback) {
    if (outcome == Outcome::kFound) return callback(std::move(operation.record));
    callback(outcome == Outcome::kAbsent ? ReadError::kAbsent : ReadError::kUnavailable);
  };
  const auto finish_write = [&](const WriteCallback& callback) {
    if (outcome == Outcome::kStored) return callback({});
    const std::string cause = outcome == Outcome::kConflict
                                  ? "a different record has this ID"
                                  : fmt::format("ack_count={}, expected a quorum of {} replicas",
                                                operation.votes.count(), kQuorumSize);
    callback(make_error("cannot write flow record: flow_id={}, {}",
                        to_string(operation.record.flow_id), cause));
  };
  std::visit(Overloaded{finish_read, finish_write}, operation.callback);
}

}  // namespace sigedge::store
