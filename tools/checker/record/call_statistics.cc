#include "checker/record/call_statistics.h"

#include <fmt/format.h>

namespace sigedge::checker {

void CallStatistics::merge_from(const CallStatistics& other) {
  placed_count += other.placed_count;
  failed_count += other.failed_count;
  executed_twice_count += other.executed_twice_count;
  left_ringing_count += other.left_ringing_count;
  no_final_response_count += other.no_final_response_count;
  for (const auto& [cause, count] : other.failure_counts_by_cause) {
    failure_counts_by_cause[cause] += count;
  }
  ring_delay.merge_from(other.ring_delay);
  voicemail_delay.merge_from(other.voicemail_delay);
}

std::map<std::string, CallStatistics> add_call_total(std::map<std::string, CallStatistics> groups) {
  CallStatistics total;
  for (const auto& [name, statistics] : groups) total.merge_from(statistics);
  if (!groups.empty()) groups["all"] = std::move(total);
  return groups;
}

std::string describe_call_counts(const CallStatistics& statistics) {
  return fmt::format(
      "{} placed, {} failed, {} executed twice, {} left ringing, {} without a final response",
      statistics.placed_count, statistics.failed_count, statistics.executed_twice_count,
      statistics.left_ringing_count, statistics.no_final_response_count);
}

}  // namespace sigedge::checker
