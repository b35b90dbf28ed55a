#pragma once

#include <map>
#include <vector>

#include "protocol/flow_id.h"

namespace sigedge::proxy {

// The highest accepted sequence number of every unexpired flow that a worker has evicted in its
// current epoch (I4). There are about 12 such flows per live phone, so an entry takes 8 bytes: a
// fingerprint that need only be distinct within one creation slot, and the floor. Flows whose
// fingerprints collide share the higher floor, which can reject too much but never too little.
class ReplayFloorTable {
 public:
  void raise_floor(const FlowId& flow_id, ClusterTime expires_at, std::uint32_t floor);
  // Returns 0 if the flow has no floor.
  [[nodiscard]] std::uint32_t get_floor(const FlowId& flow_id, ClusterTime expires_at) const;

  // `now` must never go back, and the caller must reject every flow that has expired by `now`.
  void remove_expired(ClusterTime now);

  [[nodiscard]] std::size_t get_floor_count() const { return floor_count_; }

 private:
  struct Entry {
    std::uint32_t fingerprint;
    std::uint32_t floor;

    friend bool operator<(const Entry& entry, std::uint32_t other) {
      return entry.fingerprint < other;
    }
  };
  struct Slot {
    ClusterTime expires_at;      // Of its last flow.
    std::vector<Entry> entries;  // Sorted by fingerprint.
  };

  std::map<CreationSlot, Slot> slots_;
  CreationSlot next_slot_to_check_ = 0;
  std::size_t floor_count_ = 0;
};

}  // namespace sigedge::proxy
