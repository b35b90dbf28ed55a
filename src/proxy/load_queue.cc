#include "proxy/load_queue.h"

#include "protocol/frames.h"
#include "protocol/limits.h"

namespace sigedge::proxy {
namespace {

// The frames are still encrypted, but only a datagram with a fragment is larger than this.
constexpr std::size_t kMaxControlDatagramSize = kDatagramOverhead + FragmentFrame::kEncodedOverhead;
constexpr std::size_t kKeepaliveDatagramSize = kDatagramOverhead + KeepaliveFrame::kEncodedSize;
constexpr std::size_t kMaxHeldDatagramsPerFlow = 2 * kMaxFragmentCount;
// The approximate memory of a held datagram besides its bytes.
constexpr std::size_t kHeldDatagramOverhead = 160;
constexpr Duration kCleanupInterval = 5s;

}  // namespace

std::optional<DropReason> LoadQueue::hold_datagram(const FlowId& flow_id, const PhonePath& source,
                                                   ByteView datagram) {
  if (datagram.size() + kHeldDatagramOverhead > available_bytes_) return DropReason::kOverload;
  Load& load = loads_[flow_id];
  if (load.datagrams.size() == kMaxHeldDatagramsPerFlow) return DropReason::kOverload;
  // The held datagram will get a challenge or a resync, which answers this keepalive too. A reply
  // to each would multiply the work of exactly those loads that have waited longest.
  if (datagram.size() == kKeepaliveDatagramSize && !load.datagrams.empty() &&
      load.datagrams.back().source == source) {
    return DropReason::kCoalesced;
  }

  if (datagram.size() > kMaxControlDatagramSize && load.state == LoadState::kQueued) {
    load.state = LoadState::kQueuedWithPriority;
    message_queue_.push_back(flow_id);
  } else if (load.datagrams.empty()) {
    keepalive_queue_.push_back(flow_id);
  }
  load.datagrams.push_back({source, copy_bytes(datagram)});
  available_bytes_ -= datagram.size() + kHeldDatagramOverhead;
  return std::nullopt;
}

std::optional<FlowId> LoadQueue::start_read(std::size_t max_read_count) {
  for (std::deque<FlowId>* queue : {&message_queue_, &keepalive_queue_}) {
    while (read_count_ < max_read_count && !queue->empty()) {
      const auto load = loads_.find(queue->front());
      queue->pop_front();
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
    available_bytes_ += datagram.bytes.size() + kHeldDatagramOverhead;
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
