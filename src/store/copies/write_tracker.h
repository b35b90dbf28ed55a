#pragma once

#include <map>
#include <span>

#include "store/protocol/store_links.h"

namespace sigedge::store {

// Follows each write that a replica has acknowledged until the partner cell is known to have its
// record: the partition's sender had it at some time, and has since copied all that it had then. A
// quorum need not include the sender, whose own lag therefore does not cover every record
// (journal/1662-a-lag-that-covers-every-write.md). It performs no I/O and reads no clock.
class WriteTracker {
 public:
  // `peer_links` must outlive the tracker.
  WriteTracker(CellId partner, StoreLinks& peer_links) : partner_(partner), links_(peer_links) {}

  void add_writes(MonotonicTime now, std::span<const FlowId> flow_ids);
  // `reply` and `status` are from the store `node` of this cell.
  void handle_read_reply(MonotonicTime now, NodeIndex node, const ReadReply& reply);
  void handle_peer_status(MonotonicTime requested_at, NodeIndex node, const CopyStatus& status);
  // Asks the senders for the records that they have not shown. `copied_until` is by partition, and
  // the replica's own stream has had every record of `synced`.
  void check_writes(MonotonicTime now, std::span<const MonotonicTime> copied_until,
                    const PartitionSet& synced);

  // Returns kNoDeadline if the partner has them all.
  [[nodiscard]] MonotonicTime get_oldest_write_time() const {
    return writes_.empty() ? kNoDeadline : writes_.begin()->second.committed_at;
  }

 private:
  struct Write {
    FlowId flow_id;
    MonotonicTime committed_at;
    MonotonicTime next_read_at;
    MonotonicTime found_at = kNoDeadline;  // On `sender`.
    NodeIndex sender = 0;
  };

  void forget_outdated_indexes();
  [[nodiscard]] bool is_sender(NodeIndex node, std::size_t partition_index) const;
  [[nodiscard]] std::optional<NodeIndex> find_sender(std::size_t partition_index) const;

  CellId partner_;
  StoreLinks& links_;
  std::map<RequestId, Write> writes_;  // In the order of their commits.
  RequestId next_id_ = 1;
  std::uint64_t map_version_ = 0;  // Of the indexes in `writes_`.
  MonotonicTime next_check_at_;
};

}  // namespace sigedge::store
