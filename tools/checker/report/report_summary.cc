#include <fmt/format.h>

#include "checker/checks/cell_checks.h"
#include "checker/faults/fault_timeline.h"
#include "checker/report/report.h"

namespace sigedge::checker {
namespace {

std::string describe_delays(const Histogram& histogram) {
  const auto get_ms = [&](double quantile) {
    return to_milliseconds(histogram.get_quantile(quantile));
  };
  return fmt::format("p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, max {:.1f} ms ({} samples)",
                     get_ms(0.5), get_ms(0.99), get_ms(0.999), get_ms(1), histogram.get_count());
}

std::string describe_routes(const RouteCensus& census) {
  std::string text =
      fmt::format("{:.2f}% of phones with all; {} with 0, 1, 2, 3", census.get_complete_percent(),
                  fmt::join(census.phones_by_route_count, ", "));
  std::string_view separator = "; missing: ";
  for (std::size_t index = 0; index < census.phones_by_cause.size(); ++index) {
    if (census.phones_by_cause[index] == 0) continue;
    text += fmt::format("{}{} {}", std::exchange(separator, ", "), kMissingRouteCauseNames[index],
                        census.phones_by_cause[index]);
  }
  return text;
}

void append_route_rows(const RunResult& result, std::vector<SummaryRow>& rows) {
  const RunRecord& record = result.record;
  const auto worst = std::ranges::max_element(
      record.bins, {}, [](const TimeBin& bin) { return bin.routes.count_incomplete_phones(); });
  rows.push_back(
      {"fewest routes",
       fmt::format("at {:g} s: {}", to_seconds((worst - record.bins.begin()) * record.bin_width),
                   describe_routes(worst->routes))});
  rows.push_back({"routes at the end", describe_routes(record.final_routes)});
  if (const std::optional<PacketRatePeak>& peak = result.packet_rate_peak) {
    rows.push_back(
        {"peak packet rate", fmt::format("{:.2f} times the fault-free rate, in the 5 s from {:g} s",
                                         peak->ratio, to_seconds(peak->start))});
  }
}

void append_cell_rows(const RunDescription& description, const RunRecord& record,
                      std::vector<SummaryRow>& rows) {
  const CellStatistics& cells = record.cells;
  const CellCensus& census = record.final_routes.cells;
  const CellPeaks peaks = measure_cell_peaks(description, record);
  rows.push_back({"cells at the end",
                  fmt::format("{} residents; {} guests", fmt::join(census.resident_counts, ", "),
                              fmt::join(census.guest_counts, ", "))});
  rows.push_back(
      {"  peaks", fmt::format("{} guests, {:g} moves/s, a copy lag of {:.2f} s before any fault",
                              peaks.guest_count, peaks.moves_per_s, peaks.copy_lag_s)});
  rows.push_back({"  unaffected",
                  fmt::format("{} undelivered, {} lost routes; {}",
                              cells.unaffected_undelivered_count, cells.unaffected_route_loss_count,
                              describe_delays(cells.unaffected_added_delay))});
  for (const auto& [label, delays] : {std::pair("  until a guest", &cells.admission_times),
                                      std::pair("  guests' delay", &cells.guest_added_delay),
                                      std::pair("  abandoned flows", &cells.abandoned_flow_ages)}) {
    if (delays->get_count() > 0) rows.push_back({label, describe_delays(*delays)});
  }
}

// A run that ended early has no samples in its last bins.
std::span<const ResourceBin> trim_unsampled_bins(std::span<const ResourceBin> bins) {
  while (!bins.empty() && bins.back().rss_bytes == 0) bins = bins.first(bins.size() - 1);
  return bins;
}

std::string describe_connection(const RunRecord& record) {
  std::string text =
      fmt::format("{} connected in {:.1f} s, half in {:.1f} s and 90% in {:.1f} s",
                  record.counters[Counter::kInitialFlows], to_seconds(record.connect_duration),
                  to_seconds(record.connect_times.get_quantile(0.5)),
                  to_seconds(record.connect_times.get_quantile(0.9)));
  const std::optional<ConnectTimes> times = measure_connect_times(record.machines);
  if (!times || record.shard_count < 2) return text;
  return text + fmt::format(
                    "; half of the shards had ended at {:.1f} s, 90% at {:.1f} s, and the last "
                    "({}) at {:.1f} s",
                    to_seconds(times->half), to_seconds(times->ninety_percent), times->last_machine,
                    to_seconds(times->last));
}

void append_call_rows(const RunRecord& record, std::vector<SummaryRow>& rows) {
  for (const auto& [group, calls] : add_call_total(record.calls_by_group)) {
    rows.push_back({"calls", fmt::format("{}: {}", group, describe_call_counts(calls))});
    for (const auto& [label, delays] : {std::pair("  until ringing", &calls.ring_delay),
                                        std::pair("  until voicemail", &calls.voicemail_delay)}) {
      if (delays->get_count() > 0) rows.push_back({label, describe_delays(*delays)});
    }
  }
}

void append_listener_rows(const ListenerStatistics& phones, std::vector<SummaryRow>& rows) {
  std::string text = fmt::format("{}; {} requests, {} failed, {} exempt, {} copies",
                                 phones.phone_count, phones.request_count, phones.failed_count,
                                 phones.exempt_count, phones.copy_count);
  for (const auto& [status_code, count] : phones.counts_by_status) {
    if (status_code != 200) text += fmt::format("; {} with status {}", count, status_code);
  }
  rows.push_back({"listener phones", text});
  rows.push_back({"  response", describe_delays(phones.response_delay)});
  rows.push_back({"  reconnection", describe_delays(phones.reconnect_time)});
}

void append_takeover_rows(const RunDescription& description, const RunRecord& record,
                          std::vector<SummaryRow>& rows) {
  for (const auto& [event_index, samples] : record.takeover_by_event) {
    const EventSummary& event = description.events.at(event_index);
    const std::string suffix =
        fmt::format(": {} at {:g} s", event.description, to_seconds(event.interval.start));
    for (const Direction direction : kDirections) {
      std::string delays = describe_delays(samples.delays[direction]);
      if (samples.undelivered_counts[direction] > 0) {
        delays += fmt::format(", {} undelivered", samples.undelivered_counts[direction]);
      }
      rows.push_back({fmt::format("takeover {}", get_direction_name(direction)), delays + suffix});
    }
    std::string repair = describe_delays(samples.repair_times);
    if (samples.unrepaired_count > 0)
      repair += fmt::format(", {} unrepaired", samples.unrepaired_count);
    if (samples.repair_times.get_count() + samples.unrepaired_count > 0)
      rows.push_back({"second route", repair + suffix});
    if (samples.third_route_times.get_count() > 0)
      rows.push_back({"third route", describe_delays(samples.third_route_times) + suffix});
    rows.push_back({"generator lag", describe_delays(get_event_lag(record, event)) + suffix});
  }
}

}  // namespace

std::string_view get_outcome_name(const RunResult& result) {
  if (!result.is_valid()) return "INVALID";
  return result.has_passed() ? "PASSED" : "FAILED";
}

std::vector<std::string> describe_violations(const RunRecord& record) {
  return describe_violations(record.violations);
}

std::vector<std::string> describe_violations(const std::map<std::string, Violation>& violations) {
  std::vector<std::string> lines;
  lines.reserve(violations.size());
  for (const auto& [rule, violation] : violations) {
    lines.push_back(fmt::format("{}: {}", rule, violation.example));
    if (violation.count > 1) lines.back() += fmt::format(" (and {} more)", violation.count - 1);
  }
  return lines;
}

std::vector<std::string> describe_exemptions(const RunRecord& record) {
  std::vector<std::string> lines;
  lines.reserve(record.exemptions.size());
  for (const auto& [reason, exempt] : record.exemptions) {
    lines.push_back(
        fmt::format("exempt from P2: {} messages of {} phones from {:.1f} to {:.1f} s, because {}",
                    exempt.message_count, exempt.phone_count, to_seconds(exempt.first_scheduled_at),
                    to_seconds(exempt.last_scheduled_at), reason));
  }
  return lines;
}

ResourceBin summarize_resources(const std::vector<ResourceBin>& bins) {
  ResourceBin total;
  for (const ResourceBin& bin : trim_unsampled_bins(bins)) {
    total = {total.cpu_s + bin.cpu_s, total.datagrams_received + bin.datagrams_received,
             bin.rss_bytes, bin.resident_flows};
  }
  return total;
}

Histogram get_event_lag(const RunRecord& record, const EventSummary& event) {
  const std::size_t last_index = (event.interval.start + kDeliveryBound) / record.bin_width;
  Histogram lag;
  for (std::size_t index = event.interval.start / record.bin_width;
       index <= last_index && index < record.bins.size(); ++index) {
    lag.merge_from(record.bins[index].generator_lag);
  }
  return lag;
}

std::vector<SummaryRow> summarize_result(const RunDescription& description,
                                         const RunResult& result) {
  using enum Counter;
  const RunRecord& record = result.record;
  const Counters& counters = record.counters;
  std::vector<SummaryRow> rows = {
      {"flows", describe_connection(record)},
      {"handshakes", fmt::format("{} established, {} refused, {} failed, {} rehandshakes",
                                 counters[kHandshakesEstablished], counters[kHandshakesRefused],
                                 counters[kHandshakesFailed], counters[kRehandshakes])},
      {"store", fmt::format("{:.3f} writes per flow, records up to {} bytes",
                            result.stores.writes_per_flow, result.stores.max_record_size)},
      {"messages",
       fmt::format("{} sent, {} undelivered, {} duplicated, {} excluded, {} exempt",
                   counters[kMessagesSent], counters[kMessagesSent] - counters[kMessagesDelivered],
                   counters[kMessagesDuplicated], counters[kMessagesExcluded],
                   counters[kMessagesExempt])},
      {"retransmissions",
       fmt::format("{} spurious, apart from {} redundant copies",
                   counters[kSpuriousRetransmissions], counters[kRedundantCopies])},
      {"latency", describe_delays(record.latency)},
      {"added delay", describe_delays(record.added_delay)},
  };
  if (counters[kResumptions] > 0) {
    rows.push_back(
        {"resumptions", fmt::format("{}; beyond two round trips: {}", counters[kResumptions],
                                    describe_delays(record.resumption_delay))});
  }
  if (counters[kMessagesExcluded] > 0) {
    rows.push_back({"with none excluded", describe_delays(record.unfiltered_added_delay)});
  }
  if (!record.takeover_by_event.empty())
    rows.push_back({"without a fault", describe_delays(record.fault_free_added_delay)});
  append_takeover_rows(description, record, rows);
  append_route_rows(result, rows);
  if (!description.cell_shares.empty()) append_cell_rows(description, record, rows);
  append_call_rows(record, rows);
  if (record.listener_phones) append_listener_rows(*record.listener_phones, rows);
  if (result.goodput.overload > 0) {
    rows.push_back(
        {"handshake goodput", fmt::format("{:.0f}/s under overload, {:.0f}/s at peak",
                                          result.goodput.overload, result.goodput.peak)});
  }
  for (const auto& [role, bins] : record.resources_by_role) {
    const ResourceBin total = summarize_resources(bins);
    const auto bin_count = std::max<std::int64_t>(std::ssize(trim_unsampled_bins(bins)), 1);
    const Duration sampled_duration = std::min(record.duration, bin_count * record.bin_width);
    rows.push_back(
        {role, fmt::format("{:.2f} cores, {:.0f} MB", total.cpu_s / to_seconds(sampled_duration),
                           total.rss_bytes / 1e6)});
  }
  rows.push_back({"generator lag", describe_delays(record.generator_lag)});
  return rows;
}

std::string format_summary_table(const RunDescription& description, const RunResult& result) {
  std::string table;
  const auto append_rows = [&](const std::vector<SummaryRow>& rows) {
    for (const SummaryRow& row : rows) table += fmt::format("{:<18} {}\n", row.label, row.value);
  };
  if (result.record.machines.size() > 1) {
    append_rows(summarize_machines(description, result.record));
    table += "\n";
  }
  append_rows(summarize_result(description, result));
  table += fmt::format("\n{}: {}\n", description.name, get_outcome_name(result));
  for (const std::string& reason : result.record.invalid_reasons) table += "  " + reason + "\n";
  for (const std::string& line : describe_violations(result.record)) table += "  " + line + "\n";
  for (const std::string& line : describe_violations(result.unconfirmed_violations))
    table += "  unconfirmed: " + line + "\n";
  for (const std::string& line : describe_exemptions(result.record)) table += "  " + line + "\n";
  return table;
}

}  // namespace sigedge::checker
