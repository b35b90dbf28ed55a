#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "proxy/flows/address_hint.h"
#include "proxy/flows/flow.h"

namespace sigedge::proxy {

struct RestoredHint : AddressHint {
  MonotonicTime awaited_until;  // A gateway has found no other route to the phone.
  MonotonicTime next_prompt_at;
};

// Assigns the slots of a HintStorage to flows, and holds the hints of the previous process until
// their phones return. Those keep their slots meanwhile, so that they survive another restart.
class HintTable {
 public:
  // Reads the hints in `storage`, which must outlive the table.
  explicit HintTable(HintStorage& storage);

  // Saves the path of `flow` if it is its endpoint's validated UDP path, or else erases its hint.
  void update_hint(Flow& flow);

  // The pointers are valid until a hint is discarded or updated.
  [[nodiscard]] RestoredHint* find_restored_hint(const EndpointId& endpoint);

  void discard_restored_hint(EndpointId endpoint);
  // Gives `lifetime` to those without an expiry, and discards expired ones. Each call examines a
  // bounded number of them.
  void expire_restored_hints(ClusterTime now, Duration lifetime);
  [[nodiscard]] std::size_t get_restored_count() const { return restored_indexes_.size(); }

 private:
  // Returns kNoHintIndex if `endpoint` has no restored hint.
  HintIndex extract_restored_slot(const EndpointId& endpoint);
  HintIndex allocate_slot();
  void release_slot(HintIndex index);

  HintStorage& storage_;
  HintIndex slot_count_ = 0;
  std::vector<HintIndex> free_indexes_;
  std::vector<std::optional<RestoredHint>> restored_;  // By HintIndex.
  absl::flat_hash_map<EndpointId, HintIndex> restored_indexes_;
  std::size_t expiry_index_ = 0;
};

}  // namespace sigedge::proxy
