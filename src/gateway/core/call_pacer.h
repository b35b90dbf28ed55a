#pragma once

#include <cstdint>

#include "base/time.h"

namespace sigedge::gateway {

// Most of a call's work arrives seconds after its INVITE, so a queue's delay alone would admit all
// calls and none in turn (journal/1701-what-a-call-costs.md). From an overload on, new calls
// therefore also fill a virtual queue, in which each takes the time of all its messages. It reads
// no clock.
class CallPacer {
 public:
  enum class MessageType : std::uint8_t { kNewCall, kInCall, kOther };
  struct Batch {
    Duration elapsed{};         // Since the previous one.
    Duration busy_time{};       // A lower bound of the part of that for which the worker worked.
    double capacity_per_s = 0;  // The rate of messages that it served in its latest backlog.
    bool is_overloaded = false;
  };

  // Call it for every admitted message.
  void count_message(MessageType type);
  // Returns the virtual queue's delay beyond the permitted burst, which may be negative.
  Duration update_delay(const Batch& batch);

 private:
  // These five decay exponentially, the first two slowly.
  double call_count_ = 0;
  double call_message_count_ = 0;
  double recent_message_count_ = 0;
  double recent_other_count_ = 0;
  double recent_busy_time_s_ = 0;

  double target_utilization_ = 1;
  double queued_call_count_ = 0;
  Duration time_left_{};  // Until the pacing ends.
};

}  // namespace sigedge::gateway
