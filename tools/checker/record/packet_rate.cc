#include "checker/record/packet_rate.h"

#include <algorithm>
#include <cmath>

#include "checker/promise_bounds.h"

namespace sigedge::checker {
namespace {

constexpr std::int64_t kMinBaselineS = 2;
// With less demand in the baseline, each unit is taken to need kDefaultCopyCount packets.
constexpr std::uint64_t kMinBaselineDemand = 100;
constexpr double kDefaultCopyCount = 2;
// Packets come in groups of this size, such as the keepalives of one round.
constexpr double kPacketGroupSize = 3;
constexpr double kMinStandardDeviationCount = 4;

PacketCounts sum_counts(std::span<const PacketCounts> counts) {
  PacketCounts total;
  for (const PacketCounts& addend : counts) total.merge_from(addend);
  return total;
}

}  // namespace

void PacketCounts::merge_from(const PacketCounts& other) {
  control_count += other.control_count;
  message_packet_count += other.message_packet_count;
  demand_count += other.demand_count;
}

std::optional<PacketRatePeak> find_packet_rate_peak(std::span<const PacketCounts> counts_by_second,
                                                    RunTime baseline_end, RunTime first_time) {
  constexpr std::int64_t kWindowS = kPacketRateWindow / 1s;
  const std::int64_t baseline_s = std::min(baseline_end / 1s, std::ssize(counts_by_second));
  if (baseline_s < kMinBaselineS) return std::nullopt;
  const PacketCounts baseline = sum_counts(counts_by_second.first(baseline_s));
  const double window_ratio = static_cast<double>(kWindowS) / static_cast<double>(baseline_s);
  const double control_count = window_ratio * static_cast<double>(baseline.control_count);
  const double copy_count = baseline.demand_count < kMinBaselineDemand
                                ? kDefaultCopyCount
                                : static_cast<double>(baseline.message_packet_count) /
                                      static_cast<double>(baseline.demand_count);

  std::optional<PacketRatePeak> peak;
  for (std::int64_t start_s = std::max<std::int64_t>(first_time / 1s - kWindowS + 1, 0);
       start_s + kWindowS <= std::ssize(counts_by_second); ++start_s) {
    const PacketCounts window = sum_counts(counts_by_second.subspan(start_s, kWindowS));
    const double expected_count =
        control_count + copy_count * static_cast<double>(window.demand_count);
    if (expected_count == 0) continue;
    const auto count = static_cast<double>(window.control_count + window.message_packet_count);
    const double deviation = std::sqrt(kPacketGroupSize * expected_count * (1 + window_ratio));
    const PacketRatePeak candidate{count / expected_count, start_s * 1s,
                                   count - expected_count > kMinStandardDeviationCount * deviation};
    if (!peak || std::pair(candidate.is_significant, candidate.ratio) >
                     std::pair(peak->is_significant, peak->ratio)) {
      peak = candidate;
    }
  }
  return peak;
}

}  // namespace sigedge::checker
