#include "simulator/network/packet.h"

#include <fmt/format.h>

namespace sigedge::simulator {
namespace {

std::string describe_proxy(ProxyTag tag) {
  constexpr int kMaxProxyCount = 16;
  for (int index = 0; index < kMaxProxyCount; ++index) {
    if (to_proxy_tag(make_proxy_id(fmt::format("proxy:{}", index))) == tag)
      return std::to_string(index);
  }
  return "none";
}

std::string describe_proxy(ProxyId proxy_id) { return describe_proxy(to_proxy_tag(proxy_id)); }

// The lowest digit of a gateway's ID is its host index.
std::string describe_gateway(GatewayId gateway_id) {
  return gateway_id == GatewayId{} ? "-"
                                   : std::to_string(static_cast<std::uint32_t>(gateway_id) % 16);
}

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
  std::string operator()(const AddressTokenFrame& /*frame*/) const { return "address_token"; }
  std::string operator()(const PathChallengeFrame& /*frame*/) const { return "path_challenge"; }
  std::string operator()(const PathResponseFrame& /*frame*/) const { return "path_response"; }
  std::string operator()(const CloseFrame& /*frame*/) const { return "close"; }
  std::string operator()(const RouteAlertFrame& frame) const {
    return fmt::format("route_alert({})", describe_proxy(frame.proxy_id));
  }
  std::string operator()(const KeepalivePolicyFrame& /*frame*/) const { return "keepalive_policy"; }
  std::string operator()(const MtuProbeFrame& /*frame*/) const { return "mtu_probe"; }
  std::string operator()(const AlternateRoutesFrame& /*frame*/) const { return "alternate_routes"; }
  std::string operator()(const LossNoticeFrame& /*frame*/) const { return "loss_notice"; }
  [[nodiscard]] std::string describe_proxies(const ProxyIdList& proxy_ids) const {
    std::string text;
    for (const ProxyId proxy_id : proxy_ids) text += ':' + describe_proxy(proxy_id);
    return text;
  }
  std::string operator()(const RouteReportFrame& frame) const {
    return fmt::format("report({}){}", frame.open_count, describe_proxies(frame.proxy_ids));
  }
  std::string operator()(const OtherCellFrame& frame) const {
    return frame.is_home ? "home_cell" : "partner_cell";
  }
  std::string operator()(const ProxyAddressFrame& frame) const { return to_string(frame.address); }
  std::string operator()(const RoutePlanFrame& frame) const {
    return fmt::format("plan({}{}){}", frame.route_count, frame.has_capacity ? "" : " full",
                       describe_proxies(frame.lost_ids));
  }
  std::string operator()(const PhoneStatusFrame& frame) const {
    return frame.is_quiet ? "quiet" : "status";
  }
  std::string operator()(const GatewayOfferFrame& frame) const {
    std::string text = "offer";
    for (const GatewayId gateway_id : frame.gateway_ids) text += ':' + describe_gateway(gateway_id);
    return frame.is_minority ? text + " minority" : text;
  }
  std::string operator()(const GatewayNameFrame& frame) const {
    return fmt::format("gateway({} quorum={})", describe_gateway(frame.gateway_id),
                       frame.diversion_quorum);
  }
  std::string operator()(const SequenceFloorFrame& frame) const {
    return fmt::format("floor({:x})", frame.highest_number);
  }
  std::string operator()(const RenewFrame& /*frame*/) const { return "renew"; }
  std::string operator()(const OverloadFrame& frame) const {
    return fmt::format("overload fractions={} is_busy={}", fmt::join(frame.level.fractions, ","),
                       frame.is_busy);
  }
  std::string operator()(const RefusalFrame& frame) const {
    return fmt::format("refusal(#{})", frame.message_number);
  }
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
  if (datagram.header.client_epoch != ClientEpoch{}) {
    text += fmt::format(" client={:04x}", static_cast<std::uint16_t>(datagram.header.client_epoch));
  }
  if (packet.direction == Direction::kDownlink) text += fmt::format(" echo={:x}", datagram.echo);
  for (const Frame& frame : datagram.frames) text += ' ' + std::visit(FrameDescriber{}, frame);
  return text;
}

}  // namespace sigedge::simulator
