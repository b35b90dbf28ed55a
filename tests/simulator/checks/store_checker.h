#pragma once

#include "simulator/nodes/host.h"
#include "store/disk/storage.h"
#include "store/protocol/messages.h"

namespace sigedge::simulator {

struct World;

// Checks P1, P7, I11 and I12 on the stores' disks and on their replies to proxies. Each method may
// throw a Violation.
class StoreChecker {
 public:
  explicit StoreChecker(World& world) : world_(world) {}

  void record_issue(const SealedRecord& record, CellId home);
  // The grant is being sent to its phone.
  void check_grant(const FlowId& flow_id);
  // Returns nothing if no flow has been granted.
  std::optional<FlowId> choose_granted_flow();
  // A quorum client has concluded that the flow has no record.
  void check_absence(const FlowId& flow_id, CellId cell_id);

  void record_start(const Host& store);
  // Call just before `commit` reaches the disk.
  void check_commit(const Host& store, const store::Commit& commit);
  // A store whose disk has refused its latest batch cannot catch up, and may still return records.
  void check_reply(const Host& store, ByteView message, bool has_refused_batch);
  // Call after the disk of `store` was wiped or rolled back.
  void record_disk_loss(const Host& store);

  // Every live record must be on 2 of its current replicas, less those that lost their disks.
  void check_durability(std::string_view property) const;
  // Returns whether every live record that is on one of its replicas is on all of them.
  [[nodiscard]] bool is_fully_replicated() const;
  // Returns whether any other cell has a quorum of each live record that its home has.
  [[nodiscard]] bool is_fully_copied() const;
  [[nodiscard]] bool may_have_lost_records() const { return lost_disks_.size() >= kQuorumSize; }
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }

 private:
  struct RecordHistory {
    SealedRecord record;
    CellId home{};
    Duration issued_at{};
    bool is_granted = false;
    // By host index: since when the record has been on that disk without interruption.
    std::map<std::size_t, Duration> stored_since;
  };

  // Returns whether the record was granted and has not expired.
  [[nodiscard]] bool is_live(const RecordHistory& history) const;
  // Returns the host indexes of the record's replicas in the latest partition map.
  [[nodiscard]] std::vector<std::size_t> list_replicas(const FlowId& flow_id) const;
  [[nodiscard]] std::size_t count_copies(const FlowId& flow_id) const;
  [[nodiscard]] bool is_on_disk(std::size_t host_index, const FlowId& flow_id) const;
  void check_copy_count(std::string_view property, const RecordHistory& history) const;
  void check_catch_up(const Host& store, const PartitionSet& served_partitions) const;

  World& world_;
  std::map<FlowId, RecordHistory> records_;
  std::vector<FlowId> granted_flow_ids_;
  std::map<std::size_t, Duration> started_at_;  // By host index.
  std::set<std::size_t> lost_disks_;
};

}  // namespace sigedge::simulator
