// P8's bound on the packet rate of the whole fleet.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "checker/run_time.h"

namespace sigedge::checker {

// What phones sent in one second.
struct PacketCounts {
  std::uint64_t control_count = 0;         // Including TCP connection attempts.
  std::uint64_t message_packet_count = 0;  // Fragments and acknowledgements.
  // The fragments of the messages that phones submitted, plus the messages delivered to them. Each
  // needs one packet for each route that carries it.
  std::uint64_t demand_count = 0;

  void merge_from(const PacketCounts& other);
};

struct PacketRatePeak {
  double ratio = 0;
  RunTime start{};
  // Whether the excess is beyond what the random phases of a small fleet's keepalives can cause.
  bool is_significant = false;
};

// Returns the window of kPacketRateWindow with the highest rate relative to the fault-free one,
// among those that end after `first_time`. The fault-free rate has the control packets of the
// seconds before `baseline_end`, and their number of packets for each unit of the window's own
// demand, so a change of the traffic is no excess. A significant peak takes precedence. Returns
// nothing without 2 s of baseline.
std::optional<PacketRatePeak> find_packet_rate_peak(std::span<const PacketCounts> counts_by_second,
                                                    RunTime baseline_end, RunTime first_time);

}  // namespace sigedge::checker
