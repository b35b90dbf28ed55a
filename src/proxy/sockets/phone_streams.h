#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <optional>

#include "base/fair_pool.h"
#include "net/tcp.h"
#include "proxy/sockets/accepted_stream.h"
#include "proxy/sockets/phone_socket.h"

namespace sigedge::proxy {

// A worker's TCP connections from phones whose networks block UDP. They carry the same datagrams,
// so a connection has no state that a takeover would lose.
//
// A connection is anonymous until confirm_stream(). Until then it has a short timeout and gives way
// to newer connections; afterwards it counts against the share of its identity.
class PhoneStreams {
 public:
  PhoneStreams(net::EventLoop& loop, std::size_t max_stream_count, Duration idle_timeout,
               DatagramHandler handler);

  void adopt_stream(AcceptedStream accepted);
  // A fresh, authentic datagram of `identity` arrived from `peer`. Nothing else keeps it open.
  void confirm_stream(const SocketAddress& peer, IdentityHash identity);
  // Closes the stream soon, unless it has been confirmed.
  void reject_stream(const SocketAddress& peer);
  void send_datagram(const SocketAddress& peer, ByteView datagram);

  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  [[nodiscard]] std::uint64_t get_send_drop_count() const { return send_drop_count_; }

 private:
  struct Stream {
    Stream(PhoneStreams& streams, net::FileDescriptor socket, const SocketAddress& peer);
    ~Stream();

    PhoneStreams& owner;
    net::TcpStream connection;
    net::Timer close_timer;
    std::unique_ptr<net::TlsEngine> tls_session;  // May be null.
    Bytes plaintext;                              // The start of the next datagram inside it.
    std::optional<IdentityHash> identity;
    std::list<SocketAddress>::iterator anonymous_entry;  // Valid without `identity`.
  };

  std::size_t receive_bytes(const SocketAddress& peer, ByteView data);
  std::size_t receive_datagrams(const SocketAddress& peer, ByteView data);

  net::EventLoop& loop_;
  std::size_t max_stream_count_;
  Duration idle_timeout_;
  DatagramHandler handler_;
  FairPool confirmed_streams_;
  std::list<SocketAddress> anonymous_peers_;  // Oldest first.
  absl::node_hash_map<SocketAddress, Stream> streams_;
  std::uint64_t send_drop_count_ = 0;
};

}  // namespace sigedge::proxy
