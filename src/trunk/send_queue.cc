#include "trunk/send_queue.h"

#include <utility>

#include "net/buffer.h"

namespace sigedge::trunk {
namespace {

constexpr Duration kMaxAcknowledgementDelay = 4ms;
constexpr std::size_t kMaxWaitingSize = 512;

void for_each_entry(ByteView entries, std::size_t receiver_count, const auto& function) {
  while (!entries.empty()) function(EnvelopeBatch::take_entry(entries, receiver_count));
}

bool is_frame(ByteView message) {
  const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
  return decoded && find_relayed_frame(*decoded) != nullptr;
}

}  // namespace

bool SendQueue::take_outbox(MonotonicTime now) {
  const std::scoped_lock lock(shared_.outbox_mutex);
  if (shared_.outbox.empty()) return false;
  if (unsent_.empty()) {
    write_time_ = now + kMaxAcknowledgementDelay;
    waiting_size_ = 0;
  }
  waiting_size_ += shared_.outbox.size();
  if (std::exchange(shared_.is_outbox_urgent, false) || waiting_size_ >= kMaxWaitingSize) {
    write_time_ = std::min(write_time_, now);
  }
  unsent_.push_back({now, net::take_buffer(shared_.outbox)});
  return true;
}

void SendQueue::write_batch(MonotonicTime now,
                            absl::FunctionRef<void(const EnvelopeBatch::Entry&)> write) {
  Bytes entries = std::move(unsent_.front().entries);
  unsent_.pop_front();
  if (expired_count_ != 0) --expired_count_;
  const Duration link_delay = shared_.link_delay;
  const bool is_link_slow = link_delay > timing::kMaxTrunkDelay;
  for_each_entry(entries, shared_.peer_worker_count, [&](const EnvelopeBatch::Entry& entry) {
    write(entry);
    if (!is_link_slow) release_bytes(entry.envelope);
  });
  if (is_link_slow) in_transit_.push_back({now + link_delay, std::move(entries)});
}

std::size_t SendQueue::remove_expired(MonotonicTime now) {
  for (; !in_transit_.empty() && in_transit_.front().time <= now; in_transit_.pop_front()) {
    for_each_entry(in_transit_.front().entries, shared_.peer_worker_count,
                   [&](const EnvelopeBatch::Entry& entry) { release_bytes(entry.envelope); });
  }
  std::size_t frame_count = 0;
  for (; expired_count_ < unsent_.size() &&
         now - unsent_[expired_count_].time >= timing::kMaxTrunkSendDelay;
       ++expired_count_) {
    Bytes& entries = unsent_[expired_count_].entries;
    Bytes kept;
    for_each_entry(entries, shared_.peer_worker_count, [&](const EnvelopeBatch::Entry& entry) {
      if (is_frame(entry.envelope.message)) {
        release_bytes(entry.envelope);
        ++frame_count;
      } else {
        EnvelopeBatch::append_entry(kept, entry);
      }
    });
    entries = std::move(kept);
  }
  shared_.send_delay = unsent_.empty() ? 0s : now - unsent_.front().time;
  return frame_count;
}

void SendQueue::release_bytes(const Envelope& envelope) {
  for_each_index(envelope.receiver_mask, [&](std::size_t index) {
    auto& count = shared_.get_dequeued_byte_count(envelope.sender_index, index);
    count.store(count.load(std::memory_order_relaxed) + envelope.message.size(),
                std::memory_order_relaxed);
  });
}

}  // namespace sigedge::trunk
