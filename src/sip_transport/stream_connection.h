#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/fair_queue.h"
#include "net/tcp.h"
#include "net/tls_session.h"
#include "sip/message/stream_framer.h"
#include "sip_transport/peer_backlog_meter.h"

namespace sigedge::sip_transport {

enum class DeliveryOutcome : std::uint8_t {
  kDelivered,    // Sent on UDP, or acknowledged by the peer's TCP (P5).
  kUnreachable,  // Not sent: there is no route, or no connection took it before its deadline.
  kQueueFull,    // Not sent.
  kUnconfirmed,  // The connection ended before the acknowledgement. The peer may have the message.
};

// `unsent_message` is set for kUnreachable. The callback may run inside the call that sends, and
// must not call the sender.
using DeliveryCallback = std::function<void(DeliveryOutcome outcome, ByteView unsent_message)>;

// Of the messages that wait for a peer.
inline constexpr ShareLimits kQueuedByteLimits{.capacity = std::size_t{256} << 20,
                                               .max_share = std::size_t{32} << 20};

struct OutgoingMessage {
  Bytes content;
  DeliveryCallback on_complete;  // May be empty.
  IdentityHash identity{};       // Whose share of the connection it uses.
  // It is not sent after this time, nor later than timing::kSendTimeout after its submission.
  MonotonicTime deadline = kNoDeadline;
  bool is_probe = false;  // It is not counted, and may arrive after its deadline.
};

struct StreamCallbacks {
  std::function<void(const sip::Frame& frame)> on_frame;  // Pings are answered, not reported.
  std::function<void(DeliveryOutcome)> on_outcome;        // Of every message but a probe.
  // The connection or an attempt has ended. Must destroy it unless it is persistent.
  std::function<void(bool was_open)> on_close;
};

// Mutual TLS 1.3. The peer's certificate must be no node's.
struct StreamTls {
  std::shared_ptr<const net::TlsContext> context;  // Null for plain TCP.
  std::string peer_name;  // That its certificate must have. By default, its IP address.
};

struct ConnectOptions {
  std::optional<IpAddress> source_ip;
  bool is_persistent = false;  // Reconnects instead of closing, and keeps its unsent messages.
  StreamTls tls;
};

// SIP over one TCP or TLS connection. It reports when the peer has acknowledged each message, and
// never sends a message twice (I8). It gives the kernel only a small window, and the other messages
// wait in a queue in which identities take turns and deadlines apply.
class StreamConnection {
 public:
  // Serves an accepted `socket`.
  StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                   net::FileDescriptor socket, StreamCallbacks callbacks,
                   const StreamTls& tls = {});
  StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                   const ConnectOptions& options, StreamCallbacks callbacks);

  void send_message(OutgoingMessage message);
  // Completes the messages of which no byte was sent, as kUnreachable.
  void fail_unsent_messages();
  // Discards unread input and unacknowledged output. Calls on_close if the connection was open.
  void reset_connection(const Error& reason);
  [[nodiscard]] const SocketAddress& get_remote_address() const { return remote_address_; }
  [[nodiscard]] bool is_open() const { return is_open_; }
  // Returns whether the connection is open, and not in TCP's backoff after an outage. A message
  // that is written during the backoff waits for its end, even if the network works again.
  [[nodiscard]] bool is_usable(MonotonicTime now) const;
  // Returns how long the connection has waited for any acknowledgement.
  [[nodiscard]] Duration get_stall_duration(MonotonicTime now) const;
  // Returns how long messages wait in the peer's send queue. Call it every 100 ms. It may send a
  // ping.
  [[nodiscard]] Duration measure_peer_backlog(MonotonicTime now);

 private:
  struct UnacknowledgedMessage {
    OutgoingMessage message;   // Without its content.
    std::uint64_t end_offset;  // In the stream.
    MonotonicTime written_at;
  };

  net::TcpStreamCallbacks make_stream_callbacks();
  void start_connect();
  void start_handshake(net::TlsSide side);
  void open_connection();
  void handle_ciphertext(ByteView ciphertext);
  void handle_data(ByteView data);
  void handle_handshake_timeout();
  void handle_close(const Error& reason);

  [[nodiscard]] bool has_unsent_messages() const { return !unsent_.is_empty(); }
  // Returns false if the connection can take no message now. Otherwise consumes `message`.
  bool try_write_message(MonotonicTime now, OutgoingMessage& message);
  bool should_await_peer_window(MonotonicTime now, const OutgoingMessage& message);
  // Returns the size of the peer's TCP window.
  std::size_t update_peer_window(MonotonicTime now);
  void write_unsent_messages(MonotonicTime now);
  bool write_bytes(ByteView bytes);
  bool write_stream_bytes(ByteView bytes);
  bool flush_session();
  void write_held_byte();
  void complete_delivery(const OutgoingMessage& message, DeliveryOutcome outcome) const;
  void confirm_acknowledged_messages(MonotonicTime now);
  void queue_message(OutgoingMessage message);
  void poll_connection();

  net::EventLoop& loop_;
  SocketAddress remote_address_;
  ConnectOptions options_;
  StreamCallbacks callbacks_;

  std::optional<net::TcpStream> stream_;
  std::optional<net::TlsSession> session_;
  net::TlsSide tls_side_ = net::TlsSide::kClient;
  MonotonicTime connect_started_at_;
  bool is_open_ = false;
  bool uses_reno_ = false;
  bool has_failed_to_connect_ = false;  // Since it was last open.
  sip::StreamFramer framer_;
  std::optional<std::uint8_t> held_byte_;

  PeerBacklogMeter peer_backlog_;
  std::size_t unsampled_size_ = 0;  // Received since `sampled_segment_count_` was read.
  std::uint32_t sampled_segment_count_ = 0;

  FairQueue<OutgoingMessage> unsent_{kQueuedByteLimits};
  std::deque<UnacknowledgedMessage> unacknowledged_;
  std::uint64_t acknowledged_offset_ = 0;
  MonotonicTime last_acknowledged_at_;
  std::uint64_t peer_window_end_offset_ = 0;  // As of the latest update_peer_window().
  // It is forgotten once no window has had half of this size for timing::kSendTimeout.
  std::size_t max_peer_window_size_ = 0;
  MonotonicTime large_peer_window_seen_at_;

  net::Timer poll_timer_{loop_, [this] { poll_connection(); }};
  net::Timer reconnect_timer_{loop_, [this] { start_connect(); }};
  net::Timer handshake_timer_{loop_, [this] { handle_handshake_timeout(); }};
  net::Timer close_timer_{loop_, [this] { handle_close({"the peer did not close"}); }};
};

}  // namespace sigedge::sip_transport
