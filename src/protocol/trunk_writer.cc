#include "protocol/trunk_writer.h"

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
  const ByteView encoding = encode_trunk_message(message, buffer, version_);
  if (encoding.empty()) return false;
  if (identity && has_backlog() && !backlog_->try_acquire(*identity, encoding.size())) return false;
  max_queued_byte_count_ += encoding.size();
  return output_->send_trunk_message(trunk_id_, encoding);
}

bool TrunkWriter::has_backlog() {
  if (max_queued_byte_count_ <= kMinTrunkBacklog) return false;
  max_queued_byte_count_ = output_->get_queued_byte_count(trunk_id_);
  if (max_queued_byte_count_ <= kMinTrunkBacklog) {
    backlog_.reset();
    return false;
  }
  if (!backlog_) backlog_ = std::make_unique<FifoFairPool>(kTrunkBacklogLimits);
  const std::size_t usage = backlog_->get_total_usage();
  backlog_->release_oldest(usage - std::min(usage, max_queued_byte_count_));
  return true;
}

}  // namespace sigedge
