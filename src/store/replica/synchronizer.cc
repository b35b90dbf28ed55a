#include "store/replica/synchronizer.h"

namespace sigedge::store {
namespace {

constexpr Duration kSyncRetryDelay = 500ms;

}  // namespace

void Synchronizer::Coverage::remove_partitions(const PartitionSet& partitions) {
  synced &= ~partitions;
  verified &= ~partitions;
  copied &= ~partitions;
  fenced &= ~partitions;
  matched &= ~partitions;
}

Synchronizer::Synchronizer(MonotonicTime now, const ReplicaOptions& options, const Storage& storage,
                           CommitQueue& queue, StoreLinks& links)
    : options_(options), storage_(storage), queue_(queue), links_(links), started_at_(now) {}

void Synchronizer::handle_map_change() {
  const PartitionMap& map = *links_.get_map();
  const std::optional<NodeIndex> own_node = map.find_node(options_.name);
  for (auto& [name, peer] : peers_) peer.shared = peer.owned = peer.departing = {};
  PartitionSet changed;
  progress_.owned = progress_.joining = {};
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    const Partition& partition = map.partitions[index];
    changed[index] = partition.version > map_version_;
    const std::vector<NodeIndex> holders = map.get_holders(index);
    if (std::find(holders.begin(), holders.end(), own_node) == holders.end()) continue;
    for (const NodeIndex node : holders) {
      const bool is_joining = partition.move && partition.move->joining == node;
      if (node == own_node) {
        (is_joining ? progress_.joining : progress_.owned).set(index);
        continue;
      }
      Peer& peer = peers_[map.nodes[node].name];
      peer.node = node;
      peer.shared.set(index);
      peer.owned[index] = !is_joining;
      peer.departing[index] = partition.move && partition.move->departing == node;
    }
  }
  map_version_ = map.version;

  std::erase_if(peers_, [](const auto& entry) { return entry.second.shared.none(); });
  for (auto& [name, peer] : peers_) peer.coverage.remove_partitions(changed);
  for (SyncStream& stream : streams_) {
    stream.coverage.remove_partitions(changed);
    if (stream.coverage.synced.none() ||
        (stream.session && !peers_.contains(stream.session->get_plan().peer_name))) {
      stream.session.reset();
    }
  }
  const PartitionSet retained = progress_.owned | (progress_.joining & ~changed);
  progress_.caught_up &= retained;
  progress_.complete &= retained;
}

void Synchronizer::handle_reply(MonotonicTime now, Reply& reply) {
  for (const SyncStream& stream : streams_) {
    if (stream.session) copied_record_count_ += stream.session->handle_reply(now, reply);
  }
}

void Synchronizer::handle_link_failure(NodeIndex node) {
  for (const SyncStream& stream : streams_) {
    if (stream.session &&
        stream.session->get_plan().peer_name == links_.get_map()->nodes[node].name) {
      stream.session->set_failed();
    }
  }
}

bool Synchronizer::needs_saved_map_version(NodeIndex node) const {
  const auto peer = peers_.find(links_.get_map()->nodes[node].name);
  const StoreLink& link = links_.get_link(node);
  return peer != peers_.end() && link.saved_map_version != map_version_ &&
         (peer->second.shared & progress_.joining & ~link.status.copyable).any();
}

void Synchronizer::advance_syncs(MonotonicTime now, ClusterTime cluster_time) {
  for (SyncStream& stream : streams_) advance_stream(now, cluster_time, stream);
  update_progress();
}

void Synchronizer::advance_stream(MonotonicTime now, ClusterTime cluster_time, SyncStream& stream) {
  if (stream.session && (stream.session->get_state() != SyncSession::State::kRunning ||
                         stream.session->has_timed_out(now))) {
    finish_session(now, stream);
  }
  if (!stream.session) start_session(now, cluster_time, stream);
  if (!stream.session) return;
  const NodeIndex node = peers_.at(stream.session->get_plan().peer_name).node;
  for (Request::Body& request : stream.session->take_requests(now)) {
    links_.send_request(now, node, std::move(request));
  }
}

void Synchronizer::finish_session(MonotonicTime now, SyncStream& stream) {
  const std::shared_ptr<SyncSession> session = std::move(stream.session);
  Peer& peer = peers_.at(session->get_plan().peer_name);
  peer.has_timed_out = session->has_timed_out(now);
  peer.last_sync_at = now;
  peer.coverage.matched &= ~stream.coverage.synced;
  if (session->get_state() != SyncSession::State::kFinished) {
    peer.retry_at = now + kSyncRetryDelay;
    return;
  }
  peer.coverage.synced |= stream.coverage.synced;
  peer.coverage.verified |= stream.coverage.verified;
  peer.coverage.copied |= stream.coverage.copied;
  peer.coverage.fenced |= stream.coverage.fenced;
  if (!session->has_unmatched_range()) peer.coverage.matched |= stream.coverage.synced;
}

void Synchronizer::start_session(MonotonicTime now, ClusterTime cluster_time, SyncStream& stream) {
  // Syncs that catch up come first, then those that verify, and then periodic ones.
  enum class Purpose : std::uint8_t { kCatchUp, kVerification, kRepair };
  const auto get_purpose = [&](const Coverage& next, const Coverage& done) {
    const PartitionSet gained =
        (next.synced & ~done.synced) | (next.copied & ~done.copied) | (next.fenced & ~done.fenced);
    if ((gained & ~progress_.caught_up).any()) return Purpose::kCatchUp;
    const bool is_verification = (next.verified & ~done.verified & ~progress_.complete).any();
    return is_verification ? Purpose::kVerification : Purpose::kRepair;
  };
  const MonotonicTime repair_before =
      stream.is_for_moves ? MonotonicTime::min() : now - options_.repair_interval;
  std::pair best_rank(Purpose::kRepair, repair_before);
  const std::string* best_name = nullptr;
  for (const auto& [name, peer] : peers_) {
    const Coverage coverage = predict_coverage(now, stream, peer);
    const std::pair rank(get_purpose(coverage, peer.coverage), peer.last_sync_at);
    if (coverage.synced.none() || rank >= best_rank) continue;
    best_rank = rank;
    best_name = &name;
    stream.coverage = coverage;
  }
  if (best_name == nullptr) return;

  SyncPlan plan{.peer_name = *best_name,
                .partitions = stream.coverage.synced,
                .expiry_cutoff = expiry_cutoff_};
  if (stream.is_for_moves) plan.max_records_per_s = options_.move_records_per_s;
  if (best_rank.first == Purpose::kRepair) {
    plan.skipped_time = cluster_time;
    stream.coverage.verified.reset();
  }
  stream.session =
      std::make_shared<SyncSession>(now, std::move(plan), storage_, queue_, next_request_id_);
}

Synchronizer::Coverage Synchronizer::predict_coverage(MonotonicTime now, const SyncStream& stream,
                                                      const Peer& peer) const {
  const StoreLink& link = links_.get_link(peer.node);
  if (link.state != LinkState::kUp || link.map_version != map_version_ || now < peer.retry_at) {
    return {};
  }
  const PartitionSet partitions =
      peer.shared & (stream.is_for_moves ? progress_.joining : progress_.owned);
  const PartitionSet moving = partitions & progress_.joining;
  const PartitionSet copyable = moving & link.status.copyable;
  return {.synced = partitions,
          .verified = now - started_at_ > kOperationTimeout ? partitions : PartitionSet(),
          .copied = copyable,
          .fenced = link.saved_map_version == map_version_ ? moving : copyable};
}

void Synchronizer::update_progress() {
  PartitionSet has_source;  // Unless every other current replica is lost.
  PartitionSet synced_once;
  PartitionSet awaits_reachable_peer;
  PartitionSet unverified;
  PartitionSet uncopied;
  PartitionSet copied_once;
  PartitionSet copied_twice;
  PartitionSet copied_from_departing;
  PartitionSet copied_from_remaining;
  PartitionSet replaceable;
  bool precedes_degraded_peers = true;
  progress_.has_map_of_every_peer = true;
  progress_.is_every_peer_copyable = true;
  for (auto& [name, peer] : peers_) {
    const StoreLink& link = links_.get_link(peer.node);
    peer.has_reported_map |= link.state == LinkState::kUp && link.map_version <= map_version_;
    progress_.has_map_of_every_peer &= peer.has_reported_map || peer.owned.none();
    const bool is_up = link.state == LinkState::kUp;
    const bool is_copyable = (peer.owned & ~link.status.copyable).none();
    progress_.is_every_peer_copyable &= is_up && is_copyable;
    precedes_degraded_peers &= is_up && (is_copyable || options_.name < name);
    if (!is_up) peer.coverage.matched.reset();  // It may return with another disk.
    replaceable |= peer.owned & link.status.copyable & peer.coverage.matched;
    has_source |= peer.owned;
    synced_once |= peer.owned & peer.coverage.synced;
    if (link.state != LinkState::kDown && !peer.has_timed_out) {
      awaits_reachable_peer |= peer.shared & ~peer.coverage.synced;
    }
    unverified |= peer.shared & ~peer.coverage.verified;
    uncopied |= peer.owned & ~peer.coverage.fenced;
    copied_from_departing |= peer.departing & peer.coverage.fenced;
    copied_from_remaining |= ~peer.departing & peer.coverage.fenced;
    copied_twice |= copied_once & peer.coverage.copied;
    copied_once |= peer.coverage.copied;
  }
  progress_.is_every_peer_copyable &= (progress_.owned & ~has_source).none();
  progress_.may_rebuild_first = precedes_degraded_peers && (progress_.owned & ~replaceable).none();
  progress_.caught_up |= progress_.owned & (synced_once | ~has_source) & ~awaits_reachable_peer;
  // With all of the departing replica's records, a move reduces no record's number of copies.
  progress_.caught_up |= progress_.joining & (copied_twice | ~uncopied |
                                              (copied_from_departing & copied_from_remaining));
  progress_.complete |= progress_.caught_up & ~unverified;
}

}  // namespace sigedge::store
