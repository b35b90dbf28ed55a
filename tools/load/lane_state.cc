#include "load/lane_state.h"

namespace sigedge::load {

void LaneState::record_packets(std::uint32_t phone_index, MonotonicTime now,
                               const checker::PacketCounts& counts) {
  const RunTime time = now - origin;
  if (counts.control_count > 0) control_rates.record_control_packet(phone_index, now, time);
  record.add_packet_counts(time, counts,
                           covers_packet_rate && routes.has_kept_route(phone_index, time) &&
                               !control_rates.may_shorten_interval(phone_index));
}

}  // namespace sigedge::load
