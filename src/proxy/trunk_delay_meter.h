#pragma once

#include <deque>
#include <utility>

#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// Measures how long a trunk's messages wait until the gateway reads them.
class TrunkDelayMeter {
 public:
  // Returns whether a probe should precede this fragment.
  [[nodiscard]] bool count_fragment() { return ++fragment_count_ % kFragmentsPerProbe == 0; }
  void count_refusal() { ++refused_count_; }

  DelayProbe make_probe(MonotonicTime now) {
    probe_times_.push_back(now);
    return {++probe_count_, std::exchange(refused_count_, 0)};
  }

  void handle_reply(const DelayProbe& reply) {
    latest_reply_ = reply;
    while (probe_times_.size() > probe_count_ - reply.number) probe_times_.pop_front();
  }

  [[nodiscard]] bool awaits_reply() const { return !probe_times_.empty(); }
  [[nodiscard]] bool is_gateway_overloaded() const { return latest_reply_.is_overloaded; }
  [[nodiscard]] std::uint8_t get_shed_percent() const { return latest_reply_.shed_percent; }
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return awaits_reply() ? now - probe_times_.front() : 0us;
  }

 private:
  static constexpr std::uint32_t kFragmentsPerProbe = 16;

  std::deque<MonotonicTime> probe_times_;  // Of the latest probes, which have no reply yet.
  std::uint32_t probe_count_ = 0;
  std::uint32_t fragment_count_ = 0;
  std::uint8_t refused_count_ = 0;
  DelayProbe latest_reply_;
};

}  // namespace sigedge::proxy
