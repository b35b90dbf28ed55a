#include "store/synchronizer.h"

namespace sigedge::store {
namespace {

constexpr Duration kSyncRetryDelay = 500ms;

}  // namespace

void Synchronizer::Coverage::remove_partitions(const PartitionSet& partitions) {
  synced &= ~partitions;
  verified &= ~partitions;
  copied &= ~partitions;
}

Synchronizer::Synchronizer(MonotonicTime now, const ReplicaOptions& options, const Storage& storage,
                           CommitQueue& queue, StoreLinks& links)
    : options_(options), storage_(storage), queue_(queue), links_(links), started_at_(now) {}

void Synchronizer::handle_map_change() {
  const PartitionMap& map = *links_.get_map();
  const std::optional<NodeIndex> own_node = map.find_node(options_.name);
  for (auto& [name, peer] : peers_) peer.shared = peer.owned = {};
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
    }
  }
  map_version_ = map.version;

  std::erase_if(peers_, [](const auto& entry) { return entry.second.shared.none(); });
  for (auto& [name, peer] : peers_) peer.coverage.remove_partitions(changed);
  for (Lane& lane : lanes_) {
    lane.coverage.remove_partitions(changed);
    if (lane.coverage.synced.none() ||
        (lane.session && !peers_.contains(lane.session->get_plan().peer_name))) {
      lane.session.reset();
    }
  }
  const PartitionSet retained = progress_.owned | (progress_.joining & ~changed);
  progress_.caught_up &= retained;
  progress_.complete &= retained;
}

void Synchronizer::handle_reply(MonotonicTime now, Reply& reply) {
  for (const Lane& lane : lanes_) {
    if (lane.session) copied_record_count_ += lane.session->handle_reply(now, reply);
  }
}

void Synchronizer::handle_link_failure(NodeIndex node) {
  for (const Lane& lane : lanes_) {
    if (lane.session && lane.session->get_plan().peer_name == links_.get_map()->nodes[node].name) {
      lane.session->set_failed();
    }
  }
}

void Synchronizer::advance_syncs(MonotonicTime now, ClusterTime cluster_time) {
  for (Lane& lane : lanes_) advance_lane(now, cluster_time, lane);
  update_progress();
}

void Synchronizer::advance_lane(MonotonicTime now, ClusterTime cluster_time, Lane& lane) {
  if (lane.session && (lane.session->get_state() != SyncSession::State::kRunning ||
                       lane.session->has_timed_out(now))) {
    finish_session(now, lane);
  }
  if (!lane.session) start_session(now, cluster_time, lane);
  if (!lane.session) return;
  const NodeIndex node = peers_.at(lane.session->get_plan().peer_name).node;
  for (Request::Body& request : lane.session->take_requests(now)) {
    links_.send_request(now, node, std::move(request));
  }
}

void Synchronizer::finish_session(MonotonicTime now, Lane& lane) {
  const std::shared_ptr<SyncSession> session = std::move(lane.session);
  Peer& peer = peers_.at(session->get_plan().peer_name);
  peer.has_timed_out = session->has_timed_out(now);
  peer.last_sync_at = now;
  if (session->get_state() != SyncSession::State::kFinished) {
    peer.retry_at = now + kSyncRetryDelay;
    return;
  }
  peer.coverage.synced |= lane.coverage.synced;
  peer.coverage.verified |= lane.coverage.verified;
  peer.coverage.copied |= lane.coverage.copied;
}

void Synchronizer::start_session(MonotonicTime now, ClusterTime cluster_time, Lane& lane) {
  // Syncs that catch up come first, then those that verify, and then periodic ones.
  enum class Purpose : std::uint8_t { kCatchUp, kVerification, kRepair };
  const auto get_purpose = [&](const Coverage& next, const Coverage& done) {
    const PartitionSet gained = (next.synced & ~done.synced) | (next.copied & ~done.copied);
    if ((gained & ~progress_.caught_up).any()) return Purpose::kCatchUp;
    const bool is_verification = (next.verified & ~done.verified & ~progress_.complete).any();
    return is_verification ? Purpose::kVerification : Purpose::kRepair;
  };
  const MonotonicTime repair_before =
      lane.is_for_moves ? MonotonicTime::min() : now - options_.repair_interval;
  std::pair best_rank(Purpose::kRepair, repair_before);
  const std::string* best_name = nullptr;
  for (const auto& [name, peer] : peers_) {
    const Coverage coverage = predict_coverage(now, lane, peer);
    const std::pair rank(get_purpose(coverage, peer.coverage), peer.last_sync_at);
    if (coverage.synced.none() || rank >= best_rank) continue;
    best_rank = rank;
    best_name = &name;
    lane.coverage = coverage;
  }
  if (best_name == nullptr) return;

  SyncPlan plan{.peer_name = *best_name,
                .partitions = lane.coverage.synced,
                .expiry_cutoff = cluster_time - options_.expiry_margin};
  if (lane.is_for_moves) plan.max_records_per_s = options_.move_records_per_s;
  if (best_rank.first == Purpose::kRepair) {
    plan.skipped_time = cluster_time;
    lane.coverage.verified.reset();
  }
  lane.session =
      std::make_shared<SyncSession>(now, std::move(plan), storage_, queue_, next_request_id_);
}

Synchronizer::Coverage Synchronizer::predict_coverage(MonotonicTime now, const Lane& lane,
                                                      const Peer& peer) const {
  const StoreLink& link = links_.get_link(peer.node);
  if (link.state != LinkState::kUp || link.map_version != map_version_ || now < peer.retry_at) {
    return {};
  }
  const PartitionSet partitions =
      peer.shared & (lane.is_for_moves ? progress_.joining : progress_.owned);
  return {.synced = partitions,
          .verified = now - started_at_ > kOperationTimeout ? partitions : PartitionSet(),
          .copied = partitions & progress_.joining & link.status.copyable};
}

void Synchronizer::update_progress() {
  PartitionSet has_source;  // Unless every other current replica is lost.
  PartitionSet synced_once;
  PartitionSet awaits_reachable_peer;
  PartitionSet unverified;
  PartitionSet uncopied;
  PartitionSet copied_once;
  PartitionSet copied_twice;
  for (const auto& [name, peer] : peers_) {
    has_source |= peer.owned;
    synced_once |= peer.owned & peer.coverage.synced;
    if (links_.get_link(peer.node).state != LinkState::kDown && !peer.has_timed_out) {
      awaits_reachable_peer |= peer.shared & ~peer.coverage.synced;
    }
    unverified |= peer.shared & ~peer.coverage.verified;
    uncopied |= peer.owned & ~peer.coverage.copied;
    copied_twice |= copied_once & peer.coverage.copied;
    copied_once |= peer.coverage.copied;
  }
  progress_.caught_up |= progress_.owned & (synced_once | ~has_source) & ~awaits_reachable_peer;
  progress_.caught_up |= progress_.joining & (copied_twice | ~uncopied);
  progress_.complete |= progress_.caught_up & ~unverified;
}

}  // namespace sigedge::store
