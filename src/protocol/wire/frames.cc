#include "protocol/wire/frames.h"

#include "protocol/limits.h"
#include "protocol/wire/wire_fields.h"

namespace sigedge {
namespace {

// An OverloadFrame's last byte has the flag, and the delay in this unit.
constexpr std::uint8_t kBusyFlag = 0x80;
constexpr Duration kOverloadDelayUnit = 50ms;

struct FrameBodyWriter {
  ByteWriter& writer;

  void write_message_id(const MessageId& id) const {
    writer.write_u64(id.sender_instance);
    writer.write_u64(id.number);
  }
  void operator()(const FragmentFrame& frame) const {
    write_message_id(frame.message_id);
    writer.write_time(frame.deadline);
    writer.write_u8(frame.index);
    writer.write_u8(frame.count);
    writer.write_bytes(frame.content);
  }
  void operator()(const AckFrame& frame) const {
    write_message_id(frame.message_id);
    writer.write_u64(frame.missing_fragments);
  }
  void operator()(const KeepaliveFrame& frame) const {
    writer.write_u32(frame.timestamp);
    writer.write_u32(frame.list_digest);
  }
  void operator()(const KeepaliveReplyFrame& frame) const {
    writer.write_u32(frame.timestamp);
    writer.write_time(frame.cluster_time);
    write_flag(writer, frame.is_path_validated);
  }
  void operator()(const RoutesFrame& frame) const { write_route_list(writer, frame.routes); }
  void operator()(const UnavailableFrame& /*frame*/) const {}
  void operator()(const ResyncFrame& frame) const {
    writer.write_u64(static_cast<std::uint64_t>(frame.proxy_id));
  }
  void operator()(const PathChallengeFrame& frame) const {
    writer.write_u64(frame.token);
    write_flag(writer, frame.is_address_change);
  }
  void operator()(const PathResponseFrame& frame) const { writer.write_u64(frame.token); }
  void operator()(const AddressTokenFrame& frame) const { writer.write_u64(frame.token); }
  void operator()(const CloseFrame& /*frame*/) const {}
  void operator()(const RouteAlertFrame& frame) const {
    writer.write_u64(static_cast<std::uint64_t>(frame.proxy_id));
  }
  void operator()(const KeepalivePolicyFrame& frame) const {
    write_milliseconds(writer, frame.min_interval);
  }
  void operator()(const MtuProbeFrame& frame) const { writer.write_bytes(frame.padding); }
  void operator()(const AlternateRoutesFrame& frame) const {
    write_route_list(writer, frame.routes);
  }
  void operator()(const LossNoticeFrame& /*frame*/) const {}
  void operator()(const PhoneStatusFrame& frame) const {
    writer.write_u32(static_cast<std::uint32_t>(frame.other_proxy));
    write_flag(writer, frame.is_quiet);
  }
  void operator()(const GatewayOfferFrame& frame) const {
    write_flag(writer, frame.is_minority);
    for (const GatewayId id : frame.gateway_ids) writer.write_u32(static_cast<std::uint32_t>(id));
    if (frame.lacks_core) writer.write_u8(1);
  }
  void operator()(const GatewayNameFrame& frame) const {
    writer.write_u32(static_cast<std::uint32_t>(frame.gateway_id));
    writer.write_u8(frame.diversion_quorum);
    write_flag(writer, frame.is_retransmission);
    writer.write_u8(static_cast<std::uint8_t>(frame.priority));
    frame.succession.write_to(writer);
  }
  void operator()(const SequenceFloorFrame& frame) const { writer.write_u32(frame.highest_number); }
  void operator()(const RenewFrame& /*frame*/) const {}
  void operator()(const RefusalFrame& frame) const { writer.write_u64(frame.message_number); }
  void operator()(const OverloadFrame& frame) const {
    writer.write_u8(compress_fraction(frame.level.get_fraction(WorkClass::kNewRequest)));
    writer.write_u8(compress_fraction(frame.level.get_fraction(WorkClass::kNewCall)));
    const auto delay = (frame.level.queue_delay + kOverloadDelayUnit - 1us) / kOverloadDelayUnit;
    writer.write_u8(std::min<Duration::rep>(delay, kBusyFlag - 1) |
                    (frame.is_busy ? kBusyFlag : 0));
  }
  void write_address(const SocketAddress& address) const {
    writer.write_bytes(address.ip.bytes);
    writer.write_u16(address.port);
  }
  void operator()(const ProxyAddressFrame& frame) const { write_address(frame.address); }
  void operator()(const OtherCellFrame& frame) const {
    write_flag(writer, frame.is_home);
    for (const SocketAddress& address : frame.proxies) write_address(address);
  }
  void write_proxy_ids(const ProxyIdList& proxy_ids) const {
    for (const ProxyId proxy_id : proxy_ids) writer.write_u64(static_cast<std::uint64_t>(proxy_id));
  }
  void operator()(const RouteReportFrame& frame) const {
    writer.write_u8(frame.open_count);
    write_proxy_ids(frame.proxy_ids);
  }
  void operator()(const RoutePlanFrame& frame) const {
    writer.write_u8(frame.route_count);
    write_flag(writer, frame.has_traffic_classes);
    writer.write_u8(frame.has_capacity ? (frame.has_reply_capacity ? 2 : 1) : 0);
    write_proxy_ids(frame.lost_ids);
  }
};

FragmentFrame read_fragment(ByteReader& body) {
  const FragmentFrame frame{.message_id = {body.read_u64(), body.read_u64()},
                            .deadline = body.read_time(),
                            .index = body.read_u8(),
                            .count = body.read_u8(),
                            .content = body.read_remaining()};
  const std::size_t min_size = frame.index + 1 == frame.count ? 1 : kFragmentSize;
  if (frame.index >= frame.count || frame.count > kMaxFragmentCount ||
      frame.content.size() < min_size || frame.content.size() > kFragmentSize) {
    body.set_failed();
  }
  return frame;
}

KeepalivePolicyFrame read_keepalive_policy(ByteReader& body) {
  const KeepalivePolicyFrame frame{read_milliseconds(body)};
  if (frame.min_interval == Duration::zero()) body.set_failed();
  return frame;
}

GatewayOfferFrame read_gateway_offer(ByteReader& body) {
  GatewayOfferFrame frame{.is_minority = read_flag(body)};
  for (GatewayId& id : frame.gateway_ids) id = GatewayId{body.read_u32()};
  frame.lacks_core = body.has_remaining() && body.read_u8() % 2 != 0;
  return frame;
}

OverloadFrame read_overload(ByteReader& body) {
  OverloadFrame frame;
  frame.level.set_fraction(WorkClass::kNewRequest, expand_fraction(body.read_u8()));
  frame.level.set_fraction(WorkClass::kNewCall, expand_fraction(body.read_u8()));
  const std::uint8_t flag_and_delay = body.read_u8();
  frame.level.queue_delay = flag_and_delay % kBusyFlag * kOverloadDelayUnit;
  frame.is_busy = flag_and_delay >= kBusyFlag;
  body.read_remaining();
  return frame;
}

template <typename T>
T& append_empty_frame(FrameList& frames) {
  return std::get<T>(frames.emplace_back(std::in_place_type<T>));
}

void read_proxy_ids(ByteReader& body, ProxyIdList& proxy_ids) {
  while (body.has_remaining() && proxy_ids.size() < RouteList::kMaxEntryCount) {
    proxy_ids.push_back(ProxyId{body.read_u64()});
  }
}

void read_route_report(ByteReader& body, RouteReportFrame& frame) {
  frame.open_count = body.read_u8();
  read_proxy_ids(body, frame.proxy_ids);
  if (frame.open_count > frame.proxy_ids.size()) body.set_failed();
}

void read_route_plan(ByteReader& body, RoutePlanFrame& frame) {
  frame.route_count = body.read_u8();
  frame.has_traffic_classes = read_flag(body);
  const std::uint8_t capacity = body.read_u8();
  if (capacity > 2) body.set_failed();
  frame.has_capacity = capacity >= 1;
  frame.has_reply_capacity = capacity == 2;
  read_proxy_ids(body, frame.lost_ids);
}

SocketAddress read_frame_address(ByteReader& body) {
  return {{body.read_array<16>()}, body.read_u16()};
}

void read_other_cell(ByteReader& body, OtherCellFrame& frame) {
  frame.is_home = read_flag(body);
  do {
    frame.proxies.push_back(read_frame_address(body));
  } while (body.has_remaining() && frame.proxies.size() < kRouteCount);
}

void append_frame(std::uint8_t type, ByteReader& body, FrameList& frames) {
  switch (type) {
    case FragmentFrame::kType:
      frames.emplace_back(read_fragment(body));
      break;
    case AckFrame::kType:
      frames.emplace_back(AckFrame{{body.read_u64(), body.read_u64()}, body.read_u64()});
      break;
    case AckFrame::kCoreNodeType: {
      const CoreNodeId core_node{body.read_u32()};
      auto* ack = frames.empty() ? nullptr : std::get_if<AckFrame>(&frames.back());
      if (ack != nullptr) ack->core_node = core_node;
      break;
    }
    case KeepaliveFrame::kType:
      frames.emplace_back(KeepaliveFrame{body.read_u32(), body.read_u32()});
      break;
    case KeepaliveReplyFrame::kType:
      frames.emplace_back(KeepaliveReplyFrame{body.read_u32(), body.read_time(), read_flag(body)});
      break;
    case RoutesFrame::kType:
      frames.emplace_back(RoutesFrame{read_route_list(body)});
      break;
    case UnavailableFrame::kType:
      frames.emplace_back(UnavailableFrame{});
      break;
    case ResyncFrame::kType:
      frames.emplace_back(ResyncFrame{ProxyId{body.read_u64()}});
      break;
    case PathChallengeFrame::kType:
      frames.emplace_back(PathChallengeFrame{body.read_u64(), read_flag(body)});
      break;
    case PathResponseFrame::kType:
      frames.emplace_back(PathResponseFrame{body.read_u64()});
      break;
    case CloseFrame::kType:
      frames.emplace_back(CloseFrame{});
      break;
    case RouteAlertFrame::kType:
      frames.emplace_back(RouteAlertFrame{ProxyId{body.read_u64()}});
      break;
    case KeepalivePolicyFrame::kType:
      frames.emplace_back(read_keepalive_policy(body));
      break;
    case MtuProbeFrame::kType:
      frames.emplace_back(MtuProbeFrame{body.read_remaining()});
      break;
    case AlternateRoutesFrame::kType:
      frames.emplace_back(AlternateRoutesFrame{read_route_list(body)});
      break;
    case LossNoticeFrame::kType:
      frames.emplace_back(LossNoticeFrame{});
      break;
    case PhoneStatusFrame::kType:
      frames.emplace_back(PhoneStatusFrame{ProxyTag{body.read_u32()}, read_flag(body)});
      body.read_remaining();
      break;
    case ProxyAddressFrame::kType:
      frames.emplace_back(ProxyAddressFrame{read_frame_address(body)});
      break;
    case OtherCellFrame::kType:
      read_other_cell(body, append_empty_frame<OtherCellFrame>(frames));
      break;
    case RouteReportFrame::kType:
      read_route_report(body, append_empty_frame<RouteReportFrame>(frames));
      break;
    case RoutePlanFrame::kType:
      read_route_plan(body, append_empty_frame<RoutePlanFrame>(frames));
      break;
    case GatewayOfferFrame::kType:
      frames.emplace_back(read_gateway_offer(body));
      body.read_remaining();
      break;
    case GatewayNameFrame::kType:
      frames.emplace_back(
          GatewayNameFrame{GatewayId{body.read_u32()}, body.read_u8(), read_flag(body),
                           std::min(MessagePriority{body.read_u8()}, MessagePriority::kNewCall),
                           Succession::read_from(body)});
      body.read_remaining();
      break;
    case RefusalFrame::kType:
      frames.emplace_back(RefusalFrame{body.read_u64()});
      break;
    case OverloadFrame::kType:
      frames.emplace_back(read_overload(body));
      break;
    case AddressTokenFrame::kType:
      frames.emplace_back(AddressTokenFrame{body.read_u64()});
      break;
    case SequenceFloorFrame::kType:
      frames.emplace_back(SequenceFloorFrame{body.read_u32()});
      break;
    case RenewFrame::kType:
      frames.emplace_back(RenewFrame{});
      break;
    default:
      body.read_remaining();
  }
}

}  // namespace

ShortEpoch shorten_epoch(const Epoch& epoch) {
  ByteReader reader(epoch.bytes);
  return ShortEpoch{reader.read_u32() ^ reader.read_u32() ^ reader.read_u32()};
}

Succession Succession::read_from(ByteReader& reader) {
  return {reader.peek_remaining().size() >= sizeof(value) ? reader.read_u32() : 0};
}

void Succession::write_to(ByteWriter& writer) const {
  if (is_set()) writer.write_u32(value);
}

MtuProbeFrame make_mtu_probe(Direction direction) {
  static constexpr PlaintextBuffer kPadding{};
  const std::size_t frame_size =
      direction == Direction::kUplink ? kMaxPlaintextSize : kMaxDownlinkFramesSize;
  return {ByteView(kPadding).first(frame_size - kFrameHeaderSize)};
}

bool is_full_size(const MtuProbeFrame& uplink_probe) {
  return kFrameHeaderSize + uplink_probe.padding.size() == kMaxPlaintextSize;
}

void write_frame(ByteWriter& writer, const Frame& frame) {
  std::visit(
      [&](const auto& typed_frame) {
        ByteArray<kMaxPlaintextSize> body_buffer;
        ByteWriter body(body_buffer);
        FrameBodyWriter{body}(typed_frame);
        writer.write_u8(typed_frame.kType);
        writer.write_u16(body.get_written().size());
        writer.write_bytes(body.get_written());
      },
      frame);
  const auto* ack = std::get_if<AckFrame>(&frame);
  if (ack == nullptr || ack->core_node == CoreNodeId{}) return;
  writer.write_u8(AckFrame::kCoreNodeType);
  writer.write_u16(sizeof(CoreNodeId));
  writer.write_u32(static_cast<std::uint32_t>(ack->core_node));
}

FrameList read_frames(ByteReader& reader) {
  FrameList frames;
  for (std::size_t frame_count = 1; reader.has_remaining(); ++frame_count) {
    const std::uint8_t type = reader.read_u8();
    ByteReader body(reader.read_bytes(reader.read_u16()));
    if (frame_count <= kMaxFrameCount) append_frame(type, body, frames);
    if (frame_count > kMaxFrameCount || !body.is_complete()) reader.set_failed();
  }
  return frames;
}

}  // namespace sigedge
