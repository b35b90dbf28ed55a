#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/trunk_messages.h"
#include "sip/peer.h"

namespace sigedge::gateway {

struct OverloadState {
  // Input waits in the sockets, where nothing can overtake it, so the worker needs less new work.
  bool is_input_delayed = false;
  // A backlog has lasted for so long that the worker should make no second copies.
  bool is_overloaded = false;
  // For its own AdmissionQueue and its proxies'. It is long at first, so that a burst loses
  // nothing, and falls while long delays last, so that an overload is refused promptly.
  Duration queue_timeout = timing::kMaxQueueTimeout;
};

// Derives a worker's OverloadState from the delays in its sockets and admission queues
// (journal/0410-one-admission-queue.md).
class OverloadMonitor {
 public:
  // Has no effect within a batch. The record_ methods imply it.
  void start_batch(MonotonicTime now);
  void record_trunk_message(MonotonicTime now, TrunkId trunk_id, std::size_t size);
  void record_core_message(MonotonicTime now, const sip::Peer& source, std::size_t size);
  void count_uplink_message() { ++uplink_message_count_; }
  // Of an AdmissionQueue, in the worker or in a proxy.
  void record_queue_delay(Duration delay) { queue_delay_ = std::max(queue_delay_, delay); }
  // Returns whether this batch may forward another new request of the core.
  [[nodiscard]] bool try_admit_core_request();
  void finish_batch(MonotonicTime now);

  // It changes only in finish_batch().
  [[nodiscard]] const OverloadState& get_state() const { return state_; }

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

  // A series of batches with delayed input or a delay in an admission queue.
  struct Backlog {
    MonotonicTime started_at;
    MonotonicTime last_seen_at;
    Duration long_delay_duration{};
  };

  void extend_backlog(MonotonicTime now);

  // The start of the first batch since the worker last emptied its sockets.
  std::optional<MonotonicTime> reading_since_;
  // These five describe the current batch.
  ReadMeter<TrunkId> trunk_reads_;
  ReadMeter<sip::Peer> core_reads_;
  std::size_t uplink_message_count_ = 0;
  std::size_t core_request_count_ = 0;
  Duration queue_delay_{};

  Duration previous_input_delay_{};
  std::optional<Backlog> backlog_;
  MonotonicTime long_delay_seen_at_;
  OverloadState state_;
};

}  // namespace sigedge::gateway
