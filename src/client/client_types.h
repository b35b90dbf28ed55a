// The options, effects and status of a Client.
#pragma once

#include <optional>
#include <vector>

#include "base/socket_address.h"
#include "client/nat64.h"
#include "messaging/message_types.h"
#include "protocol/transport.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::client {

enum class IpVersion : std::uint8_t { kIpv4, kIpv6 };

inline IpVersion get_ip_version(const SocketAddress& address) {
  return address.ip.is_ipv4() ? IpVersion::kIpv4 : IpVersion::kIpv6;
}

// How a datagram arrived.
struct ArrivalPath {
  ArrivalPath(Transport path_transport = Transport::kUdp, std::optional<IpVersion> version = {})
      : transport(path_transport), ip_version(version) {}

  Transport transport;
  std::optional<IpVersion> ip_version;  // Optional if the phone uses only one IP version.
};

struct ClientOptions {
  // Where handshakes go, and datagrams when every route is dead. It may be empty only until the
  // first handshake, which waits for that.
  std::vector<SocketAddress> proxy_addresses;
  // Whether to carry datagrams over TCP while no route answers on UDP, or while the path MTU is
  // too small.
  bool has_tcp_fallback = true;
  // A new handshake needs unanswered attempts over about this long.
  Duration silence_timeout = 60s;
  std::optional<Nat64Prefix> nat64_prefix;  // Of the current network, if it is known.
};

enum class HandshakeReason : std::uint8_t {
  kInitial,  // The client has no flow, or no proxy has answered the one that it resumed.
  kRenewal,  // The flow has passed half of its lifetime.
  kSilence,  // No route has answered for ClientOptions::silence_timeout.
  // Precedes kSilence. It ends at the verdict, and if that admits the phone, the result is
  // Client::handle_admission().
  kAdmissionCheck,
};

// A verdict takes two round trips and no public-key work.
inline constexpr Duration kVerdictTimeout = 3s;

// A further proxy that a handshake connects to, `delay` after its start.
struct ConnectionAttempt {
  SocketAddress address;
  Duration delay{};
};

struct HandshakeRequest {
  SocketAddress proxy_address;
  // The handshake uses the first connection to be established. `proxy_address` has index 0.
  std::vector<ConnectionAttempt> other_attempts;
  Preamble preamble;
  HandshakeReason reason{};
  Duration verdict_timeout = kVerdictTimeout;
  // Without it, the preamble gets no HomeRequest.
  std::optional<HomeScope> home_scope;

  [[nodiscard]] Preamble make_preamble(const EndpointId& endpoint) const {
    Preamble result = preamble;
    if (home_scope) result.home = {get_home_key(endpoint), *home_scope};
    return result;
  }
  [[nodiscard]] bool stops_at_verdict() const { return reason == HandshakeReason::kAdmissionCheck; }
};

// TCP's retransmission backoff would outlast an outage by as long again. A new connection recovers
// as soon as the network does.
inline constexpr Duration kStreamStallTimeout = 3s;
// Every path carries segments of this size, also one that drops larger ones without an ICMP error.
inline constexpr int kSafeSegmentSize = 536;

// Returns how long a TCP connection stays open after the latest datagram that was sent on it. After
// a return to UDP, downlink datagrams still arrive over TCP until the new path is validated.
constexpr Duration compute_stream_idle_timeout(Transport current_transport,
                                               Duration keepalive_interval) {
  return 3s + (current_transport == Transport::kTcp ? keepalive_interval : 0s);
}

// The effects of a Client. No method may call back into the Client. Views are valid during the
// call.
class ClientOutput {
 public:
  virtual ~ClientOutput() = default;

  // For Transport::kTcp, uses or opens one connection per destination and flow ID.
  virtual void send_datagram(const SocketAddress& destination, Transport transport,
                             ByteView datagram) = 0;
  // Later UDP datagrams should come from another source port.
  virtual void replace_udp_sockets() {}
  // Must lead to one call of handle_handshake_success(), handle_handshake_failure(),
  // handle_redirect() or handle_admission().
  virtual void start_handshake(const HandshakeRequest& request) = 0;
  // If not, the message is neither delivered nor acknowledged (P5).
  virtual bool can_accept_message(ByteView /*message*/) { return true; }
  // The message is acknowledged to the gateway after this call.
  virtual void deliver_message(ByteView message) = 0;
  virtual void complete_send(std::uint64_t message_number, SendOutcome outcome) = 0;
};

enum class Connectivity : std::uint8_t {
  kConnecting,   // There is no flow yet, or no route of it has answered yet.
  kConnected,    // A proxy with a live trunk has validated this phone's address.
  kInterrupted,  // The flow has worked, but no route answers now.
  kAsleep,       // Only of a Session, after handle_sleep().
};

struct RouteStatus {
  SocketAddress address;
  bool is_answering = false;
};

struct ClientStatus {
  Connectivity connectivity = Connectivity::kConnecting;
  Transport transport = Transport::kUdp;
  FlowId flow_id;                 // Zero without a flow.
  ClientEpoch client_epoch{};     // Zero unless this process has resumed the flow.
  SocketAddress serving_address;  // The proxy through which the next message goes first.
  bool is_guest = false;          // The partner of its home cell serves it.
  std::size_t answering_route_count = 0;
  bool is_probing = false;  // A keepalive is unanswered, so the route count may still change.
  // Of the flows that replaced one at a proxy's request.
  std::uint32_t requested_renewal_count = 0;
};

}  // namespace sigedge::client
