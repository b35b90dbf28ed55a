#include "store/copies/copy_sender.h"

#include "protocol/limits.h"

namespace sigedge::store {
namespace {

constexpr Duration kPartnerStatusInterval = 2s;
constexpr Duration kSeedInterval = 10s;
constexpr Duration kFailurePenalty = 10s;
constexpr Duration kStreamInterval = 200ms;
constexpr std::size_t kStreamBatchSize = kMaxBatchSize / 2;
constexpr std::ptrdiff_t kStreamWindow = 4;  // In batches, as the next one.
constexpr std::size_t kMaxStreamBatchCount = 128;
constexpr Duration kSessionRetryDelay = 1s;
constexpr Duration kComparisonInterval = 5s;

}  // namespace

CopySender::CopySender(MonotonicTime now, std::string own_name, CellId home, PartnerCell partner,
                       const Storage& storage, const DigestTree& digests, StoreLinks& peer_links,
                       LinkOutput& partner_output)
    : own_name_(std::move(own_name)),
      home_(home),
      partner_(std::move(partner)),
      storage_(storage),
      digests_(digests),
      peer_links_(peer_links),
      links_("", kPartnerStatusInterval, partner_output, *this),
      write_tracker_(partner_.id, peer_links) {
  copied_until_.fill(now - kMaxFlowLifetime);
  connect_to_seeds(now);
}

void CopySender::close_connections(MonotonicTime now) {
  links_.replace_map(now, std::make_shared<const PartitionMap>());
}

void CopySender::add_records(MonotonicTime now, const std::vector<SealedRecord>& records) {
  for (const SealedRecord& record : records) {
    if (!assigned_[get_partition_index(record.flow_id)] || !is_copyable(record, home_, time_))
      continue;
    if (batches_.empty() || batches_.back().id != 0 ||
        batches_.back().records.size() == kStreamBatchSize) {
      if (batches_.size() == kMaxStreamBatchCount) restart_stream();
      batches_.push_back({.queued_at = now});
    }
    batches_.back().records.push_back(record);
  }
}

void CopySender::handle_peer_status(MonotonicTime requested_at, NodeIndex node,
                                    const CopyStatus& status) {
  if (status.partner != partner_.id) return;
  write_tracker_.handle_peer_status(requested_at, node, status);
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (status.assigned[index] && !assigned_[index])
      copied_until_[index] = requested_at - status.lag;
  }
}

void CopySender::handle_tick(MonotonicTime now, ClusterTime time, const PartitionSet& caught_up) {
  time_ = time;
  links_.check_links(now);
  assign_partitions(now, caught_up);
  advance_session(now);
  advance_stream(now);
  write_tracker_.check_writes(now, copied_until_, synced_);
}

CopyProgress CopySender::get_progress() const {
  return {partner_.id, eligible_, assigned_, get_stream_position(assigned_)};
}

MonotonicTime CopySender::get_stream_position(const PartitionSet& partitions) const {
  MonotonicTime earliest = kNoDeadline;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (partitions[index]) earliest = std::min(earliest, copied_until_[index]);
  }
  return earliest;
}

// The map only lists the partner's stores: each store says which partitions it serves.
void CopySender::set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  auto stores = std::make_shared<PartitionMap>(*map);
  for (const StoreNode& seed : partner_.seed_stores) {
    if (const auto node = stores->find_node(seed.name)) stores->nodes[*node].address = seed.address;
  }
  links_.set_map(now, std::move(stores));
}

void CopySender::handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) {
  const auto* copy = std::get_if<CopyReply>(&reply.body);
  if (copy != nullptr && !copy->is_stored) failed_at_[links_.get_map()->nodes[node].name] = now;
  if (session_) session_->handle_reply(now, reply);
  advance_session(now);
  if (copy == nullptr || copy->id == 0) return;
  if (std::erase_if(batches_, [&](const Batch& batch) { return batch.id == copy->id; }) > 0 &&
      !copy->is_stored) {
    restart_stream();
  }
  advance_stream(now);
}

void CopySender::handle_link_failure(MonotonicTime now, NodeIndex node) {
  const std::string& name = links_.get_map()->nodes[node].name;
  failed_at_[name] = now;
  if (session_) session_->set_failed();
  if (std::ranges::count(batches_, name, &Batch::store_name) > 0) restart_stream();
}

// With version 0, the next status has the partner's map, even if that was rebuilt.
void CopySender::connect_to_seeds(MonotonicTime now) {
  next_seed_attempt_at_ = now + kSeedInterval;
  auto stores = std::make_shared<PartitionMap>();
  const auto add_stores = [&](const std::vector<StoreNode>& nodes) {
    for (const StoreNode& store : nodes) {
      if (stores->nodes.size() < kMaxStoreCount && !stores->find_node(store.name))
        stores->nodes.push_back(store);
    }
  };
  add_stores(partner_.seed_stores);
  if (links_.get_map()) add_stores(links_.get_map()->nodes);
  links_.replace_map(now, std::move(stores));
}

PartitionSet CopySender::get_writable_partitions(NodeIndex node) const {
  const StoreLink& link = links_.get_link(node);
  return link.state == LinkState::kUp && link.status.is_writable ? link.status.serving
                                                                 : PartitionSet();
}

// The stores take turns, because each limits its rate. One that has failed is the last resort.
std::optional<NodeIndex> CopySender::select_receiver(MonotonicTime now) {
  std::erase_if(failed_at_,
                [&](const auto& entry) { return now - entry.second >= kFailurePenalty; });
  std::optional<NodeIndex> receiver;
  for (std::size_t count = 0; count < links_.get_node_count(); ++count) {
    const auto node =
        static_cast<NodeIndex>((receiver_index_ + 1 + count) % links_.get_node_count());
    if (get_writable_partitions(node).none()) continue;
    const bool is_avoided = failed_at_.contains(links_.get_map()->nodes[node].name);
    if (!receiver || !is_avoided) receiver = node;
    if (!is_avoided) break;
  }
  receiver_index_ = receiver.value_or(0);
  return receiver;
}

void CopySender::assign_partitions(MonotonicTime now, const PartitionSet& caught_up) {
  PartitionSet writable_once;
  PartitionSet writable_twice;
  for (NodeIndex node = 0; node < links_.get_node_count(); ++node) {
    writable_twice |= writable_once & get_writable_partitions(node);
    writable_once |= get_writable_partitions(node);
  }
  if (!writable_twice.all() && now >= next_seed_attempt_at_) connect_to_seeds(now);

  assigned_ = eligible_ = caught_up & writable_twice;
  const PartitionMap& map = *peer_links_.get_map();
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    const auto& replicas = map.partitions[index].replicas;
    // Each partition starts at another position, which spreads the senders over the zones.
    for (std::size_t rank = 0; rank < kReplicaCount && assigned_[index]; ++rank) {
      const NodeIndex node = replicas[(index + rank) % kReplicaCount];
      if (map.nodes[node].name == own_name_) break;
      const std::optional<CopyStatus>& peer = peer_links_.get_link(node).copy_status;
      if (peer && peer->partner == partner_.id && peer->eligible[index]) assigned_.reset(index);
    }
  }
  synced_ &= assigned_;
  session_coverage_ &= assigned_;
}

void CopySender::advance_stream(MonotonicTime now) {
  if (!batches_.empty() && batches_.front().id != 0 &&
      now - batches_.front().sent_at >= kCopyTimeout) {
    restart_stream();
  }
  for (std::ptrdiff_t index = 0; index < std::min(std::ssize(batches_), kStreamWindow); ++index) {
    Batch& batch = batches_[index];
    const bool is_due =
        batch.records.size() == kStreamBatchSize || now - batch.queued_at >= kStreamInterval;
    const auto target = batch.id == 0 && is_due ? select_receiver(now) : std::nullopt;
    if (!target) continue;
    batch.id = next_request_id_++;
    batch.store_name = links_.get_map()->nodes[*target].name;
    batch.sent_at = now;
    send_request(now, *target, CopyRequest{batch.id, std::move(batch.records)});
  }
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (synced_[index]) copied_until_[index] = batches_.empty() ? now : batches_.front().queued_at;
  }
}

void CopySender::restart_stream() {
  batches_.clear();
  synced_.reset();
  session_coverage_.reset();
}

void CopySender::advance_session(MonotonicTime now) {
  if (!session_) start_session(now);
  if (!session_) return;
  const CopyPlan& plan = session_->get_plan();
  const std::optional<NodeIndex> node = links_.get_map()->find_node(plan.store_name);
  const PartitionSet partitions = plan.partitions & assigned_;
  const std::optional<ClusterTime> missing_time = session_->get_missing_time();
  const bool has_failed = !node || partitions != plan.partitions || session_->has_failed(now);
  const bool is_complete = !has_failed && session_->is_finished() && !plan.skips_recent_slots;
  if (missing_time) synced_ &= ~partitions;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    MonotonicTime& copied_until = copied_until_[index];
    if (partitions[index] && is_complete) {
      copied_until = session_started_at_;
    } else if (partitions[index] && missing_time) {
      copied_until = std::min(copied_until, session_started_at_ - (plan.time - *missing_time));
    }
  }
  if (!has_failed && !session_->is_finished()) {
    for (Request::Body& request : session_->take_requests()) {
      const bool is_copy = std::holds_alternative<CopyRequest>(request);
      send_request(now, (is_copy ? select_receiver(now) : node).value_or(*node),
                   std::move(request));
    }
    return;
  }
  if (is_complete) synced_ |= session_coverage_;
  // A stream that overflows needs one session after another, which must not be a busy loop.
  const bool has_progress = !has_failed && (session_coverage_.any() || plan.skips_recent_slots);
  next_session_at_ = has_progress ? now : now + kSessionRetryDelay;
  session_.reset();
}

// The stores take turns, so a record that only one of them has is found missing at another.
void CopySender::start_session(MonotonicTime now) {
  const PartitionSet unsynced = assigned_ & ~synced_;
  if (now < next_session_at_ ||
      (unsynced.none() && now - session_started_at_ < kComparisonInterval))
    return;
  for (std::size_t count = 0; count < links_.get_node_count(); ++count) {
    const auto node = static_cast<NodeIndex>(++session_target_ % links_.get_node_count());
    const PartitionSet partitions =
        get_writable_partitions(node) & (unsynced.any() ? unsynced : assigned_);
    if (partitions.none()) continue;
    session_.emplace(
        now,
        CopyPlan{links_.get_map()->nodes[node].name, home_, partitions, time_, unsynced.none()},
        storage_, digests_, next_request_id_);
    session_coverage_ = partitions & unsynced;
    session_started_at_ = now;
    return;
  }
}

void CopySender::send_request(MonotonicTime now, NodeIndex node, Request::Body body) {
  if (const auto* copy = std::get_if<CopyRequest>(&body))
    sent_record_count_ += copy->records.size();
  links_.send_request(now, node, std::move(body));
}

}  // namespace sigedge::store
