#include "checker/checks/run_result.h"

#include <absl/algorithm/container.h>

#include <functional>
#include <numeric>
#include <set>

#include "base/quote.h"
#include "checker/checks/cell_checks.h"
#include "checker/checks/expectations.h"
#include "checker/promise_bounds.h"
#include "protocol/limits.h"
#include "protocol/records/partition_map.h"

namespace sigedge::checker {
namespace {

constexpr std::size_t kGoodputWindowBinCount = 5;
constexpr double kMaxOwnDropFraction = 0.001;
constexpr Duration kOwnDropWindow = 5s;
// Lost packets can cause the violations of the rules that start like this.
constexpr auto kLossSensitiveRules = std::to_array<std::string_view>(
    {"P2", "P5", "P6", "P8", "I8", "expect.", "a call", "a phone was", "a request", "a transaction",
     "Home", "Partner: a phone"});

void check_validity(const RunDescription& description, RunRecord& record) {
  std::vector<std::size_t> expected_indexes(std::max<std::size_t>(record.shard_count, 1));
  absl::c_iota(expected_indexes, 0);
  absl::c_sort(record.shard_indexes);
  if (record.shard_indexes != expected_indexes) {
    record.invalid_reasons.push_back(
        fmt::format("there are {} shard records, expected one for each of {} shards",
                    record.shard_indexes.size(), expected_indexes.size()));
  }
  std::set<std::string> store_names;
  for (const StoreListing& store : record.stores) store_names.insert(store.name);
  if (store_names.empty() || store_names.size() != record.stores.size()) {
    record.invalid_reasons.push_back(
        fmt::format("there are {} listings of {} stores, expected one for each store",
                    record.stores.size(), store_names.size()));
  }

  const Duration lag_p99 = record.generator_lag.get_quantile(0.99);
  const Duration limit = description.max_generator_lag;
  if (lag_p99 > limit || record.generator_lag.maximum > kMaxLagToP99Ratio * limit) {
    record.invalid_reasons.push_back(fmt::format(
        "the generator fell behind: its lag is {:.0f} ms at p99 and {:.0f} ms at most, expected at "
        "most {:.0f} ms (run.max_generator_lag_ms) and {:.0f} ms",
        to_milliseconds(lag_p99), to_milliseconds(record.generator_lag.maximum),
        to_milliseconds(limit), to_milliseconds(kMaxLagToP99Ratio * limit)));
  }
}

// Returns whether a generator's machine dropped too many of its packets in any window of the run.
bool has_drop_burst(const MachineRecord& machine, Duration duration) {
  for (RunTime start{}; start < duration; start += kOwnDropWindow) {
    const MachineSample sample = machine.sum_samples({start, start + kOwnDropWindow});
    if (sample.count_drops() >
        kMaxOwnDropFraction * (sample.received_packet_count + sample.sent_packet_count)) {
      return true;
    }
  }
  return false;
}

// The generator's own losses make a run invalid if they are many, or if they can explain one of its
// violations. A few cannot have helped a run that passes.
void check_own_losses(RunResult& result) {
  RunRecord& record = result.record;
  std::vector<std::string> reasons;
  bool has_many_losses = record.forwarding_failure_count > 0;
  if (has_many_losses) {
    reasons.push_back(fmt::format(
        "the links between shards lost {} delivered requests or delayed them by over 2 s",
        record.forwarding_failure_count));
  }
  if (const std::uint64_t count = record.counters[Counter::kDatagramsOverflowed]; count > 0) {
    has_many_losses |= count > kMaxOwnDropFraction * record.counters[Counter::kDatagramsReceived];
    reasons.push_back(fmt::format(
        "the generator fell behind: its sockets dropped {} datagrams; raise net.core.rmem_max or "
        "generator.phone_threads",
        count));
  }
  for (const MachineRecord& machine : record.machines) {
    const std::uint64_t count = machine.sum_samples({0s, kNever}).count_drops();
    if (machine.role != kGeneratorRole || count == 0) continue;
    has_many_losses |= has_drop_burst(machine, record.duration);
    reasons.push_back(fmt::format(
        "the machine of {} dropped {} packets; give each shard fewer phones", machine.name, count));
  }
  if (reasons.empty()) return;

  std::erase_if(record.violations, [&](const auto& entry) {
    return absl::c_any_of(
               kLossSensitiveRules,
               [&](std::string_view prefix) { return entry.first.starts_with(prefix); }) &&
           result.unconfirmed_violations.insert(entry).second;
  });
  if (has_many_losses || !result.unconfirmed_violations.empty())
    absl::c_move(reasons, std::back_inserter(record.invalid_reasons));
}

// Checks P1 and P7 against the stores' disks.
StoreSummary check_stores(const RunDescription& description, RunRecord& record) {
  StoreSummary summary;
  if (record.stores.empty()) return summary;
  std::vector<Fingerprint> copies;
  std::uint64_t write_count = 0;
  for (StoreListing& store : record.stores) {
    const Fingerprints records = std::move(store.records);
    copies.insert(copies.end(), records.values.begin(), records.values.end());
    write_count += store.write_count;
    summary.max_record_size = std::max(summary.max_record_size, store.max_record_size);
  }
  absl::c_sort(copies);
  if (summary.max_record_size > kMaxRecordSize) {
    record.add_violation("P1: a record has 256 bytes or more",
                         fmt::format("{} bytes", summary.max_record_size));
  }

  for (std::size_t required = 1; required < record.flows_by_required_copies.size(); ++required) {
    std::vector<Fingerprint>& flows = record.flows_by_required_copies[required].values;
    absl::c_sort(flows);
    auto first = copies.begin();
    for (const Fingerprint flow : flows) {
      first = std::find_if(first, copies.end(), [&](Fingerprint copy) { return copy >= flow; });
      const auto last =
          std::find_if(first, copies.end(), [&](Fingerprint copy) { return copy > flow; });
      if (std::cmp_greater_equal(last - first, required)) continue;
      record.add_violation("P1: the record of an established flow is on too few disks",
                           fmt::format("{} copies, expected at least {}", last - first, required));
    }
  }

  const std::uint64_t record_count = std::unique(copies.begin(), copies.end()) - copies.begin();
  const std::uint64_t flow_count = record.counters[Counter::kHandshakesEstablished];
  const std::uint64_t quorum_write_count = std::max(record_count, write_count / kReplicaCount);
  if (flow_count > 0)
    summary.writes_per_flow = static_cast<double>(quorum_write_count) / flow_count;

  const std::uint64_t allowed_count =
      flow_count + record.counters[Counter::kHandshakesInconclusive];
  // A repeated write request is for the same record.
  const std::uint64_t repeated_count =
      description.may_repeat_writes ? allowed_count - record.counters[Counter::kInitialFlows] : 0;
  if (record_count > allowed_count || quorum_write_count > allowed_count + repeated_count) {
    record.add_violation("P7: the stores received more than one write per flow",
                         fmt::format("{} writes for {} flows", quorum_write_count, flow_count));
  }
  return summary;
}

HandshakeGoodput measure_goodput(const RunDescription& description, const RunRecord& record) {
  HandshakeGoodput goodput;
  if (record.connect_duration > 0s) {
    goodput.peak = record.counters[Counter::kInitialFlows] / to_seconds(record.connect_duration);
  }
  const auto get_rate = [&](std::size_t index) {
    return record.bins[index].established_count / to_seconds(record.bin_width);
  };
  double window_sum = 0;
  std::size_t overload_bin_count = 0;
  for (std::size_t index = 0; index < record.bins.size(); ++index) {
    window_sum += get_rate(index);
    if (index >= kGoodputWindowBinCount) window_sum -= get_rate(index - kGoodputWindowBinCount);
    goodput.peak = std::max(goodput.peak, window_sum / kGoodputWindowBinCount);

    const RunTime start = record.bin_width * static_cast<std::int64_t>(index);
    if (absl::c_any_of(description.events, [&](const EventSummary& event) {
          return event.is_handshake_overload &&
                 event.interval.contains({start, start + record.bin_width});
        })) {
      goodput.overload += get_rate(index);
      ++overload_bin_count;
    }
  }
  if (overload_bin_count > 0) goodput.overload /= overload_bin_count;
  return goodput;
}

// Checks P8's bound on the fleet, and returns the peak with no phone or time excluded.
std::optional<PacketRatePeak> check_packet_rate(const std::vector<EventSummary>& events,
                                                RunRecord& record) {
  if (events.empty()) return std::nullopt;
  const RunTime baseline_end = events.front().interval.start;
  if (const auto change = absl::c_find_if(events, std::mem_fn(&EventSummary::changes_nodes));
      change != events.end()) {
    const std::optional<PacketRatePeak> peak = find_packet_rate_peak(
        record.covered_packets_by_second, baseline_end, change->interval.start);
    if (peak && peak->is_significant && peak->ratio > kMaxPacketRateRatio) {
      record.add_violation(
          "P8: the phones that kept a route sent too many packets",
          fmt::format(
              "{:.2f} times their fault-free rate in the 5 s from {:g} s, expected at most {}",
              peak->ratio, to_seconds(peak->start), kMaxPacketRateRatio));
    }
  }
  return find_packet_rate_peak(record.packets_by_second, baseline_end, baseline_end);
}

}  // namespace

RunResult judge_run(const RunDescription& description, RunRecord record) {
  RunResult result{.record = std::move(record)};
  check_validity(description, result.record);
  result.stores = check_stores(description, result.record);
  check_copies(result.record);
  result.goodput = measure_goodput(description, result.record);
  result.packet_rate_peak = check_packet_rate(description.events, result.record);
  for (const auto& [event_index, samples] : result.record.takeover_by_event) {
    result.repair_times.merge_from(samples.repair_times);
    result.third_route_times.merge_from(samples.third_route_times);
    result.unrepaired_count += samples.unrepaired_count;
    for (const Direction direction : kDirections) {
      result.takeover[direction].merge_from(samples.delays[direction]);
    }
  }
  check_expectations(description, result);
  check_own_losses(result);
  return result;
}

}  // namespace sigedge::checker
