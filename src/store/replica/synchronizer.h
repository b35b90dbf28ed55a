#pragma once

#include "store/protocol/store_links.h"
#include "store/replica/replica_options.h"
#include "store/replica/sync_session.h"

namespace sigedge::store {

// How far a replica has come with each of its partitions since its process started.
struct SyncProgress {
  PartitionSet owned;    // It is one of their current replicas.
  PartitionSet joining;  // They are moving here.
  // It has synced with every reachable peer and at least one (I11), or for a joining partition,
  // with 2 current replicas that have the move on disk. Both must have it as copyable, unless one
  // is the departing replica (I12).
  PartitionSet caught_up;
  // It has synced with every peer, so it has each record that it ever acknowledged.
  PartitionSet complete;
  // Its map is at least as new as one that each other replica of its partitions has reported.
  bool has_map_of_every_peer = false;
  bool is_every_peer_copyable = false;  // For each partition of which the peer is a replica too.
  // Each partition has a copyable peer that had all of this replica's records at the latest sync.
  // The other peers are up and follow it in name order, so they keep their databases meanwhile.
  bool may_rebuild_first = false;
};

// Decides which peer a replica syncs with next, for catch-up, anti-entropy and partition moves, and
// derives the replica's progress from the syncs that finished.
class Synchronizer {
 public:
  // The references must outlive it.
  Synchronizer(MonotonicTime now, const ReplicaOptions& options, const Storage& storage,
               CommitQueue& queue, StoreLinks& links);

  // Call it after the map of the links changed.
  void handle_map_change();
  void handle_reply(MonotonicTime now, Reply& reply);
  void handle_link_failure(NodeIndex node);
  // Whether a move to this store waits to learn that `node` has saved the current map.
  [[nodiscard]] bool needs_saved_map_version(NodeIndex node) const;
  // Later syncs skip the records that expired before `cutoff`.
  void set_expiry_cutoff(ClusterTime cutoff) { expiry_cutoff_ = cutoff; }
  // Ends and starts syncs, and sends their requests.
  void advance_syncs(MonotonicTime now, ClusterTime cluster_time);

  [[nodiscard]] const SyncProgress& get_progress() const { return progress_; }
  [[nodiscard]] std::uint64_t get_copied_record_count() const { return copied_record_count_; }

 private:
  // The partitions for which syncs with one peer have finished.
  struct Coverage {
    PartitionSet synced;
    // The sync started after every write that an earlier process had acknowledged was decided.
    PartitionSet verified;
    PartitionSet copied;  // The peer had them as copyable.
    // The peer had their moves on disk, so it had stored every write that it accepted before them.
    PartitionSet fenced;
    PartitionSet matched;  // In the latest sync, the peer had every record of this replica.

    void remove_partitions(const PartitionSet& partitions);
  };

  struct Peer {
    NodeIndex node = 0;
    PartitionSet shared;     // Both nodes hold these.
    PartitionSet owned;      // Those of `shared` of which the peer is a current replica.
    PartitionSet departing;  // Those of `owned` that move away from the peer.
    Coverage coverage;
    MonotonicTime last_sync_at;
    MonotonicTime retry_at;
    bool has_timed_out = false;
    bool has_reported_map = false;
  };

  // Syncs of one kind run one at a time, so that a record is not fetched from two peers.
  struct SyncStream {
    bool is_for_moves = false;
    std::shared_ptr<SyncSession> session;
    Coverage coverage;  // What the session adds if it finishes.
  };

  void advance_stream(MonotonicTime now, ClusterTime cluster_time, SyncStream& stream);
  void finish_session(MonotonicTime now, SyncStream& stream);
  void start_session(MonotonicTime now, ClusterTime cluster_time, SyncStream& stream);
  // Returns what a sync with `peer` that starts now would cover.
  [[nodiscard]] Coverage predict_coverage(MonotonicTime now, const SyncStream& stream,
                                          const Peer& peer) const;
  void update_progress();

  const ReplicaOptions& options_;
  const Storage& storage_;
  CommitQueue& queue_;
  StoreLinks& links_;
  MonotonicTime started_at_;
  ClusterTime expiry_cutoff_;
  std::uint64_t map_version_ = 0;
  std::map<std::string, Peer> peers_;  // By name.
  std::array<SyncStream, 2> streams_{SyncStream{.is_for_moves = false},
                                     SyncStream{.is_for_moves = true}};
  SyncProgress progress_;
  RequestId next_request_id_ = 1;
  std::uint64_t copied_record_count_ = 0;
};

}  // namespace sigedge::store
