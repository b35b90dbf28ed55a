#pragma once

#include <functional>
#include <list>
#include <vector>

#include "load/faults/fragment_flood.h"
#include "load/traffic/traffic_source.h"

namespace sigedge::load {

// One lane's share of the events that make phones misbehave or unreachable. Those phones carry no
// checked traffic meanwhile, so the checker sees only what they cost the others. Not thread-safe.
class PhoneFaults {
 public:
  // The arguments must outlive the object.
  PhoneFaults(LaneState& state, HandshakeQueue& handshakes, PhoneFleet& fleet,
              TrafficSource& traffic, ArrivalSchedule& schedule)
      : state_(state),
        handshakes_(handshakes),
        fleet_(fleet),
        traffic_(traffic),
        schedule_(schedule) {}

  void start_fragment_flood(const Event& event, checker::Interval interval);
  void start_message_flood(const Event& event, checker::Interval interval);
  void send_to_unreachable(const Event& event, checker::Interval interval);
  void start_access_outage(const Event& event, checker::Interval interval);
  // Unlike the others, these phones keep their checked traffic.
  void start_radio_gaps(const Event& event, checker::Interval interval);

  // Invokes `task` now, or in run_deferred_tasks() once the phone has no message in flight.
  void run_when_idle(std::uint32_t phone_index, std::function<void()> task);
  void run_deferred_tasks();

 private:
  struct DeferredTask {
    std::uint32_t phone_index;
    std::function<void()> run;
  };

  // Withdraws this lane's share of the event's phones, chosen at random, and returns their indexes.
  std::vector<std::uint32_t> withdraw_phones(const Event& event);
  void restore_phones_at(RunTime time, std::vector<std::uint32_t> phone_indexes);
  // Returns the part of the event's rate that belongs to this lane's share of its phones.
  [[nodiscard]] double get_lane_rate(const Event& event) const;

  LaneState& state_;
  HandshakeQueue& handshakes_;
  PhoneFleet& fleet_;
  TrafficSource& traffic_;
  ArrivalSchedule& schedule_;
  std::list<FragmentFlood> fragment_floods_;
  std::vector<DeferredTask> deferred_tasks_;
};

}  // namespace sigedge::load
