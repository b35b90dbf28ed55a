#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "protocol/overload_controller.h"
#include "protocol/wire/trunk_messages.h"
#include "proxy/sockets/phone_path.h"

namespace sigedge::proxy {

// What a worker has yet to read.
struct UnreadInput {
  Duration socket_delay{};  // The time that reading the socket for messages would take.
  std::size_t trunk_byte_count = 0;
};

// The fragments of new requests for which a worker's batch has had no time, from phones and from
// gateways alike. Nothing else waits here, so acknowledgements and established calls go first. Its
// predicted delay drives the worker's OverloadController (journal/1220-overload-of-a-proxy.md). It
// performs no I/O and reads no clock. Not thread-safe.
class FragmentQueue {
 public:
  struct Entry {
    std::optional<TrunkId> trunk_id;  // Of a gateway's fragment.
    FlowId flow_id;
    PhonePath source;
    Bytes encoding;  // Of the phone's frames, or of the trunk message.

    // Set by push_entry().
    std::size_t key = 0;
    IdentityHash identity{};
    MonotonicTime pushed_at;
    WorkClass work_class{};
  };

  // Returns whether the caller serves a fragment at once, because nothing waits.
  [[nodiscard]] bool try_bypass_queue();
  [[nodiscard]] WorkClass classify_fragment(MonotonicTime now, IdentityHash identity,
                                            MessagePriority priority) {
    return classifier_.classify_message(now, identity, priority);
  }
  // Returns false if the identity has its share of the memory. A copy of a waiting fragment is
  // discarded, and counts as pushed.
  [[nodiscard]] bool push_entry(MonotonicTime now, IdentityHash identity, WorkClass work_class,
                                const FragmentFrame& fragment, Entry entry);

  // Starts a batch that may serve `max_served_count` fragments. Until the first call, there is no
  // limit.
  void start_batch(MonotonicTime now, std::size_t max_served_count, const UnreadInput& input);
  // Returns the next entry that the batch has time for.
  std::optional<Entry> take_entry(MonotonicTime now);
  void update_level(MonotonicTime now);
  void discard_entries();

  [[nodiscard]] bool is_empty() const { return ordinary_.empty() && excess_.empty(); }
  // The controller's, with a delay that no waiting fragment of ordinary users has exceeded.
  [[nodiscard]] const AdmissionLevel& get_level() const { return level_; }
  [[nodiscard]] bool is_overloaded() const { return controller_.is_overloaded(); }

 private:
  Entry pop_entry(std::deque<Entry>& entries);

  // Half of a fragment's cost is its acknowledgement, which follows by a phone's round trip.
  OverloadController controller_{/*halving_delay=*/60ms};
  AdmissionLevel level_;
  WorkClassifier classifier_;
  ServiceTimeMeter meter_;
  MonotonicTime meter_expires_at_ = kNoDeadline;
  // In the order of service.
  std::deque<Entry> ordinary_;
  std::deque<Entry> excess_;
  std::size_t new_call_count_ = 0;         // In `ordinary_`.
  absl::flat_hash_set<std::size_t> keys_;  // Of all entries.
  // It holds what a worker relays in 3 s.
  FairPool bytes_{{.capacity = std::size_t{512} << 20, .max_share = std::size_t{32} << 20}};

  MonotonicTime batch_started_at_;
  Duration input_delay_{};
  std::size_t max_served_count_ = SIZE_MAX;
  // These three describe the current batch.
  std::size_t served_count_ = 0;
  std::size_t pushed_count_ = 0;
  bool is_busy_ = false;  // It has left entries.
};

}  // namespace sigedge::proxy
