#include "checker/checks/call_judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "checker/promise_bounds.h"
#include "protocol/timing.h"

namespace sigedge::checker {
namespace {

struct CallGroup {
  std::string_view name;
  bool may_fail = false;
  // A transaction may lack a final response.
  bool may_stay_open = false;
  bool may_ring_late = may_fail;
  // Its INVITE may time out, and the retransmission reach a second core node.
  bool may_reach_two_core_nodes = false;
  // If set, the call is expected to reach voicemail.
  std::optional<Duration> max_voicemail_delay;
};

CallGroup classify_call(const CallHistory& call, std::span<const CallFault> faults,
                        Duration recovery_time) {
  const auto has_fault = [&](Interval interval, std::optional<CoreNodeSet> core_nodes = {}) {
    return std::ranges::any_of(faults, [&](const CallFault& fault) {
      return interval.overlaps({fault.time, fault.time}) &&
             (!core_nodes || (fault.failed_core_nodes & *core_nodes).any());
    });
  };
  const auto has_link_outage = [&](const Interval& interval) {
    return std::ranges::any_of(call.link_outages, [&](const Interval& outage) {
      return interval.overlaps({outage.start, outage.start + 2 * (outage.end - outage.start)});
    });
  };

  // A fault excuses only the transaction that it interrupts, and none that was already overdue.
  const std::optional<Interval>& later = call.failed_later_transaction;
  Interval transaction = later.value_or(Interval{call.placed_at, call.final_response_at});
  const RunTime due_time = transaction.start + timing::kMaxTakeoverDelay;
  if (later || call.rang_at > due_time) transaction.end = std::min(transaction.end, due_time);
  // The final response and its ACK are still in flight.
  const Duration round_trip_time = 2 * (call.caller_delay + call.callee_delay);

  const RunTime earliest_fault_time = call.placed_at - recovery_time;
  const Interval set_up{earliest_fault_time,
                        std::min({call.rang_at, call.final_response_at, due_time})};
  const bool may_change_core_node = std::ranges::any_of(faults, [&](const CallFault& fault) {
    return fault.may_change_core_nodes && set_up.contains({fault.time, fault.time});
  });

  if (has_link_outage({transaction.start, transaction.end + round_trip_time})) {
    return {.name = "in_access_outage",
            .may_fail = true,
            .may_reach_two_core_nodes = may_change_core_node};
  }
  if (std::ranges::any_of(call.cell_outages[call.failed_receiver_index],
                          [&](const Interval& outage) { return outage.overlaps(transaction); })) {
    return {.name = "to_phone_of_lost_cell",
            .may_fail = true,
            .may_stay_open =
                has_fault({transaction.start - recovery_time, transaction.end + round_trip_time},
                          call.core_nodes.any() ? call.core_nodes : ~CoreNodeSet()),
            .may_reach_two_core_nodes = may_change_core_node};
  }
  if (call.callee_state == CalleeState::kClosed) {
    if (has_fault({call.placed_at - timing::kMaxTakeoverDelay, call.final_response_at})) {
      return {.name = "to_closed_phone_in_takeover", .max_voicemail_delay = 7s};
    }
    return {.name = "to_closed_phone", .max_voicemail_delay = 500ms};
  }
  if (call.callee_state == CalleeState::kPoweredOff) {
    return {.name = "to_powered_off_phone", .max_voicemail_delay = 7s};
  }

  const bool is_placed_during_recovery = recovery_time > 0s && has_fault(set_up);
  const bool is_on_failed_core = has_fault(
      {transaction.start - recovery_time, transaction.end + round_trip_time}, call.core_nodes);
  const bool may_fail_set_up = is_placed_during_recovery || call.is_placed_in_overload;
  CallGroup group{.name = "other",
                  .may_fail = is_on_failed_core || (may_fail_set_up && !later),
                  // A call that never rang may have been on the failed core node.
                  .may_stay_open = is_on_failed_core || (is_placed_during_recovery && !later &&
                                                         has_fault(set_up, ~CoreNodeSet())),
                  .may_ring_late = may_fail_set_up || has_fault(set_up, call.core_nodes),
                  .may_reach_two_core_nodes = may_change_core_node};
  const Interval established{call.final_response_at, call.ended_at};
  if (has_fault({earliest_fault_time, call.final_response_at}, call.core_nodes)) {
    group.name = "ringing_on_failed_core";
  } else if (has_fault(established, call.core_nodes)) {
    group.name = "established_on_failed_core";
  } else if (is_placed_during_recovery) {
    group.name = "placed_during_recovery";
  } else if (call.is_placed_in_overload) {
    group.name = "placed_in_overload";
  } else if (has_fault({call.rang_at, call.final_response_at})) {
    group.name = "ringing_at_fault";
  } else if (has_fault(established)) {
    group.name = "established_at_fault";
  }
  return group;
}

// Returns how long the INVITE waited for the caller to reach the other cell, up to P2's bound.
Duration measure_move_time(const CallHistory& call) {
  for (const Interval& outage : call.cell_outages.front()) {
    if (outage.overlaps({call.placed_at, call.placed_at}))
      return std::min(outage.end - call.placed_at, kDeliveryBound);
  }
  return 0s;
}

void add_call_violation(const CallHistory& call, const std::string& rule,
                        std::string_view description, RunRecord& record) {
  const std::string example = fmt::format("{}, placed at {:.3f} s: {}", call.call_id,
                                          to_seconds(call.placed_at), description);
  record.add_violation(rule, example);
  const Interval interval =
      call.failed_later_transaction.value_or(Interval{call.placed_at, call.final_response_at});
  const auto [caller_index, callee_index] = call.phone_indexes;
  record.incidents.add_incident(rule + ", caller", {caller_index, interval, example});
  record.incidents.add_incident(rule + ", callee", {callee_index, interval, example});
}

void check_delay(const CallHistory& call, std::string_view name, Duration delay,
                 std::optional<Duration> limit, RunRecord& record) {
  if (!limit || delay <= *limit) return;
  add_call_violation(call,
                     fmt::format("a call's {} is over {:g} ms", name, to_milliseconds(*limit)),
                     fmt::format("{:.0f} ms", to_milliseconds(delay)), record);
}

}  // namespace

void judge_call(const CallHistory& call, std::span<const CallFault> faults,
                const CallExpectations& expectations, RunRecord& record) {
  std::vector<CallFault> own_faults(faults.begin(), faults.end());
  std::erase_if(own_faults, [&](const CallFault& fault) {
    return call.cells.any() && (fault.cells & call.cells).none() &&
           (fault.failed_core_nodes & call.core_nodes).none();
  });
  const CallGroup group = classify_call(call, own_faults, expectations.recovery_time);
  CallStatistics& statistics = record.calls_by_group[std::string(group.name)];
  ++statistics.placed_count;

  const auto count_defect = [&](std::uint64_t& count, std::string_view rule,
                                std::string_view description, bool is_excused) {
    if (description.empty()) return;
    ++count;
    if (is_excused) return;
    add_call_violation(call, fmt::format("{} ({})", rule, group.name), description, record);
  };
  std::string_view failure = call.failure.empty() ? call.unanswered_request : call.failure;
  if (failure.empty() && call.has_reached_voicemail != group.max_voicemail_delay.has_value()) {
    failure = call.has_reached_voicemail ? "voicemail answered" : "voicemail did not answer";
  }
  TimeBin& bin = record.get_nearest_bin(call.placed_at);
  ++bin.sent_count;
  if (!failure.empty()) {
    ++bin.undelivered_count;
    ++statistics.failure_counts_by_cause[std::string(failure)];
  }
  count_defect(statistics.failed_count, "a call failed", failure, group.may_fail);
  count_defect(statistics.executed_twice_count, "a request was executed twice",
               call.repeated_request, /*is_excused=*/false);
  if (call.repeated_request.empty() && call.first_core_nodes.count() > 1) {
    count_defect(statistics.executed_twice_count, "a request was executed twice",
                 "two core nodes forwarded the INVITE", group.may_reach_two_core_nodes);
  }
  count_defect(statistics.no_final_response_count, "a transaction has no final response",
               call.unanswered_request, group.may_stay_open);
  count_defect(statistics.left_ringing_count, "a phone was left ringing",
               call.is_callee_ringing ? "the callee got no CANCEL" : "", /*is_excused=*/false);
  if (!call.falsely_refused_request.empty()) {
    add_call_violation(call, "P5: a request that was reported as not sent was delivered",
                       call.falsely_refused_request, record);
  }

  if (call.rang_at != kNever) {
    const Duration delay = call.rang_at - call.placed_at - call.caller_delay - call.callee_delay;
    statistics.ring_delay.add_value(delay);
    bin.added_delay.add_value(delay, kTimeSeriesPrecisionBits);
    if (!group.may_ring_late) {
      check_delay(call, "added delay until ringing",
                  delay - call.stalled_time - measure_move_time(call), expectations.max_ring_delay,
                  record);
    }
  }
  if (call.has_reached_voicemail) {
    const Duration delay = call.final_response_at - call.placed_at - 2 * call.caller_delay;
    statistics.voicemail_delay.add_value(delay);
    check_delay(call, "delay until voicemail", delay, group.max_voicemail_delay, record);
  }
}

}  // namespace sigedge::checker
