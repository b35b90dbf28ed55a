#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "protocol/trunk_messages.h"
#include "sip/peer.h"

namespace sigedge::gateway {

// What a worker sheds. Each level includes the lower ones.
enum class OverloadLevel : std::uint8_t {
  kNone,
  kSecondCopies,
  kMessages,  // The worker and its proxies apply GatewayAdmission.
};

// Derives a worker's overload level from how long it has had a standing queue: the time since it
// last finished all input in one short batch (journal/0312-gateway-admission.md).
class OverloadMonitor {
 public:
  void record_trunk_message(MonotonicTime now, TrunkId trunk_id, std::size_t size);
  void record_core_message(MonotonicTime now, const sip::Peer& source, std::size_t size);
  // Responses are not counted: they complete work that the worker has already admitted.
  void count_forwarded_request();
  // By the worker or by its proxies.
  void count_refusals(std::size_t count) { refusal_count_ += count; }
  void finish_batch(MonotonicTime now);

  // These four change only in finish_batch().
  [[nodiscard]] OverloadLevel get_level() const { return level_; }
  // Of phones' new requests. Refusing those costs the worker nothing, unlike the core's.
  [[nodiscard]] std::uint8_t get_shed_percent() const {
    return static_cast<std::uint8_t>(shed_percent_);
  }
  // In a burst, input that waits on a trunk causes retransmissions in both directions, whereas
  // input that waits at the core causes none (journal/0067-gateway-overload.md).
  [[nodiscard]] bool should_pause_core_reads() const { return is_core_paused_; }
  // A core whose probe times out closes its connection, and loses the CANCELs that wait there.
  [[nodiscard]] bool should_pause_trunk_reads() const { return are_trunks_paused_; }

  // Returns whether a trunk still has input from before admission started. The acknowledgement of
  // a new request would wait behind it for seconds.
  [[nodiscard]] bool has_initial_backlog(MonotonicTime now) const {
    return now < initial_backlog_deadline_;
  }

  // Returns an upper bound of how long the latest message of the core has waited.
  [[nodiscard]] Duration get_core_delay(MonotonicTime now) const {
    return core_delay_ + get_batch_duration(now);
  }

 private:
  // Detects that a batch has left input on a socket, from how much it has read there.
  template <typename Source>
  struct ReadMeter {
    // A batch reads up to 128 KiB from each socket.
    static constexpr std::size_t kBacklogReadSize = std::size_t{96} << 10;

    void record_read(const Source& source, std::size_t size) {
      if (std::exchange(latest_source, source) != source) read_size = 0;
      read_size += size;
      has_backlog |= read_size >= kBacklogReadSize;
    }

    Source latest_source{};
    std::size_t read_size = 0;
    bool has_backlog = false;
  };

  void update_level(MonotonicTime now);
  [[nodiscard]] Duration get_batch_duration(MonotonicTime now) const;

  std::optional<MonotonicTime> batch_started_at_;
  MonotonicTime last_batch_at_;
  MonotonicTime trunks_read_at_;
  MonotonicTime initial_backlog_deadline_;
  ReadMeter<TrunkId> trunk_reads_;
  ReadMeter<sip::Peer> core_reads_;
  std::int64_t trunk_deficit_ = 0;  // The trunk messages to read before the core's next turn.
  // These two end at the start of the batch.
  Duration queue_duration_{};
  Duration core_delay_{};
  OverloadLevel level_ = OverloadLevel::kNone;
  MonotonicTime level_expires_at_;
  MonotonicTime recurrence_deadline_;
  // These two count since `level_expires_at_` was set.
  std::size_t input_count_ = 0;
  std::size_t refusal_count_ = 0;
  double shed_percent_ = 0;
  bool is_core_paused_ = false;
  bool are_trunks_paused_ = false;
};

}  // namespace sigedge::gateway
