#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "base/fair_queue.h"
#include "base/time.h"
#include "protocol/flow_id.h"
#include "protocol/records/flow_record.h"
#include "protocol/wire/drop_reason.h"
#include "proxy/sockets/phone_path.h"

namespace sigedge::proxy {

struct HeldDatagram {
  MonotonicTime received_at;
  PhonePath source;
  Bytes bytes;
};

// A downlink frame for an endpoint of which the worker has only an address hint.
struct HeldFrame {
  EndpointId endpoint;
  Bytes bytes;
};

// Each in order of arrival.
struct HeldInputs {
  std::vector<HeldDatagram> datagrams;
  std::vector<HeldFrame> frames;
};

// Holds the datagrams of flows whose records are being read. It allows one read per flow and a
// bounded number at a time, and serves flows with an ordinary datagram or a path check first.
// Memory and reads are shared by source address. That can be forged, so only one waiting flow of
// an identity counts against its source, and the others against the identity.
class LoadQueue {
 public:
  explicit LoadQueue(std::size_t max_held_bytes);

  // Returns why the datagram is dropped, or nothing if it is held.
  [[nodiscard]] std::optional<DropReason> hold_datagram(const FlowId& flow_id,
                                                        IdentityTag identity_tag,
                                                        HeldDatagram datagram);
  // An empty `frame` only requests the read. Drops a frame in excess of the limits.
  void hold_frame(const FlowId& flow_id, const EndpointId& endpoint, ByteView frame);
  // Returns the flow to read next, if one is waiting and fewer than `max_read_count` are being
  // read. A flow without priority also needs fewer than `max_routine_count`, with the deferred
  // ones.
  std::optional<FlowId> start_read(std::size_t max_read_count, std::size_t max_routine_count);
  // Keeps the result of a read for take_deferred_record(), unless its flow has priority.
  [[nodiscard]] bool try_defer_record(const SealedRecord& sealed);
  std::optional<SealedRecord> take_deferred_record();
  [[nodiscard]] bool has_deferred_records() const { return !deferred_records_.empty(); }
  HeldInputs finish_load(const FlowId& flow_id);
  [[nodiscard]] std::size_t get_load_count() const { return loads_.size(); }

  // Remembers for a few seconds that `flow_id` has no usable record, to spare the store.
  void mark_unusable(const FlowId& flow_id) { unusable_flows_.insert(flow_id); }
  [[nodiscard]] bool is_unusable(const FlowId& flow_id) const {
    return unusable_flows_.contains(flow_id);
  }
  void handle_tick(MonotonicTime now);

 private:
  enum class LoadState : std::uint8_t { kNew, kQueued, kReading, kDeferred };
  struct Load : HeldInputs {
    LoadState state = LoadState::kNew;
    bool has_priority = false;
    // These two are set with the first datagram.
    bool shares_identity = false;
    IdentityTag identity_tag{};
  };

  static IdentityHash select_share(const Load& load, const HeldDatagram& datagram);
  void queue_read(const FlowId& flow_id, Load& load, IdentityHash source, bool has_priority);

  FairPool held_bytes_;
  std::size_t read_count_ = 0;
  absl::flat_hash_map<FlowId, Load> loads_;
  absl::flat_hash_map<IdentityTag, std::uint32_t> load_counts_;  // Of loads with a datagram.
  // A flow that gains priority is in both queues, and its second entry is skipped.
  FairQueue<FlowId> message_queue_;
  FairQueue<FlowId> keepalive_queue_;
  // If its flow gains priority, a record is read again, and its entry here is skipped.
  std::deque<SealedRecord> deferred_records_;
  absl::flat_hash_set<FlowId> unusable_flows_;
  MonotonicTime next_cleanup_at_;
};

}  // namespace sigedge::proxy
