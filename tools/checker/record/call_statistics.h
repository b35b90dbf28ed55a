#pragma once

#include <map>
#include <string>

#include "checker/record/histogram.h"

namespace sigedge::checker {

// The outcomes of a group of calls.
struct CallStatistics {
  void merge_from(const CallStatistics& other);

  std::uint64_t placed_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t executed_twice_count = 0;
  std::uint64_t left_ringing_count = 0;
  std::uint64_t no_final_response_count = 0;
  std::map<std::string, std::uint64_t> failure_counts_by_cause;
  // Both are from the scheduled INVITE, minus the delay of the access networks.
  Histogram ring_delay;
  Histogram voicemail_delay;
};

// Adds the group "all", unless there is no group.
std::map<std::string, CallStatistics> add_call_total(std::map<std::string, CallStatistics> groups);
std::string describe_call_counts(const CallStatistics& statistics);

}  // namespace sigedge::checker
