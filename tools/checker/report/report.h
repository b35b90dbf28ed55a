// The three presentations of a result.
#pragma once

#include "checker/checks/run_result.h"

namespace sigedge::checker {

struct SummaryRow {
  std::string label;
  std::string value;
};

// Returns "PASSED", "FAILED" or "INVALID".
std::string_view get_outcome_name(const RunResult& result);
// Returns one line for each violated rule.
std::vector<std::string> describe_violations(const RunRecord& record);
std::vector<std::string> describe_violations(const std::map<std::string, Violation>& violations);
// Returns one line for each exemption that covered a message.
std::vector<std::string> describe_exemptions(const RunRecord& record);
// CPU time and datagrams are totals; memory and flows are those of the last sampled bin.
ResourceBin summarize_resources(const std::vector<ResourceBin>& bins);
// Returns the generator's lag in the bins that overlap the 5 s after the start of `event`.
Histogram get_event_lag(const RunRecord& record, const EventSummary& event);
std::vector<SummaryRow> summarize_result(const RunDescription& description,
                                         const RunResult& result);
// Returns the machines' usage while the phones connect, and from each event to the next.
std::vector<PhaseUsage> measure_phases(const RunDescription& description, const RunRecord& record);
// Returns one row for each phase, followed by one for the mean machine of each role, in CPUs.
std::vector<SummaryRow> summarize_machines(const RunDescription& description,
                                           const RunRecord& record);

std::string format_summary_table(const RunDescription& description, const RunResult& result);
std::string format_json_report(const RunDescription& description, const RunResult& result);
// The page has no scripts and no external resources.
std::string format_html_report(const RunDescription& description, const RunResult& result);

}  // namespace sigedge::checker
