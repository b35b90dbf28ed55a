#include "proxy/overload/keepalive_delay_meter.h"

#include <algorithm>
#include <span>

#include "base/prefetch.h"
#include "protocol/flow_id.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kMaxSampleCount = 4096;
constexpr int kMaxIdleIntervalCount = 4;
// The baseline rises by this fraction of the elapsed time, which exceeds a clock's drift.
constexpr int kDriftDivisor = 4000;
// A larger change is that of a timestamp that is no time.
constexpr std::int32_t kMaxDelayMs = 20'000;

Duration select_lower_quartile(std::span<std::int32_t> delays_ms) {
  const auto quartile = delays_ms.begin() + std::ssize(delays_ms) / 4;
  std::ranges::nth_element(delays_ms, quartile);
  return 1ms * *quartile;
}

}  // namespace

void KeepaliveDelayMeter::add_keepalive(MonotonicTime now, const FlowId& flow_id,
                                        std::uint32_t timestamp, bool is_quiet) {
  Entry& entry = entries_[get_first_entry_index(flow_id) + (is_quiet ? 1 : 0)];
  const auto tag = static_cast<std::uint32_t>(get_random_bits(flow_id) >> 32);
  const auto offset_ms = static_cast<std::uint32_t>(now.time_since_epoch() / 1ms) - timestamp;
  const Duration elapsed = now - entry.sampled_at;
  if (tag < entry.tag || elapsed > kMaxIdleIntervalCount * keepalive_interval_) {
    entry = {tag, offset_ms, now};
  } else if (tag == entry.tag && elapsed >= keepalive_interval_ / 2) {
    entry.sampled_at = now;
    entry.min_offset_ms += static_cast<std::uint32_t>(elapsed / kDriftDivisor / 1ms) + 1;
    const auto delay_ms = static_cast<std::int32_t>(offset_ms - entry.min_offset_ms);
    if (delay_ms < 0 || delay_ms > kMaxDelayMs) entry.min_offset_ms = offset_ms;
    if (delay_ms > kMaxDelayMs) return;
    recent_delays_ms_[sample_count_++ % kMinSampleCount] = std::max(delay_ms, 0);
    if (delays_ms_.size() < kMaxSampleCount) delays_ms_.push_back(std::max(delay_ms, 0));
  }
}

void KeepaliveDelayMeter::prefetch_entries(const FlowId& flow_id) const {
  prefetch_memory(&entries_[get_first_entry_index(flow_id)], 2 * sizeof(Entry));
}

std::size_t KeepaliveDelayMeter::get_first_entry_index(const FlowId& flow_id) {
  return 2 * get_random_bits(flow_id) % kEntryCount;
}

std::optional<Duration> KeepaliveDelayMeter::take_delay() {
  if (delays_ms_.size() < kMinSampleCount) return std::nullopt;
  const Duration delay = select_lower_quartile(delays_ms_);
  delays_ms_.clear();
  return delay;
}

Duration KeepaliveDelayMeter::get_recent_delay() const {
  std::array delays_ms = recent_delays_ms_;
  return select_lower_quartile(delays_ms);
}

}  // namespace sigedge::proxy
