#include <nlohmann/json.hpp>

#include "checker/checks/cell_checks.h"
#include "checker/report/report.h"

namespace sigedge::checker {
namespace {

using Json = nlohmann::ordered_json;

Json make_delay_object(const Histogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50", to_milliseconds(histogram.get_quantile(0.5))},
          {"p99", to_milliseconds(histogram.get_quantile(0.99))},
          {"p999", to_milliseconds(histogram.get_quantile(0.999))},
          {"max", to_milliseconds(histogram.maximum)}};
}

Json make_takeover_object(const PerDirection<Histogram>& histograms) {
  return {{"uplink", make_delay_object(histograms[Direction::kUplink])},
          {"downlink", make_delay_object(histograms[Direction::kDownlink])}};
}

Json make_resource_object(const std::string& role, const ResourceBin& bin) {
  Json object = {{"cpu_s", bin.cpu_s}, {"rss_bytes", bin.rss_bytes}};
  if (role == "proxy") {
    object["datagrams_received"] = bin.datagrams_received;
    object["resident_flows"] = bin.resident_flows;
  }
  if (bin.copy_lag_s > 0) object["copy_lag_s"] = bin.copy_lag_s;
  return object;
}

Json make_route_object(const RouteCensus& census) {
  Json causes = Json::object();
  for (std::size_t index = 0; index < census.phones_by_cause.size(); ++index) {
    if (census.phones_by_cause[index] > 0)
      causes[std::string(kMissingRouteCauseNames[index])] = census.phones_by_cause[index];
  }
  Json object = {{"phones_by_route_count", census.phones_by_route_count},
                 {"all_routes_percent", census.get_complete_percent()},
                 {"missing_route_causes", causes}};
  if (!census.cells.resident_counts.empty()) {
    object["residents_by_cell"] = census.cells.resident_counts;
    object["guests_by_cell"] = census.cells.guest_counts;
  }
  return object;
}

Json make_cell_object(const RunDescription& description, const RunRecord& record) {
  const CellStatistics& cells = record.cells;
  const CellPeaks peaks = measure_cell_peaks(description, record);
  return {{"unaffected_added_delay_ms", make_delay_object(cells.unaffected_added_delay)},
          {"unaffected_undelivered", cells.unaffected_undelivered_count},
          {"unaffected_route_losses", cells.unaffected_route_loss_count},
          {"guest_added_delay_ms", make_delay_object(cells.guest_added_delay)},
          {"admission_ms", make_delay_object(cells.admission_times)},
          {"abandoned_flow_age_ms", make_delay_object(cells.abandoned_flow_ages)},
          {"peak_guests", peaks.guest_count},
          {"peak_moves_per_s", peaks.moves_per_s},
          {"fault_free_copy_lag_s", peaks.copy_lag_s},
          {"misplaced_percent",
           measure_misplaced_percent(record.final_routes, description.cell_shares)}};
}

Json make_peak_object(const std::optional<PacketRatePeak>& peak) {
  return peak ? Json{{"ratio", peak->ratio}, {"start_s", to_seconds(peak->start)}} : Json();
}

Json make_event_array(const RunDescription& description, const RunRecord& record) {
  Json events = Json::array();
  for (const EventSummary& event : description.events) {
    events.push_back({{"at_s", to_seconds(event.interval.start)},
                      {"event", event.description},
                      {"generator_lag_ms", make_delay_object(get_event_lag(record, event))}});
  }
  for (const auto& [event_index, samples] : record.takeover_by_event) {
    Json& event = events.at(event_index);
    event["takeover_ms"] = make_takeover_object(samples.delays);
    event["repair_ms"] = make_delay_object(samples.repair_times);
    event["third_route_ms"] = make_delay_object(samples.third_route_times);
    event["unrepaired_phones"] = samples.unrepaired_count;
    event["undelivered_takeover_samples"] = {
        {"uplink", samples.undelivered_counts[Direction::kUplink]},
        {"downlink", samples.undelivered_counts[Direction::kDownlink]}};
  }
  return events;
}

// CPUs and packet rates are means over `seconds`, and drops are totals.
Json make_usage_object(const MachineSample& sample, double seconds) {
  Json object;
  for (std::size_t index = 0; index < kCpuKindNames.size(); ++index)
    object["cpus"][std::string(kCpuKindNames[index])] = sample.cpu_s[index] / seconds;
  for (const auto& [name, cpu_s] : sample.thread_cpu_s) {
    if (cpu_s > 0) object["thread_cpus"][name] = cpu_s / seconds;
  }
  object["received_packets_per_s"] = static_cast<double>(sample.received_packet_count) / seconds;
  object["sent_packets_per_s"] = static_cast<double>(sample.sent_packet_count) / seconds;
  object["link_drops"] = sample.link_drop_count;
  object["socket_drops"] = sample.socket_drop_count;
  return object;
}

Json make_phase_array(const RunDescription& description, const RunRecord& record) {
  Json phases = Json::array();
  for (const PhaseUsage& phase : measure_phases(description, record)) {
    Json object = {{"name", phase.name},
                   {"start_s", to_seconds(phase.interval.start)},
                   {"end_s", to_seconds(phase.interval.end)}};
    for (const auto& [role, usage] : phase.roles)
      object["roles"][role] = make_usage_object(usage.total, usage.machine_s);
    phases.push_back(std::move(object));
  }
  return phases;
}

Json make_machine_array(const RunRecord& record) {
  Json machines = Json::array();
  for (const MachineRecord& machine : record.machines) {
    Json object = {{"name", machine.name}, {"role", machine.role}, {"samples", Json::array()}};
    if (const std::optional<Interval>& interval = machine.connect_interval)
      object["connect_s"] = to_seconds(interval->end - interval->start);
    for (const MachineSample& sample : machine.samples) {
      const auto [start, end] = sample.interval;
      object["samples"].push_back(make_usage_object(sample, to_seconds(end - start)));
      object["samples"].back()["start_s"] = to_seconds(start);
    }
    machines.push_back(std::move(object));
  }
  return machines;
}

Json make_connect_object(const RunRecord& record) {
  const Histogram& phones = record.connect_times;
  const ConnectTimes shards = measure_connect_times(record.machines).value_or(ConnectTimes());
  return {{"phones",
           {{"p50", to_seconds(phones.get_quantile(0.5))},
            {"p90", to_seconds(phones.get_quantile(0.9))},
            {"max", to_seconds(phones.maximum)}}},
          {"shards",
           {{"p50", to_seconds(shards.half)},
            {"p90", to_seconds(shards.ninety_percent)},
            {"max", to_seconds(shards.last)},
            {"last", shards.last_machine}}}};
}

Json make_message_array(const RunRecord& record) {
  const auto make_time = [](RunTime time) {
    return time == kNever ? Json() : Json(to_seconds(time));
  };
  Json messages = Json::array();
  for (const MessageRecord& message : record.messages) {
    messages.push_back(
        {{"phone", message.phone_index},
         {"direction", get_direction_name(message.direction)},
         {"bytes", message.size},
         {"network_delay_ms", to_milliseconds(message.network_delay)},
         {"scheduled_s", make_time(message.scheduled_at)},
         {"transmitted_s", make_time(message.transmitted_at)},
         {"delivered_s", make_time(message.delivered_at)},
         {"acknowledged_s", make_time(message.acknowledged_at)},
         {"first_proxy",
          message.transmission_count == 0 ? Json() : Json(message.first_proxy_index)},
         {"transmissions", message.transmission_count},
         {"rejected", message.is_rejected},
         {"excluded", message.is_excluded},
         {"exemption", message.exemption}});
  }
  return messages;
}

Json make_time_series(const RunRecord& record) {
  Json series = Json::array();
  for (std::size_t index = 0; index < record.bins.size(); ++index) {
    const TimeBin& bin = record.bins[index];
    Json point = {{"start_s", index * to_seconds(record.bin_width)},
                  {"messages_sent", bin.sent_count},
                  {"messages_undelivered", bin.undelivered_count},
                  {"uplink_messages_sent", bin.uplink_sent_count},
                  {"uplink_messages_undelivered", bin.uplink_undelivered_count},
                  {"handshakes_established", bin.established_count},
                  {"handshakes_refused", bin.refused_count},
                  {"uplink_datagrams", bin.datagram_counts[Direction::kUplink]},
                  {"downlink_datagrams", bin.datagram_counts[Direction::kDownlink]},
                  {"fallback_streams", bin.fallback_stream_count},
                  {"abandoned_fallback_streams", bin.abandoned_stream_count},
                  {"moves", bin.move_count},
                  {"routes", make_route_object(bin.routes)},
                  {"added_delay_ms", make_delay_object(bin.added_delay)},
                  {"refusal_delay_ms", make_delay_object(bin.refusal_delay)},
                  {"generator_lag_ms", make_delay_object(bin.generator_lag)},
                  {"generator_dropped_datagrams", bin.overflow_count}};
    for (const auto& [role, bins] : record.resources_by_role) {
      point[role] = make_resource_object(role, bins.at(index));
      point[role]["counters"] = bins.at(index).counters;
    }
    series.push_back(std::move(point));
  }
  return series;
}

}  // namespace

std::string format_json_report(const RunDescription& description, const RunResult& result) {
  using enum Counter;
  const RunRecord& record = result.record;
  const Counters& counters = record.counters;
  Json report = {
      {"scenario", description.name},
      {"passed", result.has_passed()},
      {"violations", describe_violations(record)},
      {"unconfirmed_violations", describe_violations(result.unconfirmed_violations)},
      {"exemptions", describe_exemptions(record)},
      {"invalid_reasons", record.invalid_reasons},
      {"flows", counters[kInitialFlows]},
      {"connect_s", to_seconds(record.connect_duration)},
      {"connect_times_s", make_connect_object(record)},
      {"disconnected_phones", counters[kDisconnectedPhones]},
      {"rehandshakes", counters[kRehandshakes]},
      {"resumptions", counters[kResumptions]},
      {"resumption_delay_ms", make_delay_object(record.resumption_delay)},
      {"handshakes_established", counters[kHandshakesEstablished]},
      {"handshakes_refused", counters[kHandshakesRefused]},
      {"handshakes_failed", counters[kHandshakesFailed]},
      {"handshake_goodput_per_s",
       {{"peak", result.goodput.peak}, {"overload", result.goodput.overload}}},
      {"store_writes_per_flow", result.stores.writes_per_flow},
      {"record_bytes_max", result.stores.max_record_size},
      {"messages",
       {{"sent", counters[kMessagesSent]},
        {"delivered", counters[kMessagesDelivered]},
        {"undelivered", counters[kMessagesSent] - counters[kMessagesDelivered]},
        {"duplicated", counters[kMessagesDuplicated]},
        {"excluded", counters[kMessagesExcluded]},
        {"exempt", counters[kMessagesExempt]},
        {"unassigned", counters[kMessagesUnassigned]},
        {"redundant_copies", counters[kRedundantCopies]},
        {"spurious_retransmissions", counters[kSpuriousRetransmissions]}}},
      {"floods",
       {{"replays", counters[kReplaysSent]},
        {"forgeries", counters[kForgeriesSent]},
        {"fragments", counters[kFloodFragmentsSent]},
        {"messages", counters[kFloodMessagesSent]},
        {"stalled_connections", counters[kConnectionsStalled]}}},
      {"latency_ms", make_delay_object(record.latency)},
      {"added_delay_ms", make_delay_object(record.added_delay)},
      {"unfiltered_added_delay_ms", make_delay_object(record.unfiltered_added_delay)},
      {"fault_free_added_delay_ms", make_delay_object(record.fault_free_added_delay)},
      {"takeover_ms", make_takeover_object(result.takeover)},
      {"repair_ms", make_delay_object(result.repair_times)},
      {"unrepaired_phones", result.unrepaired_count},
      {"third_route_ms", make_delay_object(result.third_route_times)},
      {"final_routes", make_route_object(record.final_routes)},
      {"peak_packet_rate", make_peak_object(result.packet_rate_peak)},
      {"generator_lag_ms", make_delay_object(record.generator_lag)},
      {"proxy", make_resource_object("proxy", {})},
  };
  for (const auto& [role, bins] : record.resources_by_role) {
    report[role] = make_resource_object(role, summarize_resources(bins));
  }
  for (const auto& [group, calls] : add_call_total(record.calls_by_group)) {
    report["calls"][group] = {{"placed", calls.placed_count},
                              {"failed", calls.failed_count},
                              {"failure_causes", calls.failure_counts_by_cause},
                              {"executed_twice", calls.executed_twice_count},
                              {"left_ringing", calls.left_ringing_count},
                              {"no_final_response", calls.no_final_response_count},
                              {"ring_delay_ms", make_delay_object(calls.ring_delay)},
                              {"voicemail_delay_ms", make_delay_object(calls.voicemail_delay)}};
  }
  if (const std::optional<ListenerStatistics>& phones = record.listener_phones) {
    Json& object =
        report["listener_phones"] = {{"count", phones->phone_count},
                                     {"requests", phones->request_count},
                                     {"failed", phones->failed_count},
                                     {"exempt", phones->exempt_count},
                                     {"copies", phones->copy_count},
                                     {"response_ms", make_delay_object(phones->response_delay)},
                                     {"reconnect_ms", make_delay_object(phones->reconnect_time)}};
    for (const auto& [status_code, count] : phones->counts_by_status) {
      object["statuses"][std::to_string(status_code)] = count;
    }
  }
  if (!description.cell_shares.empty()) report["cells"] = make_cell_object(description, record);
  report["events"] = make_event_array(description, record);
  report["time_series"] = make_time_series(record);
  report["phases"] = make_phase_array(description, record);
  report["machines"] = make_machine_array(record);
  report["message_records"] = make_message_array(record);
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace sigedge::checker
