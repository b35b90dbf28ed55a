#pragma once

#include <optional>
#include <utility>

#include "protocol/trunk_messages.h"
#include "sip/peer.h"

namespace sigedge::gateway {

// Measures how long input waits in a worker's sockets, where nothing can overtake it, and derives
// how much new work the worker takes (journal/0410-one-admission-queue.md).
class OverloadMonitor {
 public:
  // Has no effect within a batch. The record_ methods imply it.
  void start_batch(MonotonicTime now);
  void record_trunk_message(MonotonicTime now, TrunkId trunk_id, std::size_t size);
  void record_core_message(MonotonicTime now, const sip::Peer& source, std::size_t size);
  void count_uplink_message() { ++uplink_message_count_; }
  // Of an AdmissionQueue, in the worker or in a proxy.
  void record_queue_backlog() { has_queue_backlog_ = true; }
  // Returns whether this batch may forward another new request of the core.
  [[nodiscard]] bool try_admit_core_request();
  void finish_batch(MonotonicTime now);

  // These two change only in finish_batch(). While the first is true, proxies shrink their windows.
  [[nodiscard]] bool is_input_delayed() const { return is_input_delayed_; }
  // Returns whether delays have lasted for so long that the worker should make no second copies.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }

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

  // The start of the first batch since the worker last emptied its sockets.
  std::optional<MonotonicTime> reading_since_;
  // These five describe the current batch.
  ReadMeter<TrunkId> trunk_reads_;
  ReadMeter<sip::Peer> core_reads_;
  std::size_t uplink_message_count_ = 0;
  std::size_t core_request_count_ = 0;
  bool has_queue_backlog_ = false;

  Duration previous_delay_{};
  bool is_input_delayed_ = false;
  // Of the latest series of delays.
  MonotonicTime first_delayed_at_;
  MonotonicTime last_delayed_at_;
  bool is_overloaded_ = false;
};

}  // namespace sigedge::gateway
