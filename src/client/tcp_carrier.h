#pragma once

#include <functional>
#include <map>

#include "net/tcp.h"
#include "protocol/identifiers.h"

namespace sigedge::client {

// Carries a phone's datagrams where UDP is blocked, over one TCP connection per destination and
// flow (protocol/handshake_messages.h). A connection opens on first use, and closes when it is idle
// or stalled.
class TcpCarrier {
 public:
  // Neither may call or destroy the carrier.
  struct Callbacks {
    std::function<void(ByteView)> on_datagram;
    // A connection that had delivered datagrams failed, so its proxy cannot reach the phone.
    net::Task on_connection_loss;
  };

  TcpCarrier(net::EventLoop& loop, Callbacks callbacks);

  // Returns whether `datagram` was queued.
  bool send_datagram(const SocketAddress& destination, ByteView datagram);
  // Sets how long a connection stays open after its last send.
  void set_idle_timeout(Duration idle_timeout);
  void close_connections();

 private:
  using StreamKey = std::pair<SocketAddress, FlowId>;

  struct Stream {
    std::optional<net::TcpStream> connection;
    std::optional<net::Timer> timer;
    MonotonicTime last_sent_at;
    bool has_received = false;
    // While `timer` checks for a stall: the acknowledged byte count that proves progress.
    std::optional<std::uint64_t> expected_acknowledged_count;
  };

  void open_stream(const StreamKey& key, Stream& stream);
  std::size_t deliver_datagrams(Stream& stream, ByteView data) const;
  void arm_timer(Stream& stream) const;
  void handle_timeout(const StreamKey& key);
  void handle_failure(const StreamKey& key);

  net::EventLoop& loop_;
  Callbacks callbacks_;
  Duration idle_timeout_{};
  std::map<StreamKey, Stream> streams_;
};

}  // namespace sigedge::client
