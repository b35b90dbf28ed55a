#include "proxy/uplink_scheduler.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

constexpr std::uint32_t kFragmentsPerProbe = 16;
// Beyond the window, for the messages of calls that were already admitted.
constexpr std::uint32_t kReservedFragmentCount = 32;
// Both are per round trip.
constexpr double kWindowIncrease = 8;
constexpr double kWindowDecreaseFraction = 0.25;

IdentityHash hash_sender(const TrunkMessage& message) {
  return hash_identity(find_relayed_frame(message)->identity);
}

}  // namespace

void UplinkScheduler::submit_fragment(MonotonicTime now, TrunkWriter& writer, const FlowId& flow_id,
                                      const TrunkMessage& message, const FragmentFrame& fragment,
                                      std::optional<MessagePriority> priority) {
  if (count_unread_fragments() < window_) return send_fragment(writer, flow_id, message);

  FragmentOutcome outcome{flow_id, DropReason::kGatewayOverload};
  if (priority > MessagePriority::kNormal && fragment.index + 1 == fragment.count) {
    outcome.refusal = {fragment.message_id.number};
  }
  const std::uint64_t key = absl::HashOf(flow_id, fragment.message_id.number, fragment.index);
  // A refusal concerns one copy, so the phone keeps waiting for the queued one.
  if (queue_.find_value(key) != nullptr) return on_outcome_(outcome);

  TrunkMessageBuffer buffer;
  const ByteView encoding = encode_trunk_message(message, buffer);
  if (!queue_.try_push(now, {key, hash_sender(message), priority, encoding.size()},
                       {copy_bytes(encoding), outcome})) {
    on_outcome_({flow_id, DropReason::kOverload});  // Its retransmission may still be in time.
  }
  serve_queue(now, writer);
}

void UplinkScheduler::handle_probe_reply(MonotonicTime now, TrunkWriter& writer,
                                         const DelayProbe& reply) {
  const double unread_count = count_unread_fragments();
  const double newly_read_count =
      reply.fragment_count - std::exchange(read_count_, reply.fragment_count);
  if (reply.is_input_delayed) {
    const double decrease = kWindowDecreaseFraction * newly_read_count;
    window_ = std::max(std::min(window_, unread_count) - decrease, 1.0);
  } else {
    window_ += kWindowIncrease * newly_read_count / std::max(window_, unread_count);
  }
  queue_timeout_ = reply.queue_timeout;
  serve_queue(now, writer);
}

void UplinkScheduler::handle_tick(MonotonicTime now, TrunkWriter& writer) {
  serve_queue(now, writer);
  // This also replaces a probe or reply that a full trunk has dropped.
  if (has_backlog(now)) send_probe(writer, queue_.get_delay(now));
}

bool UplinkScheduler::has_backlog(MonotonicTime now) const {
  return !queue_.is_empty() && queue_.get_delay(now) >= timing::kMinBacklogDelay;
}

void UplinkScheduler::serve_queue(MonotonicTime now, TrunkWriter& writer) {
  while (const auto fragment = queue_.pop_expired(now, queue_timeout_)) {
    on_outcome_(fragment->expiry_outcome);
  }
  while (count_unread_fragments() < window_ + kReservedFragmentCount) {
    const auto fragment = queue_.pop_next(count_unread_fragments() < window_);
    if (!fragment) break;
    send_fragment(writer, fragment->expiry_outcome.flow_id,
                  *decode_trunk_message(fragment->encoding));
  }
  // Only a reply makes room, and a small window can fill before the next probe is due.
  if (!queue_.is_empty() && probed_count_ == read_count_) send_probe(writer);
}

void UplinkScheduler::send_fragment(TrunkWriter& writer, const FlowId& flow_id,
                                    const TrunkMessage& message) {
  if (!writer.send_message(message, hash_sender(message))) {
    return on_outcome_({flow_id, DropReason::kOverload});
  }
  if (++sent_count_ - probed_count_ >= kFragmentsPerProbe) send_probe(writer);
  on_outcome_({flow_id});
}

void UplinkScheduler::send_probe(TrunkWriter& writer, Duration queue_delay) {
  if (writer.send_message(DelayProbe{sent_count_, queue_delay})) probed_count_ = sent_count_;
}

}  // namespace sigedge::proxy
