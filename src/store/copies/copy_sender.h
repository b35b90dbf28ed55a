#pragma once

#include <deque>

#include "store/copies/copy_session.h"
#include "store/copies/write_tracker.h"
#include "store/replica/query.h"

namespace sigedge::store {

struct PartnerCell {
  CellId id{};
  // From the cell map. The partner's partition map adds its other stores.
  std::vector<StoreNode> seed_stores;

  friend bool operator==(const PartnerCell&, const PartnerCell&) = default;
};

// Copies a replica's share of its cell's records to the partner (docs/store.md). A partition's
// sender is its first replica that reaches the partner. It streams the records that it commits, and
// a CopySession sends those that no stream delivered. It performs no I/O and reads no clock.
class CopySender final : private LinkObserver {
 public:
  // `digests` and `peer_links` are those of the replica `own_name` in the cell `home`. The
  // references must outlive the sender.
  CopySender(MonotonicTime now, std::string own_name, CellId home, PartnerCell partner,
             const Storage& storage, const DigestTree& digests, StoreLinks& peer_links,
             LinkOutput& partner_output);

  // Call it before destroying a sender whose `partner_output` stays in use.
  void close_connections(MonotonicTime now);
  // `records` have just reached the disk.
  void add_records(MonotonicTime now, const std::vector<SealedRecord>& records);
  // `status` is from the store `node` of this cell.
  void handle_peer_status(MonotonicTime requested_at, NodeIndex node, const CopyStatus& status);
  // Call it periodically. `caught_up` has the partitions of which the replica is a current and
  // caught-up one.
  void handle_tick(MonotonicTime now, ClusterTime time, const PartitionSet& caught_up);

  // Receives the events of the connections that `partner_output` opens.
  [[nodiscard]] StoreLinks& get_links() { return links_; }
  [[nodiscard]] WriteTracker& get_write_tracker() { return write_tracker_; }
  [[nodiscard]] const PartnerCell& get_partner() const { return partner_; }
  [[nodiscard]] CopyProgress get_progress() const;
  // The partner has every record that this replica had acknowledged at the returned time, or that
  // the senders of `partitions` had then.
  [[nodiscard]] MonotonicTime get_copied_until(const PartitionSet& partitions) const {
    return std::min(get_stream_position(partitions), write_tracker_.get_oldest_write_time());
  }
  // Returns the number of records that were sent since the previous call.
  std::uint64_t take_sent_record_count() { return std::exchange(sent_record_count_, 0); }

 private:
  struct Batch {
    MonotonicTime queued_at;  // Of its first record.
    std::vector<SealedRecord> records;
    RequestId id = 0;  // This and the following are set once it is sent.
    std::string store_name;
    MonotonicTime sent_at;
  };

  void set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) override;
  void handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) override;
  void handle_link_failure(MonotonicTime now, NodeIndex node) override;
  [[nodiscard]] std::optional<ClusterTime> get_cluster_time(MonotonicTime /*now*/) const override {
    return std::nullopt;
  }

  [[nodiscard]] MonotonicTime get_stream_position(const PartitionSet& partitions) const;
  void connect_to_seeds(MonotonicTime now);
  // Returns the partitions for which the partner's store `node` acknowledges writes.
  [[nodiscard]] PartitionSet get_writable_partitions(NodeIndex node) const;
  // Returns the store that gets the next records, which need not be a replica of theirs.
  std::optional<NodeIndex> select_receiver(MonotonicTime now);
  void assign_partitions(MonotonicTime now, const PartitionSet& caught_up);
  void advance_stream(MonotonicTime now);
  void restart_stream();
  void advance_session(MonotonicTime now);
  void start_session(MonotonicTime now);
  void send_request(MonotonicTime now, NodeIndex node, Request::Body body);

  std::string own_name_;
  CellId home_;
  PartnerCell partner_;
  const Storage& storage_;
  const DigestTree& digests_;
  const StoreLinks& peer_links_;
  StoreLinks links_;
  WriteTracker write_tracker_;
  ClusterTime time_;  // As of the latest tick.
  RequestId next_request_id_ = 1;
  std::uint64_t sent_record_count_ = 0;
  MonotonicTime next_seed_attempt_at_;
  std::size_t receiver_index_ = 0;
  std::map<std::string, MonotonicTime> failed_at_;  // By the name of a receiver.

  PartitionSet eligible_;  // It could be their sender.
  PartitionSet assigned_;  // It is their sender.
  // The stream has had each of their records since the start of a session that has finished.
  PartitionSet synced_;
  std::array<MonotonicTime, kPartitionCount> copied_until_;

  std::deque<Batch> batches_;  // Unacknowledged, in order.

  std::optional<CopySession> session_;
  PartitionSet session_coverage_;  // What the session adds to `synced_` if it finishes.
  MonotonicTime session_started_at_;
  MonotonicTime next_session_at_;
  std::size_t session_target_ = 0;
};

}  // namespace sigedge::store
