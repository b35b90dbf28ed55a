#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "base/socket_address.h"
#include "messaging/message_types.h"
#include "protocol/drop_reason.h"
#include "protocol/handshake_messages.h"
#include "protocol/transport.h"

namespace sigedge::client {

struct ClientOptions {
  // Where handshakes go, and datagrams when every route is dead. Must not be empty.
  std::vector<SocketAddress> proxy_addresses;
  // Whether to carry datagrams over TCP while no route answers on UDP.
  bool has_tcp_fallback = true;
  // A new handshake starts after every route has been silent for 1 to 1.5 times this long.
  Duration silence_timeout = 60s;
};

enum class HandshakeReason : std::uint8_t {
  kInitial,  // The client has no flow: it just started, or slept past its flow's lifetime.
  kRenewal,  // The flow has passed half of its lifetime.
  kSilence,  // No route has answered for ClientOptions::silence_timeout.
};

struct HandshakeRequest {
  SocketAddress proxy_address;
  Preamble preamble;
  HandshakeReason reason{};
};

// The effects of a Client. No method may call back into the Client. Views are valid during the
// call.
class ClientOutput {
 public:
  virtual ~ClientOutput() = default;

  // For Transport::kTcp, uses or opens one connection per destination and flow ID.
  virtual void send_datagram(const SocketAddress& destination, Transport transport,
                             ByteView datagram) = 0;
  // Must lead to one call of handle_handshake_success() or handle_handshake_failure().
  virtual void start_handshake(const HandshakeRequest& request) = 0;
  // The message is acknowledged to the gateway after this call.
  virtual void deliver_message(ByteView message) = 0;
  virtual void complete_send(std::uint64_t message_number, SendOutcome outcome) = 0;
};

enum class Connectivity : std::uint8_t {
  kConnecting,   // There is no flow yet, or no route of it has answered yet.
  kConnected,    // A proxy with a live trunk has validated this phone's address.
  kInterrupted,  // The flow has worked, but no route answers now.
};

struct ClientStatus {
  Connectivity connectivity = Connectivity::kConnecting;
  Transport transport = Transport::kUdp;
  FlowId flow_id;                 // Zero without a flow.
  SocketAddress serving_address;  // The proxy through which the next message goes first.
  std::size_t answering_route_count = 0;
  bool is_probing = false;  // A keepalive is unanswered, so the route count may still change.
};

// A phone's state machine: it obtains and renews flows, keeps their routes alive, and sends and
// receives messages reliably. It performs no I/O and reads no clock. `now` must not decrease
// between calls, and any call may change get_next_deadline(). Not thread-safe.
class Client {
 public:
  // The arguments must outlive the Client. The first handle_timeout() starts a handshake.
  Client(const ClientOptions& options, RandomSource& random, ClientOutput& output);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  // Returns the number that complete_send() will report. Without a flow, the message is queued.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, Bytes message);

  // Returns why the datagram was dropped, or nothing if it was accepted.
  std::optional<DropReason> handle_datagram(MonotonicTime now, ByteView datagram);

  void handle_handshake_success(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret);
  // `retry_after` is the proxy's hint, if it gave one.
  void handle_handshake_failure(MonotonicTime now, std::optional<Duration> retry_after);

  // Call after the local address changed or the device woke: contacts the routes at once.
  void handle_network_change(MonotonicTime now);

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // Tells the proxies to release the flow. The Client must not be used afterwards.
  void close_flow();

  [[nodiscard]] ClientStatus get_status() const;
};

}  // namespace sigedge::client
