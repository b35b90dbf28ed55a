// Reads from a phone's datagrams what the checks of P2 and P8 need.
#pragma once

#include "checker/checks/datagram_decryption.h"
#include "checker/checks/route_evidence.h"
#include "load/generator/generator_context.h"
#include "load/network/delay_line.h"

namespace sigedge::load {

// A test message's headers are larger, and keepalives and acknowledgements are smaller.
inline constexpr std::size_t kMinFirstFragmentSize = 250;

enum class UplinkKind : std::uint8_t { kMessage, kClose, kOtherControl };

// Returns whether `datagram` has a fragment or an acknowledgement.
bool carries_message(const checker::FlowSecret& flow_secret, ByteView datagram);
UplinkKind classify_uplink(const checker::FlowSecret& flow_secret, ByteView datagram);

checker::ListedProxies list_proxies(const GeneratorContext& context, const RouteList& routes);
// Returns nothing if the downlink datagram of `transit` is not authentic.
std::optional<checker::RouteEvidence> read_route_evidence(const GeneratorContext& context,
                                                          const checker::FlowSecret& flow_secret,
                                                          const Transit& transit);

}  // namespace sigedge::load
