#pragma once

#include "load/calls/call.h"
#include "load/calls/call_agents.h"
#include "load/traffic/arrival_schedule.h"

namespace sigedge::load {

// Registers the phones of one lane, and places calls between them. Not thread-safe.
class CallLane {
 public:
  // The scenario must have calls. The references must outlive the lane.
  CallLane(LaneState& state, PhoneFleet& fleet);

  // Call it at run time 0.
  void schedule_calls(ArrivalSchedule& schedule);
  void run_due_work(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  [[nodiscard]] std::size_t get_registered_count() const { return registered_count_; }
  // Once arrivals have ended, it omits the calls that were ringing on a killed core node.
  [[nodiscard]] std::size_t get_open_call_count() const;
  // Judges every call.
  void finish_run();

  void reregister_phone(std::uint32_t phone_index);

 private:
  struct CallEntry {
    PerParty<std::uint32_t> phone_indexes;
    Call call;
    RunTime deadline = checker::kNever;
    RunTime core_kill_time = checker::kNever;

    [[nodiscard]] bool can_only_time_out() const {
      return core_kill_time != checker::kNever &&
             call.get_oldest_transaction_start() <= core_kill_time;
    }
  };

  void send_registration(MonotonicTime now, std::uint32_t phone_index);
  void place_call(RunTime scheduled_at, std::uint32_t callee_index);
  void handle_delivery(MonotonicTime now, const CallAgents::Delivery& delivery);
  // Sends the messages that the call has produced, and updates its deadline.
  void flush_call(MonotonicTime now, std::size_t call_index);
  [[nodiscard]] std::string get_device_host(std::uint32_t phone_index) const;

  LaneState& state_;
  const CallSettings& settings_;
  PhoneFleet& fleet_;
  CallAgents agents_;
  std::vector<std::string> core_addresses_;
  // Phones from these indexes on close their flow, or lose power, at time 0.
  const std::uint32_t first_powered_off_index_;
  const std::uint32_t first_closed_index_;

  std::uint32_t next_registration_index_ = 0;
  std::uint32_t registration_cseq_number_ = 0;
  std::size_t registered_count_ = 0;
  std::set<std::uint32_t> reregistering_phones_;
  std::set<std::pair<MonotonicTime, std::uint32_t>> registration_retries_;

  std::deque<CallEntry> calls_;
  std::set<std::pair<RunTime, std::size_t>> deadlines_;
  std::vector<CallMessage> call_output_;
};

}  // namespace sigedge::load
