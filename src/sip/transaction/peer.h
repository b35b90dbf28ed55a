#pragma once

#include "base/socket_address.h"
#include "protocol/transport.h"
#include "sip/tokens/token_cells.h"

namespace sigedge::sip {

// The largest UDP payload over IPv4. A larger message is sent over TCP.
inline constexpr std::size_t kMaxUdpMessageSize = 65'507;

inline Transport select_transport(Transport preferred_transport, std::size_t message_size) {
  return message_size > kMaxUdpMessageSize ? Transport::kTcp : preferred_transport;
}

// The source or destination of a plain SIP message: the phone, or a node of the core.
struct Peer {
  SocketAddress address;
  Transport transport = Transport::kUdp;

  friend bool operator==(const Peer&, const Peer&) = default;
};

// Where the responses to a request go (RFC 3261 section 18.2.2).
struct ReturnPath {
  Peer source;
  // The sent-by port of the request's Via, for a new connection if the one from `source` is closed.
  std::uint16_t listening_port = 0;
  // The gateway worker that received the request, and so owns the connection from `source`.
  std::uint8_t worker_index = 0;
  CellId cell{};  // Of that gateway.

  [[nodiscard]] SocketAddress get_listening_address() const {
    return {source.address.ip, listening_port};
  }

  friend bool operator==(const ReturnPath&, const ReturnPath&) = default;
};

}  // namespace sigedge::sip
