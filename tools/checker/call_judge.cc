#include "checker/call_judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/timing.h"

namespace sigedge::checker {
namespace {

struct CallGroup {
  std::string_view name;
  bool may_fail = false;
  // A transaction may lack a final response, and the callee may be left ringing.
  bool may_stay_open = false;
  // If set, the call is expected to reach voicemail.
  std::optional<Duration> max_voicemail_delay;
};

CallGroup classify_call(const CallHistory& call, std::span<const CallFault> faults,
                        Duration recovery_time) {
  const auto has_fault = [&](Interval interval, std::optional<CoreNodeSet> core_nodes = {}) {
    return std::ranges::any_of(faults, [&](const CallFault& fault) {
      return interval.start <= fault.time && fault.time <= interval.end &&
             (!core_nodes || (fault.failed_core_nodes & *core_nodes).any());
    });
  };

  if (call.has_access_outage) return {.name = "in_access_outage", .may_fail = true};
  if (call.callee_state == CalleeState::kClosed) {
    if (has_fault({call.placed_at - timing::kMaxTakeoverDelay, call.final_response_at})) {
      return {.name = "to_closed_phone_in_takeover", .max_voicemail_delay = 7s};
    }
    return {.name = "to_closed_phone", .max_voicemail_delay = 500ms};
  }
  if (call.callee_state == CalleeState::kPoweredOff) {
    return {.name = "to_powered_off_phone", .max_voicemail_delay = 7s};
  }

  const RunTime earliest_fault_time = call.placed_at - recovery_time;
  if (has_fault({earliest_fault_time, call.final_response_at}, call.core_nodes)) {
    return {.name = "ringing_on_failed_core", .may_fail = true, .may_stay_open = true};
  }
  const Interval established{call.final_response_at, call.ended_at};
  if (has_fault(established, call.core_nodes)) {
    return {.name = "established_on_failed_core", .may_fail = true, .may_stay_open = true};
  }
  const Interval set_up{earliest_fault_time, std::min(call.rang_at, call.final_response_at)};
  if (recovery_time > 0s && has_fault(set_up)) {
    // A call that never rang may have been on the failed core node.
    return {.name = "placed_during_recovery",
            .may_fail = true,
            .may_stay_open = has_fault(set_up, ~CoreNodeSet())};
  }
  if (has_fault({call.rang_at, call.final_response_at})) return {.name = "ringing_at_fault"};
  return {.name = has_fault(established) ? "established_at_fault" : "other"};
}

void check_delay(const CallHistory& call, std::string_view name, Duration delay,
                 std::optional<Duration> limit, RunRecord& record) {
  if (!limit || delay <= *limit) return;
  record.add_violation(fmt::format("a call's {} is over {:g} ms", name, to_milliseconds(*limit)),
                       fmt::format("{}, placed at {:.3f} s: {:.0f} ms", call.call_id,
                                   to_seconds(call.placed_at), to_milliseconds(delay)));
}

}  // namespace

void judge_call(const CallHistory& call, std::span<const CallFault> faults,
                const CallExpectations& expectations, RunRecord& record) {
  const CallGroup group = classify_call(call, faults, expectations.recovery_time);
  CallStatistics& statistics = record.calls_by_group[std::string(group.name)];
  ++statistics.placed_count;

  const auto count_defect = [&](std::uint64_t& count, std::string_view rule,
                                std::string_view description, bool is_excused) {
    if (description.empty()) return;
    ++count;
    if (is_excused) return;
    record.add_violation(fmt::format("{} ({})", rule, group.name),
                         fmt::format("{}, placed at {:.3f} s: {}", call.call_id,
                                     to_seconds(call.placed_at), description));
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
  count_defect(statistics.no_final_response_count, "a transaction has no final response",
               call.unanswered_request, group.may_stay_open);
  count_defect(statistics.left_ringing_count, "a phone was left ringing",
               call.is_callee_ringing ? "the callee got no CANCEL" : "", group.may_stay_open);

  if (call.rang_at != kNever) {
    const Duration delay = call.rang_at - call.placed_at - call.caller_delay - call.callee_delay;
    statistics.ring_delay.add_value(delay);
    bin.added_delay.add_value(delay, kTimeSeriesPrecisionBits);
    if (!group.may_fail) {
      check_delay(call, "added delay until ringing", delay, expectations.max_ring_delay, record);
    }
  }
  if (call.has_reached_voicemail) {
    const Duration delay = call.final_response_at - call.placed_at - 2 * call.caller_delay;
    statistics.voicemail_delay.add_value(delay);
    check_delay(call, "delay until voicemail", delay, group.max_voicemail_delay, record);
  }
}

}  // namespace sigedge::checker
