#pragma once

#include "checker/run_record.h"

namespace sigedge::checker {

// Checks P8 for one thread's phones: in any n keepalive intervals, each sends at most 2.5 n + 10
// datagrams other than fragments and acknowledgements, plus a constant for each real change. Not
// thread-safe.
class ControlRateChecker {
 public:
  // `record` must outlive the checker.
  ControlRateChecker(std::size_t phone_count, Duration keepalive_interval, RunRecord& record);

  // `count` is FaultTimeline::count_node_changes().
  void set_node_change_count(std::size_t count) { node_change_count_ = count; }
  void record_handshake(std::uint32_t phone_index);
  // The phone contacts a proxy from a new address, or on a new transport.
  void record_new_path(std::uint32_t phone_index);
  // The phone's NAT has lost a mapping, so it may shorten its interval.
  void record_lost_mapping(std::uint32_t phone_index) { phones_[phone_index].may_adapt = true; }
  void record_control_datagram(std::uint32_t phone_index, MonotonicTime now, RunTime run_time);

  void prefetch_phone(std::uint32_t phone_index) const {
    __builtin_prefetch(&phones_[phone_index]);
  }

 private:
  static constexpr float kBurstSize = 10;

  // A token bucket. Only real changes fill it beyond kBurstSize.
  struct PhoneState {
    MonotonicTime refilled_at;
    float token_count = kBurstSize;
    std::uint16_t node_change_count = 0;
    bool may_adapt = false;
  };

  Duration keepalive_interval_;
  RunRecord& record_;
  std::vector<PhoneState> phones_;
  std::uint16_t node_change_count_ = 0;
};

}  // namespace sigedge::checker
