#include "checker/checks/flow_ledger.h"

namespace sigedge::checker {
namespace {

// A full accept queue makes the kernel drop a few connections before a proxy can refuse them.
constexpr double kMaxFailedHandshakeFraction = 0.01;

}  // namespace

void FlowLedger::record_grant(const FlowId& flow_id, MonotonicTime started_at, MonotonicTime now,
                              Duration lifetime, std::uint8_t cell_index) {
  ++record_.counters[Counter::kHandshakesEstablished];
  if (TimeBin* const bin = record_.find_bin(now - origin_)) ++bin->established_count;
  grants_.push_back({started_at, now - started_at,
                     std::chrono::floor<std::chrono::seconds>(lifetime), get_fingerprint(flow_id),
                     cell_index});
}

void FlowLedger::record_refusal(MonotonicTime now, Duration retry_after, bool was_admitted) {
  ++record_.counters[Counter::kHandshakesRefused];
  if (was_admitted) ++record_.counters[Counter::kHandshakesInconclusive];
  if (TimeBin* const bin = record_.find_bin(now - origin_)) ++bin->refused_count;
  if (retry_after <= 0s) {
    record_.add_violation("P6: a refusal had no retry hint", "retry_after_ms is 0");
  }
}

void FlowLedger::record_failure(MonotonicTime started_at, MonotonicTime now,
                                const std::string& reason) {
  ++record_.counters[Counter::kHandshakesFailed];
  ++record_.counters[Counter::kHandshakesInconclusive];
  if (started_at >= origin_) {
    failures_by_reason_[reason].push_back({started_at - origin_, now - origin_});
  }
}

void FlowLedger::finish_run(RunTime listed_at, const FaultTimeline& timeline) {
  for (; !grants_.empty(); grants_.pop_front()) {
    const Grant& grant = grants_.front();
    const RunTime start = grant.started_at - origin_;
    const RunTime end = start + grant.handshake_duration;
    const CellTimeline& cell = timeline.get_cell(grant.cell_index);
    if (cell.lacks_store_quorum({start, end})) {
      record_.add_violation("P1: a flow was established while fewer than 2 stores worked",
                            fmt::format("at {:.3f} s", to_seconds(start)));
    }
    const bool may_have_expired = start + grant.lifetime < listed_at;
    const std::size_t copies = may_have_expired ? 0 : cell.get_required_copies(start);
    record_.flows_by_required_copies[copies].values.push_back(grant.fingerprint);
    if (copies > 0 && timeline.compute_copy_deadline(grant.cell_index, end) < record_.duration)
      record_.copied_flows.values.push_back(grant.fingerprint);
  }

  std::uint64_t answered_count = 0;
  for (const TimeBin& bin : record_.bins) {
    answered_count += bin.established_count + bin.refused_count;
  }
  std::uint64_t failed_count = 0;
  std::string example;
  for (const auto& [reason, failures] : failures_by_reason_) {
    for (const Interval& failure : failures) {
      if (timeline.has_any_fault(failure)) continue;
      if (failed_count++ == 0) {
        example = fmt::format("at {:.3f} s: {}", to_seconds(failure.start), reason);
      }
    }
  }
  if (failed_count > kMaxFailedHandshakeFraction * answered_count) {
    record_.add_violation("P6: without a fault, a handshake got neither a flow nor a retry hint",
                          example, failed_count);
  }
}

}  // namespace sigedge::checker
