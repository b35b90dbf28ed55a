#include "load/phones/datagram_inspector.h"

#include "load/traffic/test_message.h"

namespace sigedge::load {
namespace {

constexpr std::size_t kTracedMessageCount = 1 << 16;

}  // namespace

DatagramInspector::DatagramInspector(checker::RunRecord& record, checker::MessageLedger& messages,
                                     bool captures_replays)
    : messages_(messages), nonces_(record), traced_messages_(kTracedMessageCount) {
  if (captures_replays) replays_.emplace(record);
}

void DatagramInspector::add_flow(const FlowId& flow_id, const SecretKey& secret) {
  if (replays_) replays_->add_flow(flow_id, secret);
}

void DatagramInspector::inspect_uplink(const DatagramHeader& header, ByteView datagram,
                                       Transport transport, std::size_t proxy_index,
                                       std::size_t socket_index) {
  if (!replays_) return;
  replays_->count_keepalive(header, datagram);
  if (transport == Transport::kUdp) {
    replays_->capture_uplink(header, datagram, proxy_index, socket_index);
  }
}

void DatagramInspector::inspect_downlink(const DatagramHeader& header, ByteView datagram,
                                         std::size_t proxy_index) {
  const bool is_original = nonces_.check_datagram(proxy_index, header, datagram);
  if (replays_ && is_original) replays_->check_downlink(header, datagram);
}

void DatagramInspector::trace_transmission(const checker::FlowSecret& flow_secret,
                                           ByteView datagram, checker::RunTime now,
                                           std::size_t proxy_index) {
  PlaintextBuffer buffer;
  const FrameList frames = checker::decrypt_frames(flow_secret, datagram, buffer);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (fragment == nullptr || fragment->index != 0) return;
  if (const std::optional<MessageTag> tag = find_message_tag(to_string_view(fragment->content))) {
    get_slot(fragment->message_id) = {fragment->message_id, tag->message_index};
    messages_.record_transmission(tag->message_index, now, proxy_index);
  }
}

void DatagramInspector::trace_loss(const checker::FlowSecret& flow_secret, ByteView datagram) {
  PlaintextBuffer buffer;
  const FrameList frames = checker::decrypt_frames(flow_secret, datagram, buffer);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (fragment == nullptr) return;
  const TracedMessage& traced = get_slot(fragment->message_id);
  if (traced.id == fragment->message_id) messages_.record_exclusion(traced.index);
}

DatagramInspector::TracedMessage& DatagramInspector::get_slot(const MessageId& message_id) {
  return traced_messages_[absl::HashOf(message_id) % kTracedMessageCount];
}

}  // namespace sigedge::load
