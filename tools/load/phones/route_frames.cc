#include "load/phones/route_frames.h"

#include <absl/hash/hash.h>

namespace sigedge::load {
namespace {

// These sizes save the decryption of most datagrams.
constexpr std::size_t kMaxCloseSize =
    kDatagramOverhead + kResumedHeaderExtensionSize + kFrameHeaderSize;
constexpr std::size_t kMinAckSize = kDatagramOverhead + kFrameHeaderSize + 24;

bool has_message_frame(const FrameList& frames) {
  return find_frame<FragmentFrame>(frames) != nullptr || find_frame<AckFrame>(frames) != nullptr;
}

}  // namespace

bool carries_message(const checker::FlowSecret& flow_secret, ByteView datagram) {
  if (datagram.size() < kMinAckSize) return false;
  // Only an MTU probe is a large datagram without a fragment.
  if (datagram.size() >= kMinFirstFragmentSize && datagram.size() < kMaxDatagramSize) return true;
  PlaintextBuffer buffer;
  return has_message_frame(checker::decrypt_frames(flow_secret, datagram, buffer));
}

UplinkKind classify_uplink(const checker::FlowSecret& flow_secret, ByteView datagram) {
  PlaintextBuffer buffer;
  if (datagram.size() <= kMaxCloseSize &&
      find_frame<CloseFrame>(checker::decrypt_frames(flow_secret, datagram, buffer)) != nullptr) {
    return UplinkKind::kClose;
  }
  return carries_message(flow_secret, datagram) ? UplinkKind::kMessage : UplinkKind::kOtherControl;
}

checker::ListedProxies list_proxies(const GeneratorContext& context, const RouteList& routes) {
  checker::ListedProxies proxies;
  for (const RouteEntry& entry : routes.entries) {
    if (const auto index = context.find_proxy_index(entry.address)) proxies.add_proxy(*index);
  }
  return proxies;
}

std::optional<checker::RouteEvidence> read_route_evidence(const GeneratorContext& context,
                                                          const checker::FlowSecret& flow_secret,
                                                          const Transit& transit) {
  PlaintextBuffer buffer;
  const FrameList frames = checker::decrypt_frames(flow_secret, transit.datagram, buffer);
  if (frames.empty()) return std::nullopt;
  const auto* const reply = find_frame<KeepaliveReplyFrame>(frames);
  checker::RouteEvidence evidence{
      .proxy_index = transit.proxy_index,
      .socket_index = transit.socket_index,
      .epoch_hash =
          static_cast<std::uint32_t>(absl::HashOf(decode_datagram_header(transit.datagram)->epoch)),
      .is_validated = (reply != nullptr && reply->is_path_validated) || has_message_frame(frames),
      .is_challenge = find_frame<PathChallengeFrame>(frames) != nullptr,
      .is_resync = find_frame<ResyncFrame>(frames) != nullptr};
  if (const auto* offer = find_frame<GatewayOfferFrame>(frames))
    evidence.is_minority = offer->is_minority;
  if (const auto* list = find_frame<RoutesFrame>(frames); list && !list->routes.entries.empty())
    evidence.listed_proxies = list_proxies(context, list->routes);
  return evidence;
}

}  // namespace sigedge::load
