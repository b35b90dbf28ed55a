#pragma once

#include <set>

#include "store/replica/replica.h"

namespace sigedge::store {

// The contents of a simulated disk. Copy it for a snapshot, and assign to it to roll back or wipe.
struct MemoryDisk {
  StoredState state;
  std::map<FlowId, SealedRecord> records;
  std::set<FlowId> unreadable_flow_ids;
  std::uint64_t free_byte_count = UINT64_MAX;
};

// One process's access to a MemoryDisk. A commit stays pending until the test ends it.
class MemoryStorage final : public Storage {
 public:
  explicit MemoryStorage(MemoryDisk& disk) : disk_(disk) {}

  [[nodiscard]] Result<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const override {
    std::vector<std::optional<SealedRecord>> records;
    for (const FlowId& flow_id : flow_ids) {
      if (disk_.unreadable_flow_ids.contains(flow_id)) return make_error("I/O error");
      const auto entry = disk_.records.find(flow_id);
      records.push_back(entry == disk_.records.end() ? std::nullopt : std::optional(entry->second));
    }
    return records;
  }

  [[nodiscard]] Result<std::vector<SealedRecord>> scan_bucket(
      const FlowId& first, std::size_t max_count) const override {
    std::vector<SealedRecord> records;
    for (auto entry = disk_.records.lower_bound(first); entry != disk_.records.end(); ++entry) {
      if (get_bucket(entry->first) != get_bucket(first) || records.size() == max_count) break;
      if (disk_.unreadable_flow_ids.contains(entry->first)) return make_error("I/O error");
      records.push_back(entry->second);
    }
    return records;
  }

  [[nodiscard]] bool has_read_error() const override { return !disk_.unreadable_flow_ids.empty(); }

  [[nodiscard]] std::uint64_t get_free_byte_count() const override { return disk_.free_byte_count; }

  void start_commit(std::shared_ptr<const Commit> commit) override {
    SIGEDGE_CHECK(!pending_commit_);
    pending_commit_ = std::move(commit);
  }

  [[nodiscard]] bool has_pending_commit() const { return pending_commit_ != nullptr; }
  [[nodiscard]] const Commit& get_pending_commit() const { return *pending_commit_; }

  // Ends the pending commit. The caller then passes `is_durable` to Replica::handle_commit().
  void finish_commit(bool is_durable) {
    const std::shared_ptr<const Commit> commit = std::exchange(pending_commit_, nullptr);
    if (!is_durable) return;
    if (const std::optional<SegmentId> segment = commit->expired_segment) {
      std::erase_if(disk_.records,
                    [&](const auto& entry) { return get_segment(entry.first) == segment; });
      std::erase_if(disk_.state.digests, [&](const auto& entry) {
        return entry.first.bucket / kBucketsPerSegment == segment;
      });
    }
    for (const SealedRecord& record : commit->records) disk_.records[record.flow_id] = record;
    for (const auto& [bucket, digest] : commit->digests) disk_.state.digests[bucket] = digest;
    if (commit->map) disk_.state.map = commit->map;
  }

 private:
  MemoryDisk& disk_;
  std::shared_ptr<const Commit> pending_commit_;
};

// Saves the time on `disk` at once, and signs with a text that anybody can write.
class MemoryTimeOutput : public ReplicaOutput {
 public:
  MemoryTimeOutput(MemoryDisk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

  static StoreSignature make_signature(const std::string& name, std::uint64_t number) {
    return {name, copy_bytes(to_byte_view(fmt::format("{} has generation {}", name, number)))};
  }

  void save_time(const StoredTime& time) override { disk_.state.time = time; }
  [[nodiscard]] Bytes sign_generation(std::uint64_t number) const override {
    return make_signature(name_, number).value;
  }
  [[nodiscard]] bool verify_generation(std::uint64_t number,
                                       const StoreSignature& signature) const override {
    return signature == make_signature(signature.store_name, number);
  }

 private:
  MemoryDisk& disk_;
  std::string name_;
};

}  // namespace sigedge::store
