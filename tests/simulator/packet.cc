#include "simulator/packet.h"

namespace sigedge::simulator {
namespace {

struct FrameDescriber {
  std::string operator()(const FragmentFrame& frame) const {
    return fmt::format("fragment(#{} {}/{})", frame.message_id.number, frame.index + 1,
                       frame.count);
  }
  std::string operator()(const AckFrame& frame) const {
    return fmt::format("ack(#{} missing={:#x})", frame.message_id.number, frame.missing_fragments);
  }
  std::string operator()(const KeepaliveReplyFrame& frame) const {
    return frame.is_path_validated ? "keepalive_reply" : "keepalive_reply(unvalidated)";
  }
  std::string operator()(const RoutesFrame& frame) const {
    std::string text = "routes";
    for (const RouteEntry& entry : frame.routes.entries) {
      text += fmt::format(":{}", get_host_index(entry.address));
    }
    return text;
  }
  std::string operator()(const KeepaliveFrame& /*frame*/) const { return "keepalive"; }
  std::string operator()(const UnavailableFrame& /*frame*/) const { return "unavailable"; }
  std::string operator()(const ResyncFrame& /*frame*/) const { return "resync"; }
  std::string operator()(const PathChallengeFrame& /*frame*/) const { return "path_challenge"; }
  std::string operator()(const PathResponseFrame& /*frame*/) const { return "path_response"; }
  std::string operator()(const CloseFrame& /*frame*/) const { return "close"; }
  std::string operator()(const RouteAlertFrame& /*frame*/) const { return "route_alert"; }
  std::string operator()(const KeepalivePolicyFrame& /*frame*/) const { return "keepalive_policy"; }
  std::string operator()(const MtuProbeFrame& /*frame*/) const { return "mtu_probe"; }
  std::string operator()(const AlternateRoutesFrame& /*frame*/) const { return "alternate_routes"; }
  std::string operator()(const LossNoticeFrame& /*frame*/) const { return "loss_notice"; }
  std::string operator()(const BusyFrame& /*frame*/) const { return "busy"; }
  std::string operator()(const PhoneStatusFrame& frame) const {
    return fmt::format("status(other={} quiet={})",
                       static_cast<std::uint64_t>(frame.other_proxy_id), frame.is_quiet);
  }
  std::string operator()(const GatewayOfferFrame& frame) const {
    return fmt::format("offer({:x} minority={})", static_cast<std::uint32_t>(frame.gateway_ids[0]),
                       frame.is_minority);
  }
  std::string operator()(const GatewayNameFrame& frame) const {
    return fmt::format("gateway({:x} quorum={})", static_cast<std::uint32_t>(frame.gateway_id),
                       frame.diversion_quorum);
  }
  std::string operator()(const RenewFrame& /*frame*/) const { return "renew"; }
};

}  // namespace

std::string describe_packet(const Packet& packet) {
  const Datagram& datagram = *packet.datagram;
  std::string text =
      fmt::format("{}{} {} {}", to_string(packet.path.address),
                  packet.path.transport == Transport::kTcp ? "/tcp" : "",
                  packet.direction == Direction::kUplink ? "->" : "<-", packet.proxy->name);
  if (!datagram.is_authentic) return text + " altered";
  text += fmt::format(" {} flow={} epoch={} sequence={:x}", datagram.phone->name,
                      encode_hex(ByteView(datagram.header.flow_id.bytes).last(2)),
                      encode_hex(ByteView(datagram.header.epoch.bytes).subspan(3, 3)),
                      datagram.header.sequence_number);
  if (packet.direction == Direction::kDownlink) text += fmt::format(" echo={:x}", datagram.echo);
  for (const Frame& frame : datagram.frames) text += ' ' + std::visit(FrameDescriber{}, frame);
  return text;
}

}  // namespace sigedge::simulator
