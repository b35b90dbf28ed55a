// What a Session reports to the application, and what it asks of its driver.
#pragma once

#include <variant>

#include "client/client_types.h"
#include "client/handshake/handshake.h"

namespace sigedge::client {

struct MessageReceived {
  Bytes message;
};

struct SendCompleted {
  std::uint64_t message_number = 0;
  SendOutcome outcome{};
};

// The connectivity, transport, flow, serving proxy or answering route count changed.
struct StatusChanged {
  ClientStatus status;
};

// Once per certificate, at compute_replacement_time() or at the first handshake after it.
struct CertificateExpiring {
  ClusterTime not_after;
};

// The application answers with Session::complete_signature().
struct SignatureRequested {
  std::uint64_t request_id = 0;
  Bytes digest;
};

// The application answers with Session::provide_token().
struct TokenRequested {
  bool was_refused = false;  // A proxy has rejected the previous one.
};

// Identifies a TCP connection. Never 0, and never reused.
using StreamId = std::uint64_t;

// From one UDP socket per IP version.
struct SendDatagram {
  SocketAddress destination;
  Bytes datagram;
};

struct OpenStream {
  StreamId stream_id = 0;
  SocketAddress destination;
  int max_segment_size = 0;  // TCP_MAXSEG, unless 0.
  Duration stall_timeout{};  // TCP_USER_TIMEOUT.
};

// Can precede the completion of the connection.
struct WriteStream {
  StreamId stream_id = 0;
  Bytes data;
};

struct CloseStream {
  StreamId stream_id = 0;
  bool may_reset = false;  // Neither side has more to send, so a reset saves the other's last ACK.
};

// The configured names, and the NAT64 prefix, may have changed.
struct ResolveNames {};

// Their source ports may be blocked.
struct ReplaceUdpSockets {};

using SessionEvent =
    std::variant<MessageReceived, SendCompleted, StatusChanged, HandshakeFailure,
                 CertificateExpiring, SignatureRequested, TokenRequested, SendDatagram, OpenStream,
                 WriteStream, CloseStream, ResolveNames, ReplaceUdpSockets>;

}  // namespace sigedge::client
