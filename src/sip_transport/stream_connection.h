#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "net/tcp.h"
#include "sip/stream_framer.h"

namespace sigedge::sip_transport {

enum class DeliveryOutcome : std::uint8_t {
  kDelivered,    // Sent on UDP, or acknowledged by the peer's TCP (P5).
  kUnreachable,  // Not sent: there is no route or no connection.
  kQueueFull,    // Not sent.
  kUnconfirmed,  // The connection ended before the acknowledgement. The peer may have the message.
};

// `unsent_message` is set for kUnreachable. The callback may run inside the call that sends, and
// must not call the sender.
using DeliveryCallback = std::function<void(DeliveryOutcome outcome, ByteView unsent_message)>;

struct StreamCallbacks {
  std::function<void(const sip::Frame& frame)> on_frame;  // Pings are answered, not reported.
  std::function<void(DeliveryOutcome)> on_outcome;        // Of every sent message.
  net::Task on_close;                                     // Must destroy the connection.
};

struct ConnectOptions {
  std::optional<IpAddress> source_ip;
  // Reconnects instead of closing, and keeps unsent messages for up to kSendTimeout.
  bool is_persistent = false;
};

// SIP over one TCP connection. It reports when the peer has acknowledged each message, and never
// sends a message twice (I8).
class StreamConnection {
 public:
  // Serves an accepted `socket`.
  StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                   net::FileDescriptor socket, StreamCallbacks callbacks);
  StreamConnection(net::EventLoop& loop, const SocketAddress& remote_address,
                   const ConnectOptions& options, StreamCallbacks callbacks);

  // `on_complete` may be empty.
  void send_message(Bytes message, DeliveryCallback on_complete);
  // Lasts until the connection closes, and has no effect unless it is open.
  void set_read_paused(bool is_paused);
  [[nodiscard]] bool is_open() const { return is_open_; }
  // Returns how long the connection has been closed, or has waited for any acknowledgement.
  [[nodiscard]] Duration get_stall_duration(MonotonicTime now) const;

 private:
  struct UnsentMessage {
    Bytes content;
    MonotonicTime deadline;
    DeliveryCallback on_complete;
  };
  struct UnacknowledgedMessage {
    std::uint64_t end_offset;  // In the stream.
    MonotonicTime written_at;
    DeliveryCallback on_complete;
  };

  net::TcpStreamCallbacks make_stream_callbacks();
  void start_connect();
  void handle_connect();
  void handle_data(ByteView data);
  void handle_close(const Error& reason);

  bool write_bytes(ByteView bytes);
  void write_held_byte();
  void complete_delivery(const DeliveryCallback& on_complete, DeliveryOutcome outcome,
                         ByteView unsent_message = {}) const;
  // Completes the acknowledged messages, and returns whether there were any.
  bool confirm_acknowledged_messages();
  void poll_acknowledgements();
  void fail_unsent_messages(MonotonicTime max_deadline);

  net::EventLoop& loop_;
  SocketAddress remote_address_;
  ConnectOptions options_;
  StreamCallbacks callbacks_;

  std::optional<net::TcpStream> stream_;
  MonotonicTime connect_started_at_;
  bool is_open_ = false;
  sip::StreamFramer framer_;
  std::optional<std::uint8_t> held_byte_;

  std::deque<UnsentMessage> unsent_;  // Waiting for the connection to open.
  std::size_t unsent_byte_count_ = 0;
  std::deque<UnacknowledgedMessage> unacknowledged_;
  MonotonicTime last_acknowledged_at_;
  MonotonicTime stalled_since_ = net::read_monotonic_time();  // Valid while not open.

  net::Timer poll_timer_{loop_, [this] { poll_acknowledgements(); }};
  net::Timer reconnect_timer_{loop_, [this] { start_connect(); }};
  net::Timer close_timer_{loop_, [this] { handle_close({"the peer did not close"}); }};
};

}  // namespace sigedge::sip_transport
