#pragma once

#include "checker/faults/cell_timeline.h"

namespace sigedge::checker {

// By cell index.
struct PhoneCells {
  std::uint8_t home = 0;     // Of its flow.
  std::uint8_t serving = 0;  // That of its latest working routes.

  [[nodiscard]] bool is_guest() const { return serving != home; }
};

// The injected faults of all cells, and the conditions that involve more than one.
class FaultTimeline {
 public:
  // `faults` must be ordered by their start.
  FaultTimeline(const Topology& topology, std::vector<Fault> faults);

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const std::vector<Fault>& get_faults() const { return faults_; }
  [[nodiscard]] const CellTimeline& get_cell(std::size_t index) const { return cells_[index]; }
  // Returns the cell under whose conditions a phone is judged in `interval`: its serving cell, or
  // the other one that has its record if only that is not lost.
  [[nodiscard]] const CellTimeline& select_cell(PhoneCells cells, const Interval& interval) const;

  [[nodiscard]] bool has_failure(const NodeId& node, const Interval& interval) const;
  // Returns whether a fault explains two deliveries of one message within `interval`. A partial cut
  // and the recovery from an overload explain only a phone's retransmission.
  [[nodiscard]] bool can_duplicate_messages(const Interval& interval, bool is_downlink) const;
  [[nodiscard]] bool has_any_fault(const Interval& interval) const;
  [[nodiscard]] bool is_overloaded(const NodeId& node, const Interval& interval) const;
  // Returns whether a pause or an isolation may have held up the core's connection to a gateway.
  [[nodiscard]] bool is_gateway_stalled(std::size_t gateway_index, RunTime time) const;
  // Returns the start of an outage that has not ended, and that no partner makes up for.
  [[nodiscard]] std::optional<RunTime> find_ongoing_outage() const;

  // Ordered by time.
  [[nodiscard]] const std::vector<ProxyChange>& get_proxy_changes() const { return proxy_changes_; }
  // Returns nullptr if the proxy serves at `time`.
  [[nodiscard]] const ProxyFailure* find_ongoing_failure(std::size_t proxy_index,
                                                         RunTime time) const;

  // Returns whether no gateway of the region serves at `time`.
  [[nodiscard]] bool lacks_gateways(std::size_t region_index, RunTime time) const;
  // Returns whether two working regions cannot reach each other at some time in `interval`.
  [[nodiscard]] bool are_regions_cut(std::size_t first_region, std::size_t second_region,
                                     const Interval& interval) const;
  // As in CellTimeline. A lost cell holds a phone up only until one handshake has timed out, if the
  // partner works.
  [[nodiscard]] RunTime compute_connect_deadline(std::uint8_t cell_index, RunTime time) const;
  // Returns by when the partner has a record that the cell stored at `time`; kNever without one.
  [[nodiscard]] RunTime compute_copy_deadline(std::size_t cell_index, RunTime time) const;
  // If the cell was lost before that deadline, returns by when the phone has a new flow.
  [[nodiscard]] std::optional<RunTime> find_replacement_deadline(std::size_t cell_index,
                                                                 RunTime time) const;

 private:
  Topology topology_;
  std::vector<Fault> faults_;
  std::vector<CellTimeline> cells_;
  std::vector<ProxyChange> proxy_changes_;
};

}  // namespace sigedge::checker
