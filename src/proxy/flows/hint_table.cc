#include "proxy/flows/hint_table.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

constexpr std::size_t kSlotsExaminedPerCall = 8192;
constexpr int kSlotsWrittenPerCall = 1024;

}  // namespace

HintTable::HintTable(HintStorage& storage) : storage_(storage) {
  const HintSlots slots = storage.read_hints();
  restored_.resize(slots.size());
  restored_indexes_.reserve(slots.size());
  for (const std::optional<AddressHint>& hint : slots) {
    const HintIndex index = slot_count_++;
    if (!hint) {
      free_indexes_.push_back(index);
    } else if (restored_indexes_.try_emplace(hint->endpoint, index).second) {
      restored_[index] = RestoredHint{*hint};
    } else {
      release_slot(index);
    }
  }
}

void HintTable::update_hint(Flow& flow) {
  const bool is_reachable = flow.is_endpoint_flow && flow.has_path;
  if (is_reachable && flow.hint_index == kNoHintIndex) {
    flow.hint_index = extract_restored_slot(flow.endpoint);
  }
  if (!is_reachable || flow.path.transport != Transport::kUdp) {
    return release_slot(std::exchange(flow.hint_index, kNoHintIndex));
  }
  if (flow.hint_index == kNoHintIndex) flow.hint_index = allocate_slot();
  storage_.write_hint(flow.hint_index, AddressHint{flow.id, flow.endpoint, flow.path});
}

RestoredHint* HintTable::find_restored_hint(const EndpointId& endpoint) {
  const auto entry = restored_indexes_.find(endpoint);
  return entry == restored_indexes_.end() ? nullptr : &*restored_[entry->second];
}

void HintTable::discard_restored_hint(EndpointId endpoint) {
  release_slot(extract_restored_slot(endpoint));
}

void HintTable::expire_restored_hints(ClusterTime now, Duration lifetime) {
  std::size_t remaining_count = std::min(restored_.size(), kSlotsExaminedPerCall);
  for (int write_count = 0; write_count < kSlotsWrittenPerCall && remaining_count-- != 0;) {
    expiry_index_ = (expiry_index_ + 1) % restored_.size();
    std::optional<RestoredHint>& hint = restored_[expiry_index_];
    if (hint && hint->expires_at <= now) {
      discard_restored_hint(hint->endpoint);
      ++write_count;
    } else if (hint && hint->expires_at > now + lifetime) {
      hint->expires_at = now + lifetime;
      storage_.write_hint(expiry_index_, hint);
      ++write_count;
    }
  }
  if (!restored_indexes_.empty()) return;
  restored_.clear();
  restored_.shrink_to_fit();
  restored_indexes_.rehash(0);
}

HintIndex HintTable::extract_restored_slot(const EndpointId& endpoint) {
  const auto entry = restored_indexes_.extract(endpoint);
  if (!entry) return kNoHintIndex;
  restored_[entry.mapped()].reset();
  return entry.mapped();
}

HintIndex HintTable::allocate_slot() {
  if (free_indexes_.empty()) return slot_count_++;
  const HintIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void HintTable::release_slot(HintIndex index) {
  if (index == kNoHintIndex) return;
  storage_.write_hint(index, std::nullopt);
  free_indexes_.push_back(index);
}

}  // namespace sigedge::proxy
