#pragma once

#include <absl/container/node_hash_map.h>

#include "net/tcp.h"
#include "proxy/phone_socket.h"

namespace sigedge::proxy {

// A worker's TCP connections from phones whose networks block UDP. They carry the same datagrams,
// so a connection has no state that a takeover would lose.
class PhoneStreams {
 public:
  PhoneStreams(net::EventLoop& loop, std::size_t max_stream_count, Duration idle_timeout,
               DatagramHandler handler)
      : loop_(loop),
        max_stream_count_(max_stream_count),
        idle_timeout_(idle_timeout),
        handler_(std::move(handler)) {}

  void adopt_stream(net::FileDescriptor socket, const SocketAddress& peer);
  void send_datagram(const SocketAddress& peer, ByteView datagram);

  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  [[nodiscard]] std::uint64_t get_send_drop_count() const { return send_drop_count_; }

 private:
  struct Stream {
    Stream(PhoneStreams& owner, net::FileDescriptor socket, const SocketAddress& peer);

    net::TcpStream connection;
    net::Timer idle_timer;
  };

  std::size_t receive_bytes(const SocketAddress& peer, ByteView data);

  net::EventLoop& loop_;
  std::size_t max_stream_count_;
  Duration idle_timeout_;
  DatagramHandler handler_;
  absl::node_hash_map<SocketAddress, Stream> streams_;
  std::uint64_t send_drop_count_ = 0;
};

}  // namespace sigedge::proxy
