#include "protocol/wire/trunk_writer.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace sigedge {
namespace {

// Exceeds what one iteration of an unsaturated event loop queues.
constexpr std::size_t kMinTrunkBacklog = std::size_t{1} << 20;
// The share holds what a PBX sends at 500 messages/s until a silent trunk is closed.
constexpr ShareLimits kTrunkBacklogLimits{.capacity = kMaxTrunkQueueSize - 2 * kMinTrunkBacklog,
                                          .max_share = std::size_t{2} << 20};
// Holds the largest message.
constexpr std::size_t kMaxShareOfSlowSocket = std::size_t{96} << 10;

// A retransmitted fragment differs from its original only in extensions. A fragment that a gateway
// has returned is relayed again without a ReturnRequest, and is no retransmission.
std::size_t hash_content(const TrunkMessage& message, ByteView encoding) {
  const RelayedFrame* relayed = find_relayed_frame(message);
  if (relayed == nullptr) return absl::HashOf(to_string_view(encoding));
  return absl::HashOf(message.index(), relayed->endpoint, to_string_view(relayed->frame),
                      relayed->return_request.has_value());
}

}  // namespace

bool TrunkWriter::send_message(const TrunkMessage& message, std::optional<IdentityHash> identity) {
  TrunkMessageBuffer buffer;
  const ByteView encoding = encode_trunk_message(message, buffer);
  std::optional<std::size_t> hash;
  if (identity && has_backlog()) {
    hash = hash_content(message, encoding);
    if (backlog_->hashes.contains(*hash)) return true;
    // All frames expire alike in the queue, so a heavy user must not keep it full.
    if (backlog_->pool.get_usage(*identity) > kMaxShareOfSlowSocket &&
        get_load().send_delay > timing::kMaxTrunkDelay) {
      return false;
    }
    if (!backlog_->pool.try_acquire(*identity, encoding.size())) return false;
  }
  if (!output_->send_trunk_message(trunk_id_, encoding)) return false;
  written_byte_count_ += encoding.size();
  if (hash) {
    backlog_->hashes.insert(*hash);
    backlog_->entries.push_back({*hash, written_byte_count_});
  }
  return true;
}

// TCP needs a timeout and another round trip to recover a lost segment.
bool TrunkWriter::has_timed_out(Duration silence) const {
  return silence > kTrunkSilenceTimeout &&
         silence > kTrunkSilenceTimeout + 3 * std::min(get_load().link_delay, timing::kSendTimeout);
}

bool TrunkWriter::has_backlog() {
  const TrunkLoad load = get_load();
  if (load.queued_byte_count <= kMinTrunkBacklog && load.get_delay() <= timing::kMaxTrunkDelay) {
    backlog_.reset();
    return false;
  }
  if (!backlog_) backlog_ = std::make_unique<Backlog>(Backlog{FifoFairPool(kTrunkBacklogLimits)});
  auto& [pool, entries, hashes] = *backlog_;
  const std::size_t usage = pool.get_total_usage();
  pool.release_oldest(usage - std::min(usage, load.queued_byte_count));
  while (!entries.empty() &&
         entries.front().end_offset + load.queued_byte_count <= written_byte_count_) {
    hashes.erase(entries.front().hash);
    entries.pop_front();
  }
  return true;
}

}  // namespace sigedge
