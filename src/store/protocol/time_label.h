// What a node sends beside its cluster time, so that others can rank that time. docs/store.md has
// the rule.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace sigedge::store {

// Clocks that differ by more than this disagree, and a slower sample is too inexact to use.
inline constexpr Duration kClockTolerance = 2s;
// One store's key proves nothing.
inline constexpr std::size_t kProofSize = 2;
// In a request, the sender has no origin. In a reply without a time, it started with a correction.
inline constexpr ClusterTime kUnknownTimeOrigin{};

// Returns the offset of `time` from the monotonic clock.
inline Duration compute_offset(MonotonicTime now, ClusterTime time) {
  return time.time_since_epoch() - now.time_since_epoch();
}

inline bool do_clocks_agree(Duration first_offset, Duration second_offset) {
  return std::chrono::abs(first_offset - second_offset) <= kClockTolerance;
}

struct StoreSignature {
  std::string store_name;
  Bytes value;

  friend bool operator==(const StoreSignature&, const StoreSignature&) = default;
};

struct TimeGeneration {
  std::uint64_t number = 0;  // Counts the corrections of cluster time.
  // Above `number` while a store asks for a correction. Below it if the store has learned of one
  // since its start, so that nobody has vouched for its wall clock.
  std::uint64_t vote = 0;
  bool has_proof = true;
  std::vector<StoreSignature> signatures;  // Of `number`. kProofSize of them are its proof.

  friend bool operator==(const TimeGeneration&, const TimeGeneration&) = default;
};

struct TimeLabel {
  // The time's value when it was taken from wall clocks. The time minus its origin is its age,
  // which no wall clock affects, and which a late message or a frozen machine only understates.
  std::optional<ClusterTime> origin;
  std::optional<TimeGeneration> generation;  // Release 0.4.0 sends none.

  // Returns a copy that has signatures only if a node with `peer` needs them.
  [[nodiscard]] TimeLabel select_for_peer(const TimeLabel& peer) const {
    TimeLabel label = *this;
    if (generation && peer.generation && peer.generation->has_proof &&
        peer.generation->number == generation->number) {
      label.generation->signatures.clear();
    }
    return label;
  }
  [[nodiscard]] std::uint64_t get_generation_number() const {
    return generation ? generation->number : 0;
  }
  friend bool operator==(const TimeLabel&, const TimeLabel&) = default;
};

}  // namespace sigedge::store
