#include "proxy/uplink_scheduler.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace sigedge::proxy {
namespace {

constexpr std::uint32_t kFragmentsPerProbe = 16;
// Both are per round trip.
constexpr double kWindowIncrease = 8;
constexpr double kWindowDecreaseFraction = 0.25;

std::size_t get_class_index(std::optional<MessagePriority> priority) {
  if (!priority) return 1;
  return priority == MessagePriority::kNormal ? 0 : 1 + static_cast<std::size_t>(*priority);
}

IdentityHash hash_sender(const TrunkMessage& message) {
  return hash_identity(find_relayed_frame(message)->identity);
}

}  // namespace

void UplinkScheduler::submit_fragment(MonotonicTime now, TrunkWriter& writer, const FlowId& flow_id,
                                      const TrunkMessage& message, const FragmentFrame& fragment,
                                      std::optional<MessagePriority> priority) {
  const bool keeps_priority = has_room(classes_.back()) || priority == MessagePriority::kNewCall ||
                              priority_limiter_.try_acquire(now, hash_sender(message));
  PriorityClass& priority_class =
      keeps_priority ? classes_[get_class_index(priority)] : classes_.back();
  // If it has room, neither this class nor a preceding one has queued fragments.
  if (has_room(priority_class)) return send_fragment(writer, flow_id, message);

  request_window_update(writer);
  drop_expired_fragments(now);
  FragmentOutcome outcome{flow_id, DropReason::kGatewayOverload};
  if (priority > MessagePriority::kNormal && fragment.index + 1 == fragment.count) {
    outcome.refusal = {fragment.message_id.number};
  }
  const std::uint64_t key = absl::HashOf(flow_id, fragment.message_id.number, fragment.index);
  // A refusal concerns one copy, so the phone keeps waiting for the queued one.
  if (priority_class.queue.find_value(key) != nullptr) return on_outcome_(outcome);

  TrunkMessageBuffer buffer;
  const ByteView encoding = encode_trunk_message(message, buffer);
  if (!priority_class.queue.try_push(now, hash_sender(message), key, encoding.size(),
                                     {copy_bytes(encoding), outcome})) {
    on_outcome_({flow_id, DropReason::kOverload});  // Its retransmission may still be in time.
  }
}

void UplinkScheduler::handle_probe_reply(MonotonicTime now, TrunkWriter& writer,
                                         const DelayProbe& reply) {
  const double unread_count = sent_count_ - read_count_;
  const double newly_read_count =
      reply.fragment_count - std::exchange(read_count_, reply.fragment_count);
  window_ =
      reply.is_delayed
          ? std::max(std::min(window_, unread_count) - kWindowDecreaseFraction * newly_read_count,
                     1.0)
          : window_ + kWindowIncrease * newly_read_count / std::max(window_, unread_count);

  drop_expired_fragments(now);
  for (PriorityClass& priority_class : classes_) {
    while (!priority_class.queue.is_empty()) {
      if (!has_room(priority_class)) return request_window_update(writer);
      const QueuedFragment fragment = priority_class.queue.pop_next();
      send_fragment(writer, fragment.expiry_outcome.flow_id,
                    *decode_trunk_message(fragment.encoding));
    }
  }
}

void UplinkScheduler::handle_tick(MonotonicTime now, TrunkWriter& writer) {
  // This also replaces a probe or reply that a full trunk has dropped.
  if (has_backlog(now)) send_probe(writer, /*is_delayed=*/true);
  drop_expired_fragments(now);
}

void UplinkScheduler::drop_expired_fragments(MonotonicTime now) {
  for (PriorityClass& priority_class : classes_) {
    while (const auto fragment = priority_class.queue.pop_expired(now)) {
      on_outcome_(fragment->expiry_outcome);
    }
  }
}

bool UplinkScheduler::has_backlog(MonotonicTime now) const {
  return std::ranges::any_of(classes_, [now](const PriorityClass& priority_class) {
    return priority_class.queue.has_backlog(now);
  });
}

bool UplinkScheduler::has_room(const PriorityClass& priority_class) const {
  return sent_count_ - read_count_ < window_ + priority_class.reserved_count;
}

void UplinkScheduler::send_fragment(TrunkWriter& writer, const FlowId& flow_id,
                                    const TrunkMessage& message) {
  if (!writer.send_message(message, hash_sender(message))) {
    return on_outcome_({flow_id, DropReason::kOverload});
  }
  if (++sent_count_ - probed_count_ >= kFragmentsPerProbe) send_probe(writer);
  on_outcome_({flow_id});
}

// Only a reply makes room, and a small window can fill before the next probe is due.
void UplinkScheduler::request_window_update(TrunkWriter& writer) {
  if (probed_count_ == read_count_) send_probe(writer);
}

void UplinkScheduler::send_probe(TrunkWriter& writer, bool is_delayed) {
  if (writer.send_message(DelayProbe{sent_count_, is_delayed})) probed_count_ = sent_count_;
}

}  // namespace sigedge::proxy
