#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "proxy/flows/flow.h"

namespace sigedge::proxy {

enum class Acceptance : std::uint8_t {
  kReplay,
  kBelowFloor,  // Rejected, and the sender may not know how high other processes' numbers are.
  kCandidate,
  kCurrent,
};

// The replay state of the resident flows that have been resumed. Flow::window belongs to the
// current client epoch, and one candidate has a window here. Any other client epoch is accepted
// only above both, so no earlier one has to be remembered (I4, journal/1280-client-epochs.md).
class ClientEpochTable {
 public:
  // Call one of these for each authentic datagram, depending on its client epoch. A flow that has
  // been loaded again has client epoch 0, and possibly another's floor.
  [[nodiscard]] static Acceptance try_accept_current(Flow& flow, std::uint32_t sequence_number) {
    if (flow.window.try_accept(sequence_number)) return Acceptance::kCurrent;
    return flow.is_resumed || flow.window.get_highest() < kMinResumedSequenceNumber
               ? Acceptance::kReplay
               : Acceptance::kBelowFloor;
  }
  // If `flow` has no validated path, an accepted client epoch is the current one at once.
  [[nodiscard]] Acceptance try_accept_other(Flow& flow, ClientEpoch client_epoch,
                                            std::uint32_t sequence_number);

  // Requires that try_accept_other() has just returned kCandidate. It leaves `flow` without a path.
  void promote_candidate(Flow& flow);
  // Call it before destroying `flow`.
  void remove_flow(const Flow& flow);

  [[nodiscard]] ClientEpoch get_current(const Flow& flow) const {
    return flow.is_resumed ? get_entry(flow).current : ClientEpoch{};
  }
  [[nodiscard]] std::uint32_t get_candidate_highest(const Flow& flow) const {
    return get_entry(flow).candidate_window.get_highest();
  }
  // Returns the highest sequence number that any client epoch of `flow` has had accepted.
  [[nodiscard]] std::uint32_t get_highest(const Flow& flow) const;
  [[nodiscard]] std::uint64_t get_promotion_count() const { return promotion_count_; }

 private:
  struct Entry {
    ClientEpoch current{};
    ClientEpoch candidate{};  // Equals `current` if there is none.
    // Without a candidate, it keeps the highest number of the replaced client epoch.
    DenseReplayWindow candidate_window;
  };
  // They grow independently, so that no rehash is long.
  static constexpr std::size_t kSegmentCount = 64;

  static std::size_t get_segment_index(const Flow& flow);
  [[nodiscard]] const Entry& get_entry(const Flow& flow) const;

  std::array<absl::flat_hash_map<const Flow*, Entry>, kSegmentCount> segments_;
  std::uint64_t promotion_count_ = 0;
};

}  // namespace sigedge::proxy
