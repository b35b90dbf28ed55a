#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace sigedge::proxy {

// Measures for how long phones' datagrams queue on their way to a worker, by comparing the
// timestamps of a flow's successive keepalives with their arrival times. Trunks do not show that
// queue if the link serves each sender in turn (journal/1004-links-that-queue.md).
//
// The flows are a uniform sample, each counts once in an interval, and the result is the lower
// quartile. So only three quarters of a worker's phones together can raise it.
class KeepaliveDelayMeter {
 public:
  explicit KeepaliveDelayMeter(Duration keepalive_interval)
      : keepalive_interval_(keepalive_interval), entries_(kEntryCount) {}

  // `timestamp` is in milliseconds of the phone's clock. A quiet keepalive follows a reply, so
  // unlike the others it does not wait for the phone's radio, and the two kinds are kept apart.
  void add_keepalive(MonotonicTime now, const FlowId& flow_id, std::uint32_t timestamp,
                     bool is_quiet);
  // Optional. Starts to load what add_keepalive() will need.
  void prefetch_entries(const FlowId& flow_id) const;
  // Returns the delay since the previous result, or nothing if too few keepalives have arrived.
  std::optional<Duration> take_delay();
  // Returns the delay of the latest few keepalives.
  [[nodiscard]] Duration get_recent_delay() const;

 private:
  static constexpr std::size_t kEntryCount = 8192;
  static constexpr std::size_t kMinSampleCount = 16;

  struct Entry {
    std::uint32_t tag = UINT32_MAX;  // Of the flows with its index, the lowest tag has the entry.
    std::uint32_t min_offset_ms = 0;
    MonotonicTime sampled_at;
  };

  // That for quiet keepalives follows.
  static std::size_t get_first_entry_index(const FlowId& flow_id);

  const Duration keepalive_interval_;
  std::vector<Entry> entries_;
  std::vector<std::int32_t> delays_ms_;
  std::array<std::int32_t, kMinSampleCount> recent_delays_ms_{};  // A ring buffer.
  std::size_t sample_count_ = 0;
};

}  // namespace sigedge::proxy
