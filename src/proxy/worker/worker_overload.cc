// The part of Worker that queues or refuses new requests, and publishes its AdmissionLevel.

#include "proxy/worker/worker.h"

namespace sigedge::proxy {

void Worker::finish_batch(MonotonicTime now, std::size_t max_served_count, UnreadInput input) {
  advance_time(now);
  socket_delay_ = input.socket_delay;
  input.socket_delay = sender_admission_.get_input_delay(socket_delay_);
  requests_.start_batch(now, max_served_count, input);
  while (const std::optional<FragmentQueue::Entry> entry = requests_.take_entry(now)) {
    serve_request(*entry);
  }
  requests_.update_level(now);
  sender_admission_.update_levels(now, requests_.get_level());
  const AdmissionLevel& level = sender_admission_.get_sender_level();
  if (level_publisher_.try_publish(now, level)) trunks_.broadcast_message(level);
  update_overload_frame();
}

// The reply of a fragment that waits is sent when it is served.
FrameList Worker::submit_uplink_fragment(const Flow& flow, const PhonePath& source,
                                         const FragmentFrame& fragment,
                                         const GatewayNameFrame* name) {
  if (name != nullptr && !name->is_retransmission) sender_admission_.get_link().count_fragment();
  if (name == nullptr || name->priority == MessagePriority::kNormal ||
      (!sender_admission_.is_limited_by_link() && requests_.try_bypass_queue())) {
    return relay_fragment(flow, source, fragment, name);
  }
  // The first transmission is probably still in a queue, here or in the phone's other proxy.
  if (name->is_retransmission && cluster_time_ + timing::kSendTimeout - fragment.deadline <
                                     sender_admission_.get_sender_level().queue_delay) {
    count_drop(DropReason::kOverload);
    return {};
  }
  const IdentityHash identity = hash_identity(flow.get_identity());
  const WorkClass work_class = requests_.classify_fragment(now_, identity, name->priority);
  if (sender_admission_.get_worker_level().admits(work_class,
                                                  compute_admission_hash(fragment.message_id))) {
    PlaintextBuffer buffer;
    ByteWriter encoded(buffer);
    write_frame(encoded, fragment);
    write_frame(encoded, *name);
    if (requests_.push_entry(now_, identity, work_class, fragment,
                             {.flow_id = flow.id,
                              .source = source,
                              .encoding = copy_bytes(encoded.get_written())})) {
      return {};
    }
  }
  FragmentOutcome outcome{flow.id, DropReason::kOverload};
  if (fragment.index + 1 == fragment.count && sender_admission_.try_send_refusal()) {
    outcome.refusal = {fragment.message_id.number};
  }
  complete_fragment(outcome);
  return {};
}

// The gateway has applied the level.
void Worker::submit_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed,
                                   ByteView message) {
  if (relayed.priority == MessagePriority::kNormal || requests_.try_bypass_queue()) {
    return relay_downlink_frame(trunk_id, relayed);
  }
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  const Flow* flow = flows_.find_endpoint_flow(relayed.endpoint);
  if (fragment == nullptr || flow == nullptr) return relay_downlink_frame(trunk_id, relayed);
  const IdentityHash identity = hash_identity(flow->get_identity());
  if (!requests_.push_entry(now_, identity,
                            requests_.classify_fragment(now_, identity, relayed.priority),
                            *fragment, {.trunk_id = trunk_id, .encoding = copy_bytes(message)})) {
    count_drop(DropReason::kOverload);
  }
}

void Worker::serve_request(const FragmentQueue::Entry& entry) {
  if (entry.trunk_id) {
    // The gateway may have given up the messages of a closed trunk.
    if (!trunks_.has_trunk(*entry.trunk_id)) return;
    return relay_downlink_frame(
        *entry.trunk_id, std::get<RelayedFrame>(decode_trunk_message(entry.encoding).value()));
  }
  Flow* flow = flows_.find_flow(entry.flow_id);
  if (flow == nullptr) return count_drop(DropReason::kUnknownFlow);
  if (const std::optional<DropReason> reason = check_validity(*flow)) return count_drop(*reason);
  ByteReader reader(entry.encoding);
  const FrameList frames = read_frames(reader);
  const FrameList reply = relay_fragment(*flow, entry.source, std::get<FragmentFrame>(frames[0]),
                                         &std::get<GatewayNameFrame>(frames[1]));
  if (!reply.empty() && flow->is_validated_path(entry.source) &&
      flow->epoch_number == epoch_number_) {
    send_frames(*flow, entry.source, flow->window.get_highest(), reply);
  }
}

bool Worker::is_busy() const {
  return overload_.get_level() >= ShedLevel::kSecondCopies ||
         sender_admission_.is_limited_by_link() ||
         (capacity_.admission < RouteCapacity::kAllSecondRoutes && !is_draining_);
}

void Worker::update_overload_frame() {
  const OverloadFrame frame{sender_admission_.get_sender_level(), is_busy()};
  const bool is_saturated = frame.is_busy || !frame.level.admits_all() ||
                            overload_.get_level() >= ShedLevel::kKeepalives || is_link_congested();
  overload_frame_ = is_saturated ? std::optional(frame) : std::nullopt;
}

// Only a validated address may get more than the minimum (I7).
ByteView Worker::append_overload_frame(const Flow& flow, const PhonePath& path,
                                       PlaintextBuffer& buffer, std::size_t size) const {
  ByteWriter remainder(MutableByteView(buffer).subspan(size));
  if (overload_frame_ && flow.is_validated_path(path) &&
      size + OverloadFrame::kEncodedSize <= buffer.size()) {
    write_frame(remainder, *overload_frame_);
  }
  return ByteView(buffer).first(size + remainder.get_written().size());
}

}  // namespace sigedge::proxy
