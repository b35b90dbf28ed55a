#include "proxy/flows/load_queue.h"

#include <utility>

#include "protocol/limits.h"
#include "protocol/wire/datagram.h"
#include "proxy/handshake/source_key.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kMaxHeldDatagramsPerFlow = 2 * kMaxFragmentCount;
// The approximate memory of a held datagram besides its bytes.
constexpr std::size_t kHeldDatagramOverhead = 160;
constexpr Duration kCleanupInterval = 5s;
// The held bytes bound the length of the queues.
constexpr ShareLimits kReadQueueLimits{.capacity = SIZE_MAX};

IdentityHash hash_flow_id(const FlowId& flow_id) {
  return hash_identity(to_string_view(flow_id.bytes));
}

// `held` will get a challenge or a resync, which answers `datagram` too. A reply to each would
// multiply the work of exactly those loads that have waited longest.
bool is_repeated_keepalive(const HeldDatagram& held, const HeldDatagram& datagram) {
  const auto get_epoch = [](ByteView bytes) {
    return decode_datagram_header(bytes).value_or(DatagramHeader{}).epoch;
  };
  return get_traffic_class(datagram.bytes) != TrafficClass::kOrdinary &&
         held.source == datagram.source && get_epoch(held.bytes) == get_epoch(datagram.bytes);
}

}  // namespace

// One source can be a carrier's NAT, so its share is large.
LoadQueue::LoadQueue(std::size_t max_held_bytes)
    : held_bytes_({.capacity = max_held_bytes, .max_share = max_held_bytes / 2}),
      message_queue_(kReadQueueLimits),
      keepalive_queue_(kReadQueueLimits) {}

std::optional<DropReason> LoadQueue::hold_datagram(const FlowId& flow_id, IdentityTag identity_tag,
                                                   HeldDatagram datagram) {
  const auto [entry, is_new] = loads_.try_emplace(flow_id);
  Load& load = entry->second;
  if (load.datagrams.size() == kMaxHeldDatagramsPerFlow) return DropReason::kOverload;
  if (!load.datagrams.empty() && is_repeated_keepalive(load.datagrams.back(), datagram)) {
    return DropReason::kCoalesced;
  }
  const std::size_t size = datagram.bytes.size();
  if (load.datagrams.empty()) {
    load.identity_tag = identity_tag;
    load.shares_identity = load_counts_.contains(identity_tag);
  }
  const IdentityHash share = select_share(load, datagram);
  if (!held_bytes_.try_acquire(share, size + kHeldDatagramOverhead)) {
    if (is_new) loads_.erase(entry);
    return DropReason::kOverload;
  }

  if (load.datagrams.empty()) ++load_counts_[identity_tag];
  const TrafficClass traffic_class = get_traffic_class(datagram.bytes);
  queue_read(flow_id, load, share,
             traffic_class == TrafficClass::kOrdinary || traffic_class == TrafficClass::kPathCheck);
  load.datagrams.push_back(std::move(datagram));
  return std::nullopt;
}

void LoadQueue::hold_frame(const FlowId& flow_id, const EndpointId& endpoint, ByteView frame) {
  const auto entry = loads_.find(flow_id);
  if (entry != loads_.end() && entry->second.frames.size() == kMaxHeldDatagramsPerFlow) return;
  if (!held_bytes_.try_acquire(hash_flow_id(flow_id), frame.size() + kHeldDatagramOverhead)) return;
  Load& load = loads_[flow_id];
  queue_read(flow_id, load, hash_flow_id(flow_id), /*has_priority=*/true);
  load.frames.push_back({endpoint, copy_bytes(frame)});
}

std::optional<FlowId> LoadQueue::start_read(std::size_t max_read_count,
                                            std::size_t max_routine_count) {
  for (FairQueue<FlowId>* queue : {&message_queue_, &keepalive_queue_}) {
    while (read_count_ < max_read_count && !queue->is_empty()) {
      const auto load = loads_.find(queue->pop_front());
      if (load == loads_.end() || load->second.state != LoadState::kQueued) continue;
      load->second.state = LoadState::kReading;
      ++read_count_;
      return load->first;
    }
    max_read_count = std::min(
        max_read_count, max_routine_count - std::min(max_routine_count, deferred_records_.size()));
  }
  return std::nullopt;
}

bool LoadQueue::try_defer_record(const SealedRecord& sealed) {
  Load& load = loads_.at(sealed.flow_id);
  if (load.has_priority) return false;
  load.state = LoadState::kDeferred;
  --read_count_;
  deferred_records_.push_back(sealed);
  return true;
}

std::optional<SealedRecord> LoadQueue::take_deferred_record() {
  while (!deferred_records_.empty()) {
    SealedRecord sealed = std::move(deferred_records_.front());
    deferred_records_.pop_front();
    const auto load = loads_.find(sealed.flow_id);
    if (load != loads_.end() && load->second.state == LoadState::kDeferred) return sealed;
  }
  return std::nullopt;
}

HeldInputs LoadQueue::finish_load(const FlowId& flow_id) {
  auto load = loads_.extract(flow_id);
  SIGEDGE_CHECK(load && load.mapped().state >= LoadState::kReading);
  if (load.mapped().state == LoadState::kReading) --read_count_;
  if (!load.mapped().datagrams.empty() && --load_counts_[load.mapped().identity_tag] == 0) {
    load_counts_.erase(load.mapped().identity_tag);
  }
  for (const HeldDatagram& datagram : load.mapped().datagrams) {
    held_bytes_.release(select_share(load.mapped(), datagram),
                        datagram.bytes.size() + kHeldDatagramOverhead);
  }
  for (const HeldFrame& frame : load.mapped().frames) {
    held_bytes_.release(hash_flow_id(flow_id), frame.bytes.size() + kHeldDatagramOverhead);
  }
  return {std::move(load.mapped().datagrams), std::move(load.mapped().frames)};
}

IdentityHash LoadQueue::select_share(const Load& load, const HeldDatagram& datagram) {
  return load.shares_identity ? IdentityHash{static_cast<std::uint64_t>(load.identity_tag)}
                              : hash_source(datagram.source.address.ip);
}

void LoadQueue::queue_read(const FlowId& flow_id, Load& load, IdentityHash source,
                           bool has_priority) {
  const bool gains_priority = has_priority && !std::exchange(load.has_priority, true);
  if (load.state == LoadState::kReading || (load.state != LoadState::kNew && !gains_priority))
    return;
  load.state = LoadState::kQueued;
  const bool is_queued =
      (has_priority ? message_queue_ : keepalive_queue_).try_push(source, 1, FlowId{flow_id});
  SIGEDGE_CHECK(is_queued);
}

void LoadQueue::handle_tick(MonotonicTime now) {
  if (now < next_cleanup_at_) return;
  next_cleanup_at_ = now + kCleanupInterval;
  unusable_flows_ = {};
  if (!loads_.empty()) return;
  // Releases the capacity that a mass takeover needed.
  loads_ = {};
  load_counts_ = {};
}

}  // namespace sigedge::proxy
