#include "checker/checks/expectations.h"

#include <absl/algorithm/container.h>

#include <functional>

#include "base/quote.h"
#include "checker/checks/cell_checks.h"

namespace sigedge::checker {
namespace {

// Compares the peak of the last quarter with that of the second; the first is the warm-up.
// Returns nothing if either has no sample.
std::optional<double> measure_rss_growth_percent(const std::vector<ResourceBin>& bins) {
  const auto get_peak = [&](std::size_t quarter) {
    std::uint64_t peak = 0;
    for (std::size_t index = bins.size() * quarter / 4; index < bins.size() * (quarter + 1) / 4;
         ++index) {
      peak = std::max(peak, bins[index].rss_bytes);
    }
    return static_cast<double>(peak);
  };
  if (get_peak(1) == 0 || get_peak(3) == 0) return std::nullopt;
  return 100 * (get_peak(3) / get_peak(1) - 1);
}

// A `key` whose last part starts with "max_" is an upper limit, and any other a lower one.
void check_value(RunRecord& record, std::string_view key, std::string_view quantity, double value,
                 std::optional<double> limit) {
  const bool is_maximum = key.substr(key.find('.') + 1).starts_with("max_");
  if (!limit || (is_maximum ? value <= *limit : value >= *limit)) return;
  record.add_violation(fmt::format("expect.{}", key),
                       fmt::format("{} is {:g}, expected at {} {:g}", quantity, value,
                                   is_maximum ? "most" : "least", *limit));
}

void check_duration(RunRecord& record, std::string_view key, std::string_view quantity,
                    Duration value, std::optional<Duration> limit) {
  if (limit) check_value(record, key, quantity, to_milliseconds(value), to_milliseconds(*limit));
}

// Merges the bins that start at or after `start` and before `end`, and returns their total width
// too.
std::pair<TimeBin, Duration> merge_window_bins(const RunRecord& record, RunTime start,
                                               RunTime end) {
  TimeBin total;
  Duration width{};
  for (std::size_t index = 0; index < record.bins.size(); ++index) {
    const RunTime bin_start = record.bin_width * static_cast<std::int64_t>(index);
    if (bin_start < start || bin_start >= end) continue;
    total.merge_from(record.bins[index]);
    width += std::min(record.bin_width, record.duration - bin_start);
  }
  return {total, width};
}

double measure_datagram_rate(const RunRecord& record, RunTime start, RunTime end) {
  const auto [total, width] = merge_window_bins(record, start, end);
  return absl::c_accumulate(total.datagram_counts.values, 0.0) / to_seconds(width);
}

// Returns the lower of the directions' delivered fractions, divided by the higher.
double compare_directions(const TimeBin& bin) {
  const auto compute_fraction = [](double undelivered_count, double sent_count) {
    return 1 - undelivered_count / std::max(sent_count, 1.0);
  };
  const double uplink = compute_fraction(bin.uplink_undelivered_count, bin.uplink_sent_count);
  const double downlink = compute_fraction(bin.undelivered_count - bin.uplink_undelivered_count,
                                           bin.sent_count - bin.uplink_sent_count);
  return uplink == downlink ? 1 : std::min(uplink, downlink) / std::max(uplink, downlink);
}

void check_window(const WindowExpectations& window, const std::vector<EventSummary>& events,
                  RunRecord& record) {
  const auto describe = [&](std::string_view quantity) {
    return fmt::format("{} from {:g} to {:g} s", quantity, to_seconds(window.start),
                       to_seconds(window.end));
  };
  const auto [total, width] = merge_window_bins(record, window.start, window.end);
  check_value(record, "window", describe("the number of delivered messages"),
              total.added_delay.get_count(), 1);
  check_duration(record, "window.max_added_delay_p99_ms", describe("the added delay"),
                 total.added_delay.get_quantile(0.99), window.max_added_delay_p99);
  check_duration(record, "window.max_refusal_delay_p99_ms", describe("the refusal delay"),
                 total.refusal_delay.get_quantile(0.99), window.max_refusal_delay_p99);
  check_value(record, "window.max_undelivered", describe("the count"), total.undelivered_count,
              window.max_undelivered);
  check_value(record, "window.min_delivered_per_s", describe("the rate of delivered messages"),
              (total.sent_count - total.undelivered_count) / to_seconds(width),
              window.min_delivered_per_s);
  check_value(record, "window.min_direction_percent",
              describe("one direction's delivered part, in percent of the other's,"),
              100 * compare_directions(total), window.min_direction_percent);
  check_value(record, "window.max_fallback_streams", describe("the count"),
              total.fallback_stream_count, window.max_fallback_streams);
  check_value(record, "window.min_handshakes_per_s", describe("the rate of established flows"),
              total.established_count / to_seconds(width), window.min_handshakes_per_s);
  const double normal_rate = measure_datagram_rate(
      record, 0s, events.empty() ? window.start : events.front().interval.start);
  check_value(record, "window.max_datagram_increase_percent",
              describe("the increase of the datagram rate"),
              100 * (measure_datagram_rate(record, window.start, window.end) / normal_rate - 1),
              window.max_datagram_increase_percent);

  for (const auto& [event_index, samples] : record.takeover_by_event) {
    const EventSummary& event = events.at(event_index);
    if (event.interval.start < window.start || event.interval.start >= window.end) continue;
    for (const Direction direction : kDirections) {
      check_duration(record, "window.max_takeover_p999_ms",
                     fmt::format("the {} takeover delay at {}", get_direction_name(direction),
                                 quote_text(event.description)),
                     samples.delays[direction].get_quantile(0.999), window.max_takeover_p999);
    }
  }
}

void check_run_expectations(const Expectations& expected, RunResult& result) {
  RunRecord& record = result.record;
  const Counters& counters = record.counters;
  const auto check_limit = std::bind_front(check_value, std::ref(record));
  const auto check_delay = std::bind_front(check_duration, std::ref(record));

  std::uint64_t sample_count = 0;
  for (const Direction direction : kDirections) {
    const Histogram& takeover = result.takeover[direction];
    const std::string quantity =
        fmt::format("the {} takeover delay", get_direction_name(direction));
    check_delay("max_takeover_ms", quantity, takeover.maximum, expected.max_takeover);
    check_delay("max_takeover_p999_ms", quantity, takeover.get_quantile(0.999),
                expected.max_takeover_p999);
    sample_count += takeover.get_count();
  }
  const double fault_free_ms = to_milliseconds(record.fault_free_added_delay.get_quantile(0.999));
  for (const auto& [event_index, samples] : record.takeover_by_event) {
    for (const Histogram& delays : samples.delays.values) {
      if (delays.get_count() == 0) continue;
      check_limit("max_takeover_p999_ratio", fmt::format("the ratio at event {}", event_index + 1),
                  to_milliseconds(delays.get_quantile(0.999)) / fault_free_ms,
                  expected.max_takeover_p999_ratio);
    }
  }
  if (expected.max_takeover) {
    check_limit("max_takeover_ms", "the number of undelivered takeover samples",
                counters[Counter::kUndeliveredTakeoverSamples], 0);
  }
  check_limit("min_takeover_samples", "the sample count", sample_count,
              expected.min_takeover_samples);
  check_delay("max_p99_ms", "the latency", record.latency.get_quantile(0.99), expected.max_p99);
  check_delay("max_added_delay_ms", "the added delay", record.unfiltered_added_delay.maximum,
              expected.max_added_delay);
  check_delay("max_added_delay_p999_ms", "the added delay",
              record.unfiltered_added_delay.get_quantile(0.999), expected.max_added_delay_p999);
  check_delay("max_repair_ms", "the repair time", result.repair_times.maximum, expected.max_repair);
  if (expected.max_repair) {
    check_limit("max_repair_ms", "the number of unrepaired phones", result.unrepaired_count, 0);
  }
  check_limit("max_duplicated", "the count", counters[Counter::kMessagesDuplicated],
              expected.max_duplicated);
  check_limit(
      "max_spurious_percent", "the share of spurious retransmissions",
      100.0 * counters[Counter::kSpuriousRetransmissions] / counters[Counter::kMessagesSent],
      expected.max_spurious_percent);
  check_limit("max_rehandshakes", "the count", counters[Counter::kRehandshakes],
              expected.max_rehandshakes);
  check_limit("max_undelivered", "the count",
              counters[Counter::kMessagesSent] - counters[Counter::kMessagesDelivered],
              expected.max_undelivered);
  check_limit("max_disconnected_phones", "the count", counters[Counter::kDisconnectedPhones],
              expected.max_disconnected_phones);
  check_limit("min_handshakes_refused", "the count", counters[Counter::kHandshakesRefused],
              expected.min_handshakes_refused);
  check_limit("min_resumptions", "the count with a route", record.resumption_delay.get_count(),
              expected.min_resumptions);
  check_delay("max_resumption_delay_ms", "the delay", record.resumption_delay.maximum,
              expected.max_resumption_delay);
  check_limit("min_goodput_percent", "the handshake goodput under overload",
              100 * result.goodput.overload / result.goodput.peak, expected.min_goodput_percent);
  check_limit("min_all_routes_percent", "the share of phones with all routes at the end",
              record.final_routes.get_complete_percent(), expected.min_all_routes_percent);
  if (const std::optional<PacketRatePeak>& peak = result.packet_rate_peak) {
    check_limit("max_packet_rate_ratio",
                fmt::format("the ratio in the 5 s from {:g} s", to_seconds(peak->start)),
                peak->ratio, expected.max_packet_rate_ratio);
  } else if (expected.max_packet_rate_ratio) {
    record.add_invalid_reason(
        "expect.max_packet_rate_ratio needs 2 s before the first event, and a run of 5 s");
  }
  if (expected.max_rss_growth_percent) {
    // The proxies are checked even if no record has a sample of them.
    record.resources_by_role["proxy"].resize(record.bins.size());
    for (const auto& [role, bins] : record.resources_by_role) {
      if (const std::optional<double> growth = measure_rss_growth_percent(bins)) {
        check_limit("max_rss_growth_percent", fmt::format("the {} memory growth", role), *growth,
                    *expected.max_rss_growth_percent);
      } else {
        record.invalid_reasons.push_back(fmt::format(
            "expect.max_rss_growth_percent needs {} samples in the second and last quarter", role));
      }
    }
  }
}

void check_cell_expectations(const RunDescription& description, RunRecord& record) {
  const CellExpectations& expected = description.expectations.cells;
  const CellPeaks peaks = measure_cell_peaks(description, record);
  const auto check_limit = std::bind_front(check_value, std::ref(record));
  check_limit("cells.max_unaffected_undelivered", "the count",
              record.cells.unaffected_undelivered_count, expected.max_unaffected_undelivered);
  check_limit("cells.max_unaffected_route_losses", "the count",
              record.cells.unaffected_route_loss_count, expected.max_unaffected_route_losses);
  check_duration(record, "cells.max_unaffected_added_delay_p99_ms", "the added delay",
                 record.cells.unaffected_added_delay.get_quantile(0.99),
                 expected.max_unaffected_added_delay_p99);
  check_limit("cells.max_copy_lag_ms", "the lag that the stores reported before any fault",
              1000 * peaks.copy_lag_s, to_milliseconds(expected.max_copy_lag));
  check_limit("cells.min_guests", "the peak count", peaks.guest_count, expected.min_guests);
  check_limit("cells.max_guests", "the peak count", peaks.guest_count, expected.max_guests);
  check_limit("cells.max_moves_per_s", "the peak rate", peaks.moves_per_s,
              expected.max_moves_per_s);
  check_limit("cells.max_misplaced_percent", "the share at the end",
              measure_misplaced_percent(record.final_routes, description.cell_shares),
              expected.max_misplaced_percent);
}

}  // namespace

void check_expectations(const RunDescription& description, RunResult& result) {
  check_run_expectations(description.expectations, result);
  for (const WindowExpectations& window : description.expectations.windows) {
    check_window(window, description.events, result.record);
  }
  if (!description.cell_shares.empty()) check_cell_expectations(description, result.record);
}

}  // namespace sigedge::checker
