#include "checker/record/run_record.h"

#include <algorithm>

namespace sigedge::checker {
namespace {

constexpr int kMaxBinCount = 300;

template <typename T>
void append_elements(std::vector<T>& destination, std::vector<T>& source) {
  destination.insert(destination.end(), std::make_move_iterator(source.begin()),
                     std::make_move_iterator(source.end()));
}

template <typename Bin>
void merge_bins(std::vector<Bin>& total, const std::vector<Bin>& bins) {
  total.resize(std::max(total.size(), bins.size()));
  for (std::size_t index = 0; index < bins.size(); ++index) total[index].merge_from(bins[index]);
}

}  // namespace

void add_counters(Counters& total, const Counters& addend) {
  for (std::size_t index = 0; index < total.values.size(); ++index) {
    total.values[index] += addend.values[index];
  }
}

void ExemptMessages::merge_from(const ExemptMessages& other) {
  message_count += other.message_count;
  phone_count += other.phone_count;
  first_scheduled_at = std::min(first_scheduled_at, other.first_scheduled_at);
  last_scheduled_at = std::max(last_scheduled_at, other.last_scheduled_at);
}

void TimeBin::merge_from(const TimeBin& other) {
  sent_count += other.sent_count;
  undelivered_count += other.undelivered_count;
  uplink_sent_count += other.uplink_sent_count;
  uplink_undelivered_count += other.uplink_undelivered_count;
  established_count += other.established_count;
  refused_count += other.refused_count;
  fallback_stream_count += other.fallback_stream_count;
  abandoned_stream_count += other.abandoned_stream_count;
  overflow_count += other.overflow_count;
  move_count += other.move_count;
  for (const Direction direction : kDirections) {
    datagram_counts[direction] += other.datagram_counts[direction];
  }
  added_delay.merge_from(other.added_delay);
  refusal_delay.merge_from(other.refusal_delay);
  generator_lag.merge_from(other.generator_lag);
  routes.merge_from(other.routes);
}

void ResourceBin::merge_from(const ResourceBin& other) {
  cpu_s += other.cpu_s;
  datagrams_received += other.datagrams_received;
  rss_bytes += other.rss_bytes;
  resident_flows += other.resident_flows;
  copy_lag_s = std::max(copy_lag_s, other.copy_lag_s);
  for (const auto& [name, count] : other.counters) counters[name] += count;
}

Duration get_bin_width(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(duration / kMaxBinCount);
}

RunRecord::RunRecord(Duration duration)
    : duration(duration),
      bin_width(get_bin_width(duration)),
      bins((duration + bin_width - 1us) / bin_width),
      packets_by_second(duration / 1s),
      covered_packets_by_second(duration / 1s) {}

void RunRecord::add_violation(const std::string& rule, std::string example, std::uint64_t count) {
  Violation& violation = violations[rule];
  if (violation.count == 0) violation.example = std::move(example);
  violation.count += count;
}

void RunRecord::add_phone_violation(const std::string& rule, const Incident& incident) {
  add_violation(rule, incident.description);
  incidents.add_incident(rule, incident);
}

void RunRecord::add_invalid_reason(std::string reason) {
  if (std::ranges::count(invalid_reasons, reason) == 0)
    invalid_reasons.push_back(std::move(reason));
}

TimeBin* RunRecord::find_bin(RunTime time) {
  return time < 0s || time >= duration ? nullptr : &bins[time / bin_width];
}

TimeBin& RunRecord::get_nearest_bin(RunTime time) {
  return *find_bin(std::clamp<RunTime>(time, 0s, duration - 1us));
}

void RunRecord::add_lag_sample(RunTime time, Duration lag) {
  generator_lag.add_value(lag);
  get_nearest_bin(time).generator_lag.add_value(lag, kTimeSeriesPrecisionBits);
}

void RunRecord::add_packet_counts(RunTime time, const PacketCounts& counts, bool is_covered) {
  if (time < 0s || time / 1s >= std::ssize(packets_by_second)) return;
  packets_by_second[time / 1s].merge_from(counts);
  if (is_covered) covered_packets_by_second[time / 1s].merge_from(counts);
}

void RunRecord::merge_from(RunRecord other) {
  SIGEDGE_CHECK(duration == other.duration);
  shard_count = std::max(shard_count, other.shard_count);
  append_elements(shard_indexes, other.shard_indexes);
  for (std::string& reason : other.invalid_reasons) add_invalid_reason(std::move(reason));
  for (auto& [rule, violation] : other.violations) {
    add_violation(rule, std::move(violation.example), violation.count);
  }
  for (const auto& [reason, exempt] : other.exemptions) exemptions[reason].merge_from(exempt);
  append_elements(messages, other.messages);
  histories += other.histories;

  add_counters(counters, other.counters);
  connect_duration = std::max(connect_duration, other.connect_duration);
  connect_times.merge_from(other.connect_times);
  resumption_delay.merge_from(other.resumption_delay);
  latency.merge_from(other.latency);
  added_delay.merge_from(other.added_delay);
  unfiltered_added_delay.merge_from(other.unfiltered_added_delay);
  fault_free_added_delay.merge_from(other.fault_free_added_delay);
  generator_lag.merge_from(other.generator_lag);
  for (const auto& [event_index, samples] : other.takeover_by_event) {
    TakeoverSamples& total = takeover_by_event[event_index];
    total.repair_times.merge_from(samples.repair_times);
    total.third_route_times.merge_from(samples.third_route_times);
    total.unrepaired_count += samples.unrepaired_count;
    for (const Direction direction : kDirections) {
      total.delays[direction].merge_from(samples.delays[direction]);
      total.undelivered_counts[direction] += samples.undelivered_counts[direction];
    }
  }
  for (const auto& [group, calls] : other.calls_by_group) calls_by_group[group].merge_from(calls);
  if (other.listener_phones) listener_phones = std::move(other.listener_phones);
  merge_bins(bins, other.bins);
  final_routes.merge_from(other.final_routes);
  cells.merge_from(other.cells);
  merge_bins(packets_by_second, other.packets_by_second);
  merge_bins(covered_packets_by_second, other.covered_packets_by_second);
  for (const auto& [role, role_bins] : other.resources_by_role) {
    merge_bins(resources_by_role[role], role_bins);
  }

  append_elements(machines, other.machines);
  forwarding_failure_count += other.forwarding_failure_count;

  for (std::size_t copies = 0; copies < flows_by_required_copies.size(); ++copies) {
    append_elements(flows_by_required_copies[copies].values,
                    other.flows_by_required_copies[copies].values);
  }
  append_elements(copied_flows.values, other.copied_flows.values);
  append_elements(stores, other.stores);
}

}  // namespace sigedge::checker
