#include "sip/transaction_table.h"

#include <algorithm>

namespace sigedge::sip {
namespace {

// A key, a record and the unused slots of a hash table.
constexpr std::size_t kTransactionRecordSize = 128;
constexpr Duration kTransactionSweepPeriod = 10s;

}  // namespace

TransactionRecord* TransactionTable::find_record(const TransactionKey& key) {
  Segment& segment = get_segment(key);
  const auto entry = segment.find(key);
  return entry == segment.end() ? nullptr : &entry->second;
}

TransactionRecord* TransactionTable::add_record(MonotonicTime now, const TransactionKey& key,
                                                IdentityHash identity, Duration lifetime) {
  if (!memory_.try_acquire(identity, kTransactionRecordSize)) return nullptr;
  const auto [entry, is_new] = get_segment(key).try_emplace(key);
  if (!is_new) release_memory(entry->second);
  entry->second = {.expires_at = now + lifetime, .identity = identity};
  next_sweep_at_ = std::min(next_sweep_at_, now + kTransactionSweepPeriod);
  return &entry->second;
}

void TransactionTable::remove_record(const TransactionKey& key) {
  const auto node = get_segment(key).extract(key);
  if (!node.empty()) release_memory(node.mapped());
}

bool TransactionTable::store_message(TransactionRecord& record,
                                     Bytes TransactionRecord::Messages::*field,
                                     std::string_view message) {
  if (!record.messages) record.messages = std::make_unique<TransactionRecord::Messages>();
  Bytes& stored_message = *record.messages.*field;
  memory_.release(record.identity, stored_message.size());
  const bool is_admitted = memory_.try_acquire(record.identity, message.size());
  stored_message = is_admitted ? copy_bytes(to_byte_view(message)) : Bytes();
  return is_admitted;
}

void TransactionTable::remove_expired_records(MonotonicTime now) {
  if (now < next_sweep_at_) return;
  Segment& segment = segments_[sweep_count_++ % segments_.size()];
  absl::erase_if(segment, [&](const auto& entry) {
    if (entry.second.expires_at > now) return false;
    release_memory(entry.second);
    return true;
  });
  if (segment.empty()) segment = Segment();
  next_sweep_at_ = memory_.get_total_usage() == 0
                       ? kNoDeadline
                       : now + kTransactionSweepPeriod / std::ssize(segments_);
}

void TransactionTable::release_memory(const TransactionRecord& record) {
  std::size_t size = kTransactionRecordSize;
  if (record.messages) {
    size += record.messages->latest_response.size() + record.messages->merged_request.size();
  }
  memory_.release(record.identity, size);
}

}  // namespace sigedge::sip
