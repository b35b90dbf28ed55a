#include "protocol/trunk_writer.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace sigedge {
namespace {

// Exceeds what one iteration of an unsaturated event loop queues.
constexpr std::size_t kMinTrunkBacklog = std::size_t{1} << 20;
// The share holds what a PBX sends at 500 messages/s until a silent trunk is closed.
constexpr ShareLimits kTrunkBacklogLimits{.capacity = kMaxTrunkQueueSize - 2 * kMinTrunkBacklog,
                                          .max_share = std::size_t{2} << 20};

}  // namespace

bool TrunkWriter::send_message(const TrunkMessage& message, std::optional<IdentityHash> identity) {
  TrunkMessageBuffer buffer;
  const ByteView encoding = encode_trunk_message(message, buffer);
  std::optional<std::size_t> hash;
  if (identity && has_backlog()) {
    hash = absl::Hash<std::string_view>()(to_string_view(encoding));
    if (backlog_->hashes.contains(*hash)) return true;
    if (!backlog_->pool.try_acquire(*identity, encoding.size())) return false;
  }
  if (!output_->send_trunk_message(trunk_id_, encoding)) return false;
  written_byte_count_ += encoding.size();
  max_queued_byte_count_ += encoding.size();
  if (hash) {
    backlog_->hashes.insert(*hash);
    backlog_->entries.push_back({*hash, written_byte_count_});
  }
  return true;
}

bool TrunkWriter::has_backlog() {
  if (max_queued_byte_count_ <= kMinTrunkBacklog) return false;
  max_queued_byte_count_ = output_->get_queued_byte_count(trunk_id_);
  if (max_queued_byte_count_ <= kMinTrunkBacklog) {
    backlog_.reset();
    return false;
  }
  if (!backlog_) backlog_ = std::make_unique<Backlog>(Backlog{FifoFairPool(kTrunkBacklogLimits)});
  auto& [pool, entries, hashes] = *backlog_;
  const std::size_t usage = pool.get_total_usage();
  pool.release_oldest(usage - std::min(usage, max_queued_byte_count_));
  while (!entries.empty() &&
         entries.front().end_offset + max_queued_byte_count_ <= written_byte_count_) {
    hashes.erase(entries.front().hash);
    entries.pop_front();
  }
  return true;
}

}  // namespace sigedge
