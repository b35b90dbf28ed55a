// What a run with several cells measures in addition.
#pragma once

#include <vector>

#include "checker/record/histogram.h"

namespace sigedge::checker {

// The phones that have a working route at one time, by the index of the cell of that route.
struct CellCensus {
  std::vector<std::uint64_t> resident_counts;  // The cell is the home of their flow.
  std::vector<std::uint64_t> guest_counts;

  void add_phone(std::size_t cell_index, bool is_guest);
  void merge_from(const CellCensus& other);
  [[nodiscard]] std::uint64_t count_guests() const;
};

// A phone whose flow is of its own region is unaffected until a node of its flow's home has a
// fault, other than an overload or a cut between regions.
struct CellStatistics {
  Histogram unaffected_added_delay;
  std::uint64_t unaffected_undelivered_count = 0;
  std::uint64_t unaffected_route_loss_count = 0;  // Except by the phone's NAT.
  Histogram guest_added_delay;
  Histogram admission_times;  // From the loss of a phone's last route until it was a guest.
  // Of each flow that was replaced by a handshake, when it lost its last route.
  Histogram abandoned_flow_ages;

  void merge_from(const CellStatistics& other);
};

}  // namespace sigedge::checker
