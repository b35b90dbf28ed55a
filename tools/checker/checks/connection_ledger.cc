#include "checker/checks/connection_ledger.h"

namespace sigedge::checker {

void ConnectionLedger::start_waiting(std::uint32_t phone_index, RunTime now) {
  waits_[phone_index] = {now, record_.counters[Counter::kHandshakesEstablished],
                         routes_.get_cells(phone_index).home};
}

void ConnectionLedger::record_refusal(std::uint32_t phone_index, RunTime retry_at) {
  const auto entry = waits_.find(phone_index);
  if (entry != waits_.end() &&
      entry->second.established_count < record_.counters[Counter::kHandshakesEstablished]) {
    start_waiting(phone_index, retry_at);
  }
}

void ConnectionLedger::record_flow(std::uint32_t phone_index, RunTime now) {
  const auto entry = waits_.find(phone_index);
  if (entry == waits_.end() || entry->second.granted_at) return;
  entry->second.granted_at = now;
  entry->second.cell_index = routes_.get_cells(phone_index).home;
}

void ConnectionLedger::stop_waiting(std::uint32_t phone_index, RunTime now) {
  if (const auto entry = waits_.extract(phone_index)) judge_wait(phone_index, entry.mapped(), now);
}

void ConnectionLedger::finish_run(RunTime now) {
  for (const auto& [phone_index, wait] : std::exchange(waits_, {}))
    judge_wait(phone_index, wait, now);
}

void ConnectionLedger::judge_wait(std::uint32_t phone_index, const Wait& wait, RunTime now) {
  const FaultTimeline& timeline = routes_.get_timeline();
  RunTime deadline = timeline.compute_connect_deadline(wait.cell_index, wait.start);
  if (wait.granted_at)
    deadline =
        timeline.find_replacement_deadline(wait.cell_index, *wait.granted_at).value_or(deadline);
  deadline = routes_.extend_by_link_outages(phone_index, {wait.start, deadline});
  if (now <= deadline) return;
  record_.add_phone_violation(
      "P6: a phone got no working flow in time",
      {phone_index,
       {wait.start, now},
       fmt::format("phone {} waited from {:.1f} to {:.1f} s, expected at most {:.1f} s",
                   phone_index, to_seconds(wait.start), to_seconds(now),
                   to_seconds(deadline - wait.start))});
}

}  // namespace sigedge::checker
