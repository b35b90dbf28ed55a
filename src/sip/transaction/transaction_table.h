#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/fair_pool.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {

// Keeps a `State` for each recent transaction. Each identity has a share of its memory.
template <typename State>
class TransactionTable {
 public:
  struct Record : State {
    MonotonicTime expires_at;
    IdentityHash identity{};
    std::uint32_t heap_size = 0;
  };

  // Segments grow and are swept one at a time, so that a large table does not stall its thread.
  TransactionTable(ShareLimits byte_limits, std::size_t segment_count)
      : memory_(byte_limits), segments_(segment_count) {}

  // A result is valid until a record is added or removed. It may have expired since the last sweep.
  Record* find_record(const TransactionKey& key) {
    Segment& segment = get_segment(key);
    const auto entry = segment.find(key);
    return entry == segment.end() ? nullptr : &entry->second;
  }

  // Starts to load what find_record() and add_record() need into the cache.
  void prefetch_record(const TransactionKey& key, IdentityHash identity) {
    get_segment(key).prefetch(key);
    memory_.prefetch_usage(identity);
  }

  // Visits the whole table.
  [[nodiscard]] bool has_matching_record(auto predicate) const {
    return std::ranges::any_of(segments_, [&](const Segment& segment) {
      return std::ranges::any_of(segment,
                                 [&](const auto& entry) { return predicate(entry.second); });
    });
  }

  // Replaces any record of `key`. Returns nullptr if the identity's share is exhausted.
  Record* add_record(MonotonicTime now, const TransactionKey& key, IdentityHash identity,
                     Duration lifetime) {
    if (!memory_.try_acquire(identity, kRecordSize)) return nullptr;
    const auto [entry, is_new] = get_segment(key).try_emplace(key);
    if (!is_new) release_memory(entry->second);
    entry->second = {State(), now + lifetime, identity};
    next_sweep_at_ = std::min(next_sweep_at_, now + kSweepPeriod);
    return &entry->second;
  }

  void remove_record(const TransactionKey& key) {
    const auto node = get_segment(key).extract(key);
    if (!node.empty()) release_memory(node.mapped());
  }

  // Accounts for `heap_size` bytes that `record` owns, instead of the previous amount. Returns
  // false, and accounts for none, if the share is exhausted.
  bool set_heap_size(Record& record, std::size_t heap_size) {
    memory_.release(record.identity, record.heap_size);
    const bool is_admitted = memory_.try_acquire(record.identity, heap_size);
    record.heap_size = is_admitted ? static_cast<std::uint32_t>(heap_size) : 0;
    return is_admitted;
  }

  void remove_expired_records(MonotonicTime now) {
    if (now < next_sweep_at_) return;
    // A caller with a periodic timer can be late by several segments.
    const Duration interval = kSweepPeriod / std::ssize(segments_);
    const std::int64_t due_count = (now - next_sweep_at_) / interval + 1;
    for (auto count = std::min<std::int64_t>(due_count, std::ssize(segments_)); count > 0;
         --count) {
      sweep_segment(now, segments_[sweep_count_++ % segments_.size()]);
    }
    next_sweep_at_ =
        memory_.get_total_usage() == 0 ? kNoDeadline : next_sweep_at_ + due_count * interval;
  }

  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_sweep_at_; }

 private:
  using Segment = absl::flat_hash_map<TransactionKey, Record>;

  // A key, a record and the unused slots of a hash table.
  static constexpr std::size_t kRecordSize = 128;
  static constexpr Duration kSweepPeriod = 10s;

  Segment& get_segment(const TransactionKey& key) { return segments_[key.hash % segments_.size()]; }

  void sweep_segment(MonotonicTime now, Segment& segment) {
    absl::erase_if(segment, [&](const auto& entry) {
      if (entry.second.expires_at > now) return false;
      release_memory(entry.second);
      return true;
    });
    if (segment.empty()) segment = Segment();
  }

  void release_memory(const Record& record) {
    memory_.release(record.identity, kRecordSize + record.heap_size);
  }

  FairPool memory_;
  std::vector<Segment> segments_;
  std::size_t sweep_count_ = 0;
  MonotonicTime next_sweep_at_ = kNoDeadline;
};

}  // namespace sigedge::sip
