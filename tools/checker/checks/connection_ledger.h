#pragma once

#include "checker/checks/route_ledger.h"

namespace sigedge::checker {

// Checks that each of one thread's phones obtains a working flow in time. A phone without one gets
// no traffic, so no other check would notice it. Not thread-safe.
class ConnectionLedger {
 public:
  // The arguments must outlive the ledger.
  ConnectionLedger(RunRecord& record, const RouteLedger& routes)
      : record_(record), routes_(routes) {}

  void start_waiting(std::uint32_t phone_index, RunTime now);
  // If other phones have been admitted meanwhile, the wait starts again at `retry_at` (P6).
  void record_refusal(std::uint32_t phone_index, RunTime retry_at);
  // Call it after RouteLedger::record_flow(). The flow may yet fail to work.
  void record_flow(std::uint32_t phone_index, RunTime now);
  // Judges the wait, if there is one.
  void stop_waiting(std::uint32_t phone_index, RunTime now);
  void finish_run(RunTime now);

 private:
  struct Wait {
    RunTime start;
    std::uint64_t established_count = 0;  // Of all phones, when the wait was recorded.
    std::uint8_t cell_index = 0;  // The home of its first new flow, or else of its previous one.
    std::optional<RunTime> granted_at;  // Of that new flow.
  };

  void judge_wait(std::uint32_t phone_index, const Wait& wait, RunTime now);

  RunRecord& record_;
  const RouteLedger& routes_;
  absl::flat_hash_map<std::uint32_t, Wait> waits_;
};

}  // namespace sigedge::checker
