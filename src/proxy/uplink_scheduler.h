#pragma once

#include <array>
#include <functional>
#include <limits>
#include <optional>

#include "protocol/admission_queue.h"
#include "protocol/drop_reason.h"
#include "protocol/frames.h"
#include "protocol/priority_limiter.h"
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
// unlimited until the gateway first reports a delay, which one of release 0.2.0 never does.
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
  struct PriorityClass {
    // The part of the trunk that it may use beyond the window.
    std::uint32_t reserved_count = 0;
    // It holds what a gateway worker reads in 5 s.
    AdmissionQueue<QueuedFragment> queue{
        {.capacity = std::size_t{256} << 20, .max_share = std::size_t{2} << 20}};
  };

  static constexpr std::uint32_t kReservedFragmentCount = 32;

  [[nodiscard]] bool has_room(const PriorityClass& priority_class) const;
  void drop_expired_fragments(MonotonicTime now);
  void send_fragment(TrunkWriter& writer, const FlowId& flow_id, const TrunkMessage& message);
  void request_window_update(TrunkWriter& writer);
  void send_probe(TrunkWriter& writer, bool is_delayed = false);

  FragmentCallback on_outcome_;
  // In the order of service: kNormal, no priority, kNewRequest, kNewCall.
  std::array<PriorityClass, 4> classes_{{{kReservedFragmentCount}, {kReservedFragmentCount}}};
  PriorityLimiter priority_limiter_;
  double window_ = std::numeric_limits<double>::infinity();
  // These three count fragments, and wrap around.
  std::uint32_t sent_count_ = 0;
  std::uint32_t probed_count_ = 0;
  std::uint32_t read_count_ = 0;
};

}  // namespace sigedge::proxy
