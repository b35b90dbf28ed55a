// The checks that need the merged record of a whole run.
#pragma once

#include <optional>

#include "checker/record/run_record.h"

namespace sigedge::checker {

// A valid run's generator never lags by more than this multiple of its limit at p99.
inline constexpr int kMaxLagToP99Ratio = 20;

// Limits on the time bins that start at or after `start` and before `end`.
struct WindowExpectations {
  RunTime start{};
  RunTime end{};
  std::optional<std::uint64_t> max_undelivered;
  std::optional<Duration> max_added_delay_p99;
  std::optional<Duration> max_takeover_p999;  // Of each proxy failure that starts in the window.
  std::optional<Duration> max_refusal_delay_p99;
  std::optional<double> min_delivered_per_s;
  std::optional<double> min_direction_percent;
  std::optional<std::uint64_t> max_fallback_streams;
  std::optional<double> min_handshakes_per_s;
  std::optional<double> max_datagram_increase_percent;  // Over the rate before the first event.
};

struct CellExpectations {
  Duration max_copy_lag = kNever;
  std::optional<std::uint64_t> max_unaffected_undelivered;
  std::optional<std::uint64_t> max_unaffected_route_losses;
  std::optional<Duration> max_unaffected_added_delay_p99;
  std::optional<std::uint64_t> min_guests;  // This and the next limit the peak.
  std::optional<std::uint64_t> max_guests;
  std::optional<double> max_moves_per_s;
  std::optional<double> max_misplaced_percent;
};

// A scenario's own limits, which apply in addition to the promises.
struct Expectations {
  std::optional<Duration> max_takeover;
  std::optional<Duration> max_takeover_p999;
  std::optional<double> max_takeover_p999_ratio;  // Of each failure, to the fault-free p99.9.
  std::optional<Duration> max_p99;
  std::optional<Duration> max_added_delay;  // This and the next apply with no message excluded.
  std::optional<Duration> max_added_delay_p999;
  std::optional<Duration> max_repair;
  std::optional<std::uint64_t> max_duplicated;
  std::optional<double> max_spurious_percent;
  std::uint64_t max_rehandshakes = 0;
  std::optional<std::uint64_t> max_undelivered;
  std::optional<std::uint64_t> max_disconnected_phones;
  std::uint64_t min_takeover_samples = 0;
  std::uint64_t min_handshakes_refused = 0;
  std::uint64_t min_resumptions = 0;
  std::optional<Duration> max_resumption_delay;
  std::optional<double> min_goodput_percent;
  std::optional<double> max_rss_growth_percent;
  std::optional<double> max_packet_rate_ratio;
  std::optional<double> min_all_routes_percent;  // At the end of the run.
  std::vector<WindowExpectations> windows;
  CellExpectations cells;
};

struct EventSummary {
  std::string description;
  Interval interval;
  bool is_handshake_overload = false;
  bool changes_nodes = false;
};

// What the checker needs to know of a scenario.
struct RunDescription {
  std::string name;
  std::vector<EventSummary> events;
  Expectations expectations;
  Duration max_generator_lag = 100ms;  // At the 99th percentile.
  // A proxy may repeat a write after a store connection broke or the partition map changed.
  bool may_repeat_writes = false;
  // Of all phones, by cell index, according to the final weights. Empty with one cell.
  std::vector<double> cell_shares;
};

struct StoreSummary {
  double writes_per_flow = 0;
  std::size_t max_record_size = 0;
};

// Established flows per second.
struct HandshakeGoodput {
  double peak = 0;      // The highest of the initial connection's mean and of every 5-bin mean.
  double overload = 0;  // The mean during handshake floods and reconnections.
};

struct RunResult {
  RunRecord record;  // With the violations and invalid reasons of the whole run.
  // Those that the generator's own losses can have caused. The run is then invalid.
  std::map<std::string, Violation> unconfirmed_violations;
  StoreSummary stores;
  HandshakeGoodput goodput;
  PerDirection<Histogram> takeover;
  Histogram repair_times;
  Histogram third_route_times;
  std::uint64_t unrepaired_count = 0;
  std::optional<PacketRatePeak> packet_rate_peak;  // With no phone or time excluded.

  [[nodiscard]] bool is_valid() const { return record.invalid_reasons.empty(); }
  [[nodiscard]] bool has_passed() const { return is_valid() && record.violations.empty(); }
};

RunResult judge_run(const RunDescription& description, RunRecord record);

}  // namespace sigedge::checker
