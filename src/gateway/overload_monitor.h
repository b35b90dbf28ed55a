#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "gateway/queue_timeout.h"
#include "protocol/trunk_messages.h"
#include "sip/peer.h"

namespace sigedge::gateway {

struct OverloadState {
  // Input waits in the sockets, where nothing can overtake it, so the worker needs less new work.
  bool is_input_delayed = false;
  // A backlog has lasted for so long that the worker should make no second copies.
  bool is_overloaded = false;
  // Of its own AdmissionQueue, and the maximum for its proxies'.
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
  // Of the worker's own AdmissionQueue.
  void record_queue_delay(Duration delay) { core_timeout_.record_delay(delay); }
  // Of a proxy's AdmissionQueue. Returns that queue's timeout.
  Duration record_trunk_delay(TrunkId trunk_id, Duration delay);
  void set_trunk_count(std::size_t count) { trunk_count_ = count; }
  // Returns whether this batch may forward another new request of the core.
  [[nodiscard]] bool try_admit_core_request();
  // Returns the age beyond which this batch refuses a queued request. A fall of the timeout can
  // expire a whole backlog, whose refusals must not stop all forwarding.
  [[nodiscard]] Duration get_refusal_timeout() const;
  void count_refusal() { ++refusal_count_; }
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

  void update_timeouts(MonotonicTime now, Duration input_delay);

  // The start of the first batch since the worker last emptied its sockets.
  std::optional<MonotonicTime> reading_since_;
  // These six describe the current batch.
  ReadMeter<TrunkId> trunk_reads_;
  ReadMeter<sip::Peer> core_reads_;
  std::size_t uplink_message_count_ = 0;
  std::size_t core_message_count_ = 0;
  std::size_t core_request_count_ = 0;
  std::size_t refusal_count_ = 0;

  Duration previous_input_delay_{};
  QueueTimeout core_timeout_;
  std::map<TrunkId, QueueTimeout> trunk_timeouts_;  // Only those that are not idle.
  std::size_t trunk_count_ = 0;
  OverloadState state_;
};

}  // namespace sigedge::gateway
