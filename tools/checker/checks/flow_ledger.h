#pragma once

#include <deque>

#include "checker/faults/fault_timeline.h"

namespace sigedge::checker {

// Collects the outcomes of one thread's handshakes, for P1 and P6. Not thread-safe.
class FlowLedger {
 public:
  // `record` must outlive the ledger.
  explicit FlowLedger(RunRecord& record) : record_(record) {}

  // Sets run time 0. Until then, handshakes are those of the initial connection.
  void set_origin(MonotonicTime origin) { origin_ = origin; }

  void record_grant(const FlowId& flow_id, MonotonicTime started_at, MonotonicTime now,
                    Duration lifetime, std::uint8_t cell_index = 0);
  // `was_admitted` is false if the refusal preceded TLS, so that no record can exist.
  void record_refusal(MonotonicTime now, Duration retry_after, bool was_admitted);
  void record_failure(MonotonicTime started_at, MonotonicTime now, const std::string& reason);

  // Judges the handshakes, and adds the flows to the record for comparison with store listings
  // that are made before `listed_at`. Requires set_origin().
  void finish_run(RunTime listed_at, const FaultTimeline& timeline);

 private:
  struct Grant {
    MonotonicTime started_at;
    std::chrono::duration<std::uint32_t, std::micro> handshake_duration;
    std::chrono::duration<std::uint32_t> lifetime;
    Fingerprint fingerprint;
    std::uint8_t cell_index;
  };

  RunRecord& record_;
  MonotonicTime origin_ = kNoDeadline;
  std::deque<Grant> grants_;
  std::map<std::string, std::vector<Interval>> failures_by_reason_;
};

}  // namespace sigedge::checker
