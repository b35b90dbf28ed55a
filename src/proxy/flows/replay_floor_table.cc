#include "proxy/flows/replay_floor_table.h"

#include <algorithm>

namespace sigedge::proxy {
namespace {

constexpr int kSlotsCheckedPerCall = 64;

std::uint32_t get_fingerprint(const FlowId& flow_id) {
  return static_cast<std::uint32_t>(get_random_bits(flow_id));
}

}  // namespace

void ReplayFloorTable::raise_floor(const FlowId& flow_id, ClusterTime expires_at,
                                   std::uint32_t floor) {
  Slot& slot = slots_[get_creation_slot(flow_id, expires_at)];
  slot.expires_at = std::max(slot.expires_at, expires_at);

  // Doubling would leave a third of the table's memory unused.
  std::vector<Entry>& entries = slot.entries;
  if (entries.size() == entries.capacity()) entries.reserve(entries.size() * 9 / 8 + 4);

  const std::uint32_t fingerprint = get_fingerprint(flow_id);
  const auto entry = std::lower_bound(entries.begin(), entries.end(), fingerprint);
  if (entry != entries.end() && entry->fingerprint == fingerprint) {
    entry->floor = std::max(entry->floor, floor);
  } else {
    entries.insert(entry, {fingerprint, floor});
    ++floor_count_;
  }
}

std::uint32_t ReplayFloorTable::get_floor(const FlowId& flow_id, ClusterTime expires_at) const {
  const auto slot = slots_.find(get_creation_slot(flow_id, expires_at));
  if (slot == slots_.end()) return 0;
  const std::vector<Entry>& entries = slot->second.entries;
  const std::uint32_t fingerprint = get_fingerprint(flow_id);
  const auto entry = std::lower_bound(entries.begin(), entries.end(), fingerprint);
  return entry != entries.end() && entry->fingerprint == fingerprint ? entry->floor : 0;
}

void ReplayFloorTable::remove_expired(ClusterTime now) {
  auto slot = slots_.lower_bound(next_slot_to_check_);
  for (int count = 0; count < kSlotsCheckedPerCall && slot != slots_.end(); ++count) {
    if (slot->second.expires_at <= now) {
      floor_count_ -= slot->second.entries.size();
      slot = slots_.erase(slot);
    } else {
      ++slot;
    }
  }
  next_slot_to_check_ = slot == slots_.end() ? 0 : slot->first;
}

}  // namespace sigedge::proxy
