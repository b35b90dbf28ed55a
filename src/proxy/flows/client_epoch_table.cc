#include "proxy/flows/client_epoch_table.h"

#include <algorithm>
#include <utility>

#include "protocol/flow_id.h"

namespace sigedge::proxy {

void ClientEpochTable::promote_candidate(Flow& flow) {
  Entry& entry = segments_[get_segment_index(flow)].at(&flow);
  entry.current = entry.candidate;
  flow.window = std::exchange(entry.candidate_window, DenseReplayWindow(flow.window.get_highest()));
  flow.keys.epoch_number = 0;
  flow.has_path = flow.was_displaced = false;
  ++promotion_count_;
}

void ClientEpochTable::remove_flow(const Flow& flow) {
  if (flow.is_resumed) segments_[get_segment_index(flow)].erase(&flow);
}

std::uint32_t ClientEpochTable::get_highest(const Flow& flow) const {
  return std::max(flow.window.get_highest(), flow.is_resumed ? get_candidate_highest(flow) : 0);
}

std::size_t ClientEpochTable::get_segment_index(const Flow& flow) {
  return (get_random_bits(flow.id) >> 32) % kSegmentCount;
}

Acceptance ClientEpochTable::try_accept_other(Flow& flow, ClientEpoch client_epoch,
                                              std::uint32_t sequence_number) {
  // A replay creates no entry, so the original process still learns of a reloaded floor.
  if (!flow.is_resumed && sequence_number <= flow.window.get_highest())
    return Acceptance::kBelowFloor;
  flow.is_resumed = true;
  Entry& entry = segments_[get_segment_index(flow)][&flow];
  SIGEDGE_CHECK(client_epoch != entry.current);
  if (client_epoch != entry.candidate) {
    const std::uint32_t floor = get_highest(flow);
    if (sequence_number <= floor) return Acceptance::kBelowFloor;
    entry.candidate = client_epoch;
    entry.candidate_window = DenseReplayWindow(floor);
  }
  if (!entry.candidate_window.try_accept(sequence_number)) return Acceptance::kReplay;
  if (flow.has_path) return Acceptance::kCandidate;
  promote_candidate(flow);
  return Acceptance::kCurrent;
}

const ClientEpochTable::Entry& ClientEpochTable::get_entry(const Flow& flow) const {
  return segments_[get_segment_index(flow)].at(&flow);
}

}  // namespace sigedge::proxy
