#include "store/replica/replica.h"

#include "protocol/limits.h"

namespace sigedge::store {
namespace {

constexpr Duration kPeerStatusInterval = 250ms;
constexpr Duration kMaintenanceInterval = 1s;
// Reveals a full or stalled disk before a handshake depends on it.
constexpr Duration kDiskProbeInterval = 5s;
constexpr Duration kProposalInterval = 200ms;

}  // namespace

Replica::Replica(MonotonicTime now, ClusterTime wall_time, ReplicaOptions options,
                 const StoredState& state, Storage& storage, LinkOutput& link_output,
                 ReplicaOutput& output)
    : options_(std::move(options)),
      storage_(storage),
      output_(output),
      queue_(storage, state.digests),
      links_(options_.name, kPeerStatusInterval, link_output, *this),
      clock_(now, wall_time, state.time, options_.name, links_,
             queue_.get_index().get_tree(options_.cell), output),
      synchronizer_(now, options_, storage, queue_, links_),
      copy_receiver_(options_.name, links_,
                     [this](WriteRequest write, std::function<void(const WriteReply&)> callback) {
                       write_records(links_.get_map()->version, std::move(write),
                                     std::move(callback));
                     }),
      saved_map_version_(state.map ? state.map->version : 0) {
  adopt_map(now, state.map);
  advance_state(now);
}

void Replica::set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  if (map && map->version > snapshot_.get_map_version() && !is_conflicting_map(*map) &&
      output_.is_map_approved(*map)) {
    adopt_map(now, std::move(map));
  }
}

void Replica::adopt_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) {
  if (!links_.set_map(now, std::move(map))) return;
  synchronizer_.handle_map_change();
  // Writes under the old map are rejected from here on, and those accepted so far reach the disk
  // no later than the new map does.
  if (links_.get_map()->version != saved_map_version_) save_map();
  advance_state(now);
}

void Replica::handle_control_map(MonotonicTime now,
                                 const std::shared_ptr<const PartitionMap>& map) {
  if (!map || is_conflicting_map(*map)) return;
  set_map(now, map);
  if (has_control_map_ || snapshot_.get_map_version() < map->version) return;
  has_control_map_ = true;
  advance_state(now);
}

void Replica::set_partner(MonotonicTime now, const std::optional<PartnerCell>& partner,
                          LinkOutput& partner_output) {
  if (copy_sender_ && copy_sender_->get_partner() == partner) return;
  if (copy_sender_) copy_sender_->close_connections(now);
  copy_sender_.reset();
  snapshot_.copy_progress.reset();
  if (!partner) return;
  copy_sender_.emplace(now, options_.name, options_.cell, *partner, storage_,
                       queue_.get_index().get_tree(options_.cell), links_, partner_output);
}

void Replica::handle_request(MonotonicTime now, ConnectionId connection_id, Request request) {
  const auto send_reply = [&](Reply::Body body) {
    output_.send_reply(connection_id, encode_reply({snapshot_.get_map_version(), request.sent_at,
                                                    std::move(body)}));
  };
  if (std::optional<Reply> reply = answer_query(now, snapshot_, storage_, request)) {
    send_reply(std::move(reply->body));
  } else if (auto* write = std::get_if<WriteRequest>(&request.body)) {
    write_records(request.map_version, std::move(*write),
                  [this, connection_id, sent_at = request.sent_at](WriteReply&& results) {
                    output_.send_reply(connection_id, encode_reply({snapshot_.get_map_version(),
                                                                    sent_at, std::move(results)}));
                  });
  } else if (const auto* copy = std::get_if<CopyRequest>(&request.body);
             copy != nullptr && request.guest_cell) {
    handle_copy(now, connection_id, request, *copy);
  } else if (const auto* digest = std::get_if<DigestRequest>(&request.body)) {
    const auto& [id, range, partitions] = *digest;
    const DigestIndex& index = queue_.get_index();
    send_reply(DigestReply{
        id, request.guest_cell ? index.get_tree(*request.guest_cell).get_children(range, partitions)
                               : index.get_children(range, partitions)});
  } else if (std::holds_alternative<SavedMapRequest>(request.body)) {
    send_reply(SavedMapReply{saved_map_version_});
  } else if (auto* offer = std::get_if<MapOffer>(&request.body)) {
    set_map(now, std::move(offer->map));
  } else if (const auto* status = std::get_if<StatusRequest>(&request.body)) {
    const bool gives_time = clock_.add_request(now, *status);
    update_snapshot_time(now);
    StatusReply reply = make_status_reply(now, snapshot_, *status, request.map_version);
    if (!gives_time) {
      // The requester asks an unready store again soon.
      reply.status.has_cluster_time = reply.status.is_ready = false;
      reply.label.origin.reset();
    }
    send_reply(std::move(reply));
  }
}

void Replica::handle_requests(MonotonicTime now, std::vector<ReceivedRequest> requests) {
  queue_.group_changes([&] {
    for (auto& [connection_id, request] : requests)
      handle_request(now, connection_id, std::move(request));
  });
}

void Replica::handle_commit(MonotonicTime now, bool is_durable) {
  const std::shared_ptr<const Commit> commit = queue_.handle_commit(is_durable);
  if (copy_sender_ && is_durable) copy_sender_->add_records(now, commit->records);
  advance_state(now);
}

void Replica::handle_tick(MonotonicTime now) {
  const std::shared_ptr<const PartitionMap>& map = links_.get_map();
  if (!map) return;
  links_.check_links(now);
  clock_.update_time(now);
  if (const std::optional<StoredTime> time = clock_.update_stored_time(now))
    output_.save_time(*time);
  queue_.detect_stall(now);
  advance_state(now);
  const SyncProgress& progress = synchronizer_.get_progress();
  copy_receiver_.fail_late_writes(now);
  if (copy_sender_) {
    const bool may_send = static_cast<bool>(check_readiness());
    copy_sender_->handle_tick(now, clock_.get_time(now),
                              may_send ? progress.owned : PartitionSet());
    snapshot_.copy_progress = copy_sender_->get_progress();
    counters_.sent_copy_count += copy_sender_->take_sent_record_count();
  }

  if (now >= next_maintenance_at_) {
    next_maintenance_at_ = now + kMaintenanceInterval;
    if (saved_map_version_ != map->version) save_map();
    if (!queue_.is_writable() || now >= next_disk_probe_at_) {
      next_disk_probe_at_ = now + kDiskProbeInterval;
      queue_.probe_disk();
    }
    queue_.delete_expired_segment(get_expiry_cutoff(now), options_.cell);
  }
  const PartitionSet copied = progress.joining & progress.caught_up;
  if (copied.any() && now >= next_proposal_at_) {
    next_proposal_at_ = now + kProposalInterval;
    output_.propose_map(finish_partition_moves(*map, copied));
  }
}

bool Replica::is_conflicting_map(const PartitionMap& map) const {
  return snapshot_.map && have_map_conflict(*snapshot_.map, map);
}

bool Replica::have_peers_been_intact(MonotonicTime now) const {
  return synchronizer_.get_progress().is_every_peer_copyable &&
         now - peer_degraded_at_ >= kMinPeerIntactTime;
}

bool Replica::may_rebuild_first(MonotonicTime now) const {
  return synchronizer_.get_progress().may_rebuild_first &&
         now - rebuild_blocked_at_ >= kMinPeerIntactTime;
}

Result<> Replica::check_readiness() const {
  if (storage_.has_read_error()) return make_error("a read of the disk fails with an I/O error");
  if (queue_.is_stalled()) {
    return make_error("the disk has not finished a write within {} s", kOperationTimeout / 1s);
  }
  if (snapshot_.status.is_ready) return {};
  if (!snapshot_.map) return make_error("waiting for the partition map from etcd or another store");
  if (!clock_.has_cluster_time()) return clock_.describe_wait();
  if (!snapshot_.knows_exclusions) return Error{"waiting for exclusions from an up-to-date store"};
  const SyncProgress& progress = synchronizer_.get_progress();
  return make_error("catching up: {} of {} partitions are synced, {} records copied{}",
                    (progress.owned & progress.caught_up).count(), progress.owned.count(),
                    synchronizer_.get_copied_record_count(),
                    queue_.is_writable() ? "" : "; the disk is full or failing");
}

std::optional<ClusterTime> Replica::get_cluster_time(MonotonicTime now) const {
  return clock_.has_cluster_time() ? std::optional(clock_.get_time(now)) : std::nullopt;
}

std::uint64_t Replica::count_records(MonotonicTime now) const {
  const SyncProgress& progress = synchronizer_.get_progress();
  return queue_.get_index()
      .get_tree(options_.cell)
      .count_records(progress.owned | progress.joining, clock_.get_time(now));
}

std::uint64_t Replica::count_guest_records(MonotonicTime now) const {
  const SyncProgress& progress = synchronizer_.get_progress();
  return queue_.get_index().count_records(progress.owned | progress.joining, clock_.get_time(now)) -
         count_records(now);
}

Duration Replica::get_copy_lag(MonotonicTime now) const {
  if (!copy_sender_) return {};
  // Without a map, any partition may be one of its own.
  const PartitionSet partitions =
      links_.get_map() ? synchronizer_.get_progress().owned : PartitionSet().set();
  return std::min(now - std::min(now, copy_sender_->get_copied_until(partitions)),
                  kMaxFlowLifetime);
}

void Replica::handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) {
  if (const auto* status = std::get_if<StatusReply>(&reply.body)) {
    const std::shared_ptr<const PartitionMap>& map = links_.get_map();
    clock_.add_reply(now, map->nodes[node].name, reply.request_sent_at, *status);
    if (reply.map_version < map->version) links_.send_request(now, node, MapOffer{map});
    if (synchronizer_.needs_saved_map_version(node))
      links_.send_request(now, node, SavedMapRequest{});
    if (copy_sender_ && status->copy_status)
      copy_sender_->handle_peer_status(reply.request_sent_at, node, *status->copy_status);
  } else if (const auto* read = std::get_if<ReadReply>(&reply.body)) {
    if (copy_sender_) copy_sender_->get_write_tracker().handle_read_reply(now, node, *read);
  } else if (const auto* written = std::get_if<WriteReply>(&reply.body)) {
    copy_receiver_.handle_reply(links_.get_map()->nodes[node].name, *written);
  }
  synchronizer_.handle_reply(now, reply);
  advance_state(now);
}

void Replica::handle_link_failure(MonotonicTime /*now*/, NodeIndex node) {
  synchronizer_.handle_link_failure(node);
}

void Replica::write_records(std::uint64_t map_version, WriteRequest write,
                            std::function<void(WriteReply&&)> callback) {
  struct AcceptedWrite {
    std::size_t result_index;
    bool may_acknowledge;
    bool is_guest;
    FlowId flow_id;
  };
  const SyncProgress& progress = synchronizer_.get_progress();
  const PartitionSet held =
      snapshot_.knows_exclusions ? progress.owned | progress.joining : PartitionSet();
  WriteReply reply;
  std::vector<AcceptedWrite> accepted;
  std::vector<SealedRecord> records;
  CellId admitted_home = options_.cell;
  for (std::size_t index = 0; index < write.ids.size(); ++index) {
    reply.results.push_back({.id = write.ids[index]});
    const std::size_t partition_index = get_partition_index(write.records[index].flow_id);
    if (!held[partition_index] || !snapshot_.is_current(partition_index, map_version)) continue;
    const CellId home = get_record_home(write.records[index]);
    if (home != options_.cell && home != admitted_home && !has_guest_space(home)) continue;
    admitted_home = home;
    // A replica that is catching up stores new records too, or it would fall behind again.
    accepted.push_back({index, snapshot_.status.serving[partition_index] && is_map_confirmed(),
                        home != options_.cell, write.records[index].flow_id});
    records.push_back(std::move(write.records[index]));
  }
  queue_.commit_changes(
      [this, callback = std::move(callback), reply = std::move(reply),
       accepted = std::move(accepted),
       insertions = queue_.insert_records(std::move(records))](bool is_durable) mutable {
        for (std::size_t index = 0; index < accepted.size(); ++index) {
          const auto [result_index, may_acknowledge, is_guest, flow_id] = accepted[index];
          const Outcome outcome = count_write(insertions[index], is_durable, is_guest);
          if (!may_acknowledge) continue;
          reply.results[result_index].outcome = outcome;
          if (outcome == Outcome::kStored && !is_guest) acknowledged_ids_.push_back(flow_id);
        }
        callback(std::move(reply));
      });
}

Outcome Replica::count_write(CommitQueue::Insertion insertion, bool is_durable, bool is_guest) {
  using enum CommitQueue::Insertion;
  if (is_durable && insertion == kNew) {
    ++(is_guest ? counters_.guest_write_count : counters_.new_write_count);
    return Outcome::kStored;
  }
  const bool is_stored = is_durable && insertion == kDuplicate;
  if (!is_guest) ++(is_stored ? counters_.repeated_write_count : counters_.failed_write_count);
  if (is_stored) return Outcome::kStored;
  return is_durable && insertion == kConflict ? Outcome::kConflict : Outcome::kUnavailable;
}

void Replica::handle_copy(MonotonicTime now, ConnectionId connection_id, const Request& request,
                          const CopyRequest& copy) {
  auto send_result = [this, connection_id, sent_at = request.sent_at, id = copy.id,
                      record_count = copy.records.size()](bool is_stored) {
    if (!is_stored) counters_.refused_copy_count += record_count;
    output_.send_reply(connection_id, encode_reply({snapshot_.get_map_version(), sent_at,
                                                    CopyReply{id, is_stored}}));
  };
  // A record's expiry time keeps its whole segment on the disk.
  const auto has_valid_expiry = [&](const SealedRecord& record) {
    return is_copyable(record, *request.guest_cell, clock_.get_time(now) + kMaxCellClockDifference);
  };
  if (!snapshot_.status.is_ready || !std::ranges::all_of(copy.records, has_valid_expiry))
    return send_result(false);
  copy_receiver_.write_records(now, copy.records, std::move(send_result));
}

bool Replica::has_guest_space(CellId home) const {
  return queue_.get_index().get_tree(home).compute_total().record_count * kMaxRecordSize <
         storage_.get_free_byte_count();
}

bool Replica::is_map_confirmed() const {
  return has_control_map_ || synchronizer_.get_progress().has_map_of_every_peer;
}

ClusterTime Replica::get_expiry_cutoff(MonotonicTime now) const {
  return std::max(clock_.get_expiry_time(now) - options_.expiry_margin, ClusterTime());
}

void Replica::save_map() {
  queue_.insert_map(links_.get_map());
  queue_.commit_changes([this, version = links_.get_map()->version](bool is_durable) {
    if (is_durable) saved_map_version_ = version;
  });
}

void Replica::update_snapshot_time(MonotonicTime now) {
  snapshot_.status.has_cluster_time = clock_.has_cluster_time();
  snapshot_.clock_offset = clock_.get_offset();
  snapshot_.time_label = clock_.get_label();
  snapshot_.needs_client_time = clock_.needs_requests(now);
  snapshot_.is_time_confirmed = clock_.is_confirmed();
}

void Replica::advance_state(MonotonicTime now) {
  if (copy_sender_) copy_sender_->get_write_tracker().add_writes(now, acknowledged_ids_);
  acknowledged_ids_.clear();
  const bool has_time = clock_.has_cluster_time();
  synchronizer_.set_expiry_cutoff(get_expiry_cutoff(now));
  snapshot_.knows_exclusions = output_.knows_exclusions();
  const bool may_sync = has_time && snapshot_.knows_exclusions;
  if (may_sync) synchronizer_.advance_syncs(now, clock_.get_time(now));

  const SyncProgress& progress = synchronizer_.get_progress();
  const bool is_ready = may_sync && (progress.owned & ~progress.caught_up).none();
  snapshot_.map = links_.get_map();
  snapshot_.complete = progress.complete;
  update_snapshot_time(now);
  if (!progress.is_every_peer_copyable) peer_degraded_at_ = now;
  if (!progress.may_rebuild_first) rebuild_blocked_at_ = now;
  const bool is_map_saved = saved_map_version_ == snapshot_.get_map_version();
  snapshot_.status = {
      .is_ready = is_ready,
      .is_writable = queue_.is_writable() && is_map_confirmed(),
      .has_cluster_time = has_time,
      .serving = progress.caught_up | (is_ready ? progress.joining : PartitionSet()),
      .copyable = is_map_saved && !storage_.has_read_error() ? progress.complete : PartitionSet()};
  // A full disk prevents the catch-up. Records never change, so those that it has are right.
  snapshot_.readable =
      snapshot_.status.serving | (queue_.has_failed_batch() ? progress.owned : PartitionSet());
  if (!snapshot_.knows_exclusions) snapshot_.readable.reset();
}

}  // namespace sigedge::store
