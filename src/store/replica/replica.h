#pragma once

#include "store/copies/copy_receiver.h"
#include "store/copies/copy_sender.h"
#include "store/replica/synchronizer.h"
#include "store/replica/write_rate.h"
#include "store/time/store_clock.h"

namespace sigedge::store {

// Names an incoming connection. The caller chooses it and never reuses it.
using ConnectionId = std::uint64_t;

struct ReceivedRequest {
  ConnectionId connection_id = 0;
  Request request;
};

// The effects of a Replica besides its links. No method may call back into the Replica.
class ReplicaOutput : public GenerationSigner {
 public:
  // The connection may have closed.
  virtual void send_reply(ConnectionId connection_id, Bytes message) = 0;
  // Asks the control plane to store `map` unless it already has that version or a later one. The
  // request may be lost.
  virtual void propose_map(const PartitionMap& map) = 0;
  // Supplies StoredState::time for the next start. A crash may lose the request.
  virtual void save_time(const StoredTime& time) = 0;
  // Whether the administrator has approved the stores and the version of `map`.
  virtual bool is_map_approved(const PartitionMap& /*map*/) { return true; }
  // Until it is true, a requester or peer may be an excluded node, and no record is exchanged.
  [[nodiscard]] virtual bool knows_exclusions() const { return true; }
};

struct ReplicaCounters {
  // The cell's own records in writes, by what became of them.
  std::uint64_t new_write_count = 0;
  std::uint64_t repeated_write_count = 0;
  std::uint64_t failed_write_count = 0;
  std::uint64_t guest_write_count = 0;   // New records of other homes.
  std::uint64_t refused_copy_count = 0;  // Records that a guest cell has to send again.
  std::uint64_t sent_copy_count = 0;
};

// One store node. It performs no I/O and reads no clock. `now` must not decrease between calls. Not
// thread-safe.
class Replica final : private LinkObserver {
 public:
  static constexpr Duration kTickInterval = kCommitInterval;
  // After an outage of shared storage, all replicas find within this time that they can read again.
  static constexpr Duration kMinPeerIntactTime = 10s;

  // `state` is what `storage` holds. The references must outlive the Replica.
  Replica(MonotonicTime now, ClusterTime wall_time, ReplicaOptions options,
          const StoredState& state, Storage& storage, LinkOutput& link_output,
          ReplicaOutput& output);

  // Ignores a null, older or conflicting `map`. Newer maps also arrive from peers.
  void set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) override;
  // As set_map(), for a `map` that the control plane held after this process started.
  void handle_control_map(MonotonicTime now, const std::shared_ptr<const PartitionMap>& map);
  // Copies the cell's records to `partner` from now on, if it is set. Every call has the same
  // `partner_output`, which must outlive the Replica.
  void set_partner(MonotonicTime now, const std::optional<PartnerCell>& partner,
                   LinkOutput& partner_output);
  // Receives the events of the connections that `partner_output` opens, until set_partner().
  [[nodiscard]] StoreLinks& get_partner_links() { return copy_sender_->get_links(); }
  // `request` comes from decode_permitted_request() or decode_guest_request().
  void handle_request(MonotonicTime now, ConnectionId connection_id, Request request);
  // As handle_request() for each. Their writes share a commit.
  void handle_requests(MonotonicTime now, std::vector<ReceivedRequest> requests);
  // Receives the events of the connections that `link_output` opens.
  [[nodiscard]] StoreLinks& get_links() { return links_; }
  // The commit that Storage::start_commit() began has ended. A failed one changed nothing that
  // reads can see.
  void handle_commit(MonotonicTime now, bool is_durable);
  // It matters only while there is no cluster time, and for expiry after a step.
  void set_wall_time(MonotonicTime now, ClusterTime wall_time) {
    clock_.set_wall_time(now, wall_time);
  }
  // Call every kTickInterval.
  void handle_tick(MonotonicTime now);

  // Any of the calls above can change it.
  [[nodiscard]] const ReplicaSnapshot& get_snapshot() const { return snapshot_; }
  // Such a map would give partitions other replicas without a move.
  [[nodiscard]] bool is_conflicting_map(const PartitionMap& map) const;
  // Whether every other replica of its partitions has been complete and readable for some seconds.
  [[nodiscard]] bool have_peers_been_intact(MonotonicTime now) const;
  // Whether SyncProgress::may_rebuild_first has held for some seconds.
  [[nodiscard]] bool may_rebuild_first(MonotonicTime now) const;
  // The error says what the replica is waiting for.
  Result<> check_readiness() const;
  [[nodiscard]] std::optional<ClusterTime> get_cluster_time(MonotonicTime now) const override;
  // Counts the unexpired records of its partitions, in time proportional to the slot count.
  // The second method counts those of other homes, and the first the cell's own.
  [[nodiscard]] std::uint64_t count_records(MonotonicTime now) const;
  [[nodiscard]] std::uint64_t count_guest_records(MonotonicTime now) const;
  // The partner has every acknowledged record that is older than the highest value among the
  // cell's stores. 0 without a partner.
  [[nodiscard]] Duration get_copy_lag(MonotonicTime now) const;
  [[nodiscard]] const ReplicaCounters& get_counters() const { return counters_; }
  [[nodiscard]] const Synchronizer& get_synchronizer() const { return synchronizer_; }

 private:
  void handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) override;
  void handle_link_failure(MonotonicTime now, NodeIndex node) override;
  [[nodiscard]] TimeLabel get_time_label(MonotonicTime /*now*/) const override {
    return clock_.get_label();
  }

  void adopt_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map);
  void write_records(std::uint64_t map_version, WriteRequest write,
                     std::function<void(WriteReply&&)> callback);
  Outcome count_write(CommitQueue::Insertion insertion, bool is_durable, bool is_guest);
  void handle_copy(MonotonicTime now, ConnectionId connection_id, const Request& request,
                   const CopyRequest& copy);
  // Whether the records of `home` take less of the disk than is left for the cell's own.
  [[nodiscard]] bool has_guest_space(CellId home) const;
  // A disk that was rolled back has forgotten the maps under which the replica rejects older
  // writes. The control plane has them, and so has one of each partition's other replicas (I12).
  [[nodiscard]] bool is_map_confirmed() const;
  // Records that expired before it are neither kept nor copied.
  [[nodiscard]] ClusterTime get_expiry_cutoff(MonotonicTime now) const;
  void save_map();
  void update_snapshot_time(MonotonicTime now);
  // Continues the syncs and updates the snapshot.
  void advance_state(MonotonicTime now);

  ReplicaOptions options_;
  const Storage& storage_;
  ReplicaOutput& output_;
  CommitQueue queue_;
  StoreLinks links_;
  StoreClock clock_;
  Synchronizer synchronizer_;
  CopyReceiver copy_receiver_;
  std::optional<CopySender> copy_sender_;
  std::vector<FlowId> acknowledged_ids_;  // Since the latest advance_state().
  ReplicaSnapshot snapshot_;
  ReplicaCounters counters_;
  std::uint64_t saved_map_version_;
  bool has_control_map_ = false;
  MonotonicTime peer_degraded_at_;    // The latest time at which one was not copyable.
  MonotonicTime rebuild_blocked_at_;  // The latest time without SyncProgress::may_rebuild_first.
  MonotonicTime next_maintenance_at_;
  MonotonicTime next_disk_probe_at_;
  MonotonicTime next_proposal_at_;
};

}  // namespace sigedge::store
