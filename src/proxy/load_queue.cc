#include "proxy/load_queue.h"

#include "protocol/frames.h"
#include "protocol/limits.h"
#include "proxy/source_key.h"

namespace sigedge::proxy {
namespace {

// The frames are still encrypted, but only a datagram with a fragment is larger than this.
constexpr std::size_t kMaxControlDatagramSize = kDatagramOverhead + FragmentFrame::kEncodedOverhead;
constexpr std::size_t kKeepaliveDatagramSize = kDatagramOverhead + KeepaliveFrame::kEncodedSize;
constexpr std::size_t kMaxHeldDatagramsPerFlow = 2 * kMaxFragmentCount;
// The approximate memory of a held datagram besides its bytes.
constexpr std::size_t kHeldDatagramOverhead = 160;
constexpr Duration kCleanupInterval = 5s;
// The held bytes bound the length of the queues.
constexpr ShareLimits kReadQueueLimits{.capacity = SIZE_MAX};

void queue_read(FairQueue<FlowId>& queue, IdentityHash source, FlowId flow_id) {
  const bool is_queued = queue.try_push(source, 1, std::move(flow_id));
  SIGEDGE_CHECK(is_queued);
}

}  // namespace

// One source can be a carrier's NAT, so its share is large.
LoadQueue::LoadQueue(std::size_t max_held_bytes)
    : held_bytes_({.capacity = max_held_bytes, .max_share = max_held_bytes / 2}),
      message_queue_(kReadQueueLimits),
      keepalive_queue_(kReadQueueLimits) {}

std::optional<DropReason> LoadQueue::hold_datagram(const FlowId& flow_id, const PhonePath& source,
                                                   ByteView datagram) {
  const auto [entry, is_new] = loads_.try_emplace(flow_id);
  Load& load = entry->second;
  if (load.datagrams.size() == kMaxHeldDatagramsPerFlow) return DropReason::kOverload;
  // The held datagram will get a challenge or a resync, which answers this keepalive too. A reply
  // to each would multiply the work of exactly those loads that have waited longest.
  if (datagram.size() == kKeepaliveDatagramSize && !load.datagrams.empty() &&
      load.datagrams.back().source == source) {
    return DropReason::kCoalesced;
  }
  const IdentityHash source_hash = hash_source(source.address.ip);
  if (!held_bytes_.try_acquire(source_hash, datagram.size() + kHeldDatagramOverhead)) {
    if (is_new) loads_.erase(entry);
    return DropReason::kOverload;
  }

  if (datagram.size() > kMaxControlDatagramSize && load.state == LoadState::kQueued) {
    load.state = LoadState::kQueuedWithPriority;
    queue_read(message_queue_, source_hash, flow_id);
  } else if (is_new) {
    queue_read(keepalive_queue_, source_hash, flow_id);
  }
  load.datagrams.push_back({source, copy_bytes(datagram)});
  return std::nullopt;
}

std::optional<FlowId> LoadQueue::start_read(std::size_t max_read_count) {
  for (FairQueue<FlowId>* queue : {&message_queue_, &keepalive_queue_}) {
    while (read_count_ < max_read_count && !queue->is_empty()) {
      const auto load = loads_.find(queue->pop_front());
      if (load == loads_.end() || load->second.state == LoadState::kReading) continue;
      load->second.state = LoadState::kReading;
      ++read_count_;
      return load->first;
    }
  }
  return std::nullopt;
}

std::vector<HeldDatagram> LoadQueue::finish_read(const FlowId& flow_id) {
  auto load = loads_.extract(flow_id);
  SIGEDGE_CHECK(load && load.mapped().state == LoadState::kReading);
  --read_count_;
  for (const HeldDatagram& datagram : load.mapped().datagrams) {
    held_bytes_.release(hash_source(datagram.source.address.ip),
                        datagram.bytes.size() + kHeldDatagramOverhead);
  }
  return std::move(load.mapped().datagrams);
}

void LoadQueue::handle_tick(MonotonicTime now) {
  if (now < next_cleanup_at_) return;
  next_cleanup_at_ = now + kCleanupInterval;
  unusable_flows_ = {};
  if (loads_.empty()) loads_ = {};  // Releases the capacity that a mass takeover needed.
}

}  // namespace sigedge::proxy
