#pragma once

#include <functional>
#include <limits>
#include <optional>

#include "protocol/admission_queue.h"
#include "protocol/drop_reason.h"
#include "protocol/frames.h"
#include "protocol/trunk_writer.h"

namespace sigedge::proxy {

// What became of a fragment, and what its phone must be told.
struct FragmentOutcome {
  FlowId flow_id;
  std::optional<DropReason> drop_reason;
  std::optional<RefusalFrame> refusal;
};
using FragmentCallback = std::function<void(const FragmentOutcome&)>;

// Limits the fragments on one trunk to a window that its gateway worker reads without delay. The
// excess waits here, where ordering and refusing it costs the gateway nothing. The window is
// unlimited until the gateway first reports a delay.
class UplinkScheduler {
 public:
  // `on_outcome` is called once for each fragment, unless it is still queued at destruction. It
  // must not call this object.
  explicit UplinkScheduler(FragmentCallback on_outcome) : on_outcome_(std::move(on_outcome)) {}

  // `message` carries `fragment`. `priority` is empty for a phone that states none.
  void submit_fragment(MonotonicTime now, TrunkWriter& writer, const FlowId& flow_id,
                       const TrunkMessage& message, const FragmentFrame& fragment,
                       std::optional<MessagePriority> priority);
  void handle_probe_reply(MonotonicTime now, TrunkWriter& writer, const DelayProbe& reply);
  void handle_tick(MonotonicTime now, TrunkWriter& writer);

  [[nodiscard]] bool has_backlog(MonotonicTime now) const;

 private:
  struct QueuedFragment {
    Bytes encoding;  // Of its trunk message.
    FragmentOutcome expiry_outcome;
  };

  [[nodiscard]] std::uint32_t count_unread_fragments() const { return sent_count_ - read_count_; }
  void serve_queue(MonotonicTime now, TrunkWriter& writer);
  void send_fragment(TrunkWriter& writer, const FlowId& flow_id, const TrunkMessage& message);
  void send_probe(TrunkWriter& writer, Duration queue_delay = {});

  FragmentCallback on_outcome_;
  // Empty unless the window is full. It holds what a gateway worker reads in 5 s.
  AdmissionQueue<QueuedFragment> queue_{
      {.capacity = std::size_t{256} << 20, .max_share = std::size_t{2} << 20}};
  Duration queue_timeout_ = timing::kMaxQueueTimeout;
  double window_ = std::numeric_limits<double>::infinity();
  // These three count fragments, and wrap around.
  std::uint32_t sent_count_ = 0;
  std::uint32_t probed_count_ = 0;
  std::uint32_t read_count_ = 0;
};

}  // namespace sigedge::proxy
