#pragma once

#include <absl/container/flat_hash_map.h>

#include "checker/record/run_record.h"

namespace sigedge::checker {

// Checks P3 from the headers of the datagrams that one thread's phones receive. A key and nonce
// pair can repeat only if an epoch has two owners (I1) or a sequence number repeats within an epoch
// (I2), and those are visible long before both fall on one flow. Not thread-safe.
//
// It remembers the first sequence numbers of every counter, to which a reset returns, and about
// 250,000 of the most recent ones.
class NonceChecker {
 public:
  // `record` must outlive the checker.
  explicit NonceChecker(RunRecord& record);

  void prefetch_slot(const DatagramHeader& header) const;
  // Returns false for an exact copy of an earlier datagram, which only the network produces.
  bool check_datagram(std::size_t proxy_index, const DatagramHeader& header, ByteView datagram);

 private:
  struct Observation {
    std::uint64_t sequence_number = 0;
    std::uint32_t epoch_number = 0;  // 0 in an unused slot.
    std::uint32_t tag_suffix = 0;
  };

  struct EpochState {
    std::size_t proxy_index = 0;
    std::uint32_t epoch_number = 0;
    absl::flat_hash_map<std::uint64_t, Observation> first_observations;
  };

  RunRecord& record_;
  absl::flat_hash_map<Epoch, EpochState> epochs_;
  std::vector<Observation> recent_observations_;  // Direct-mapped.
};

}  // namespace sigedge::checker
