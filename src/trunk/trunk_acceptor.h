#pragma once

#include "trunk/trunk_hubs.h"

namespace sigedge::trunk {

// Accepts a gateway's trunk connections, and gives each to the hub that has the fewest. Create it
// on the thread of the first hub.
class TrunkAcceptor {
 public:
  // `sockets` has a listening socket for each worker. A proxy of release 0.4.0 connects to all.
  TrunkAcceptor(TrunkHubs& hubs, const std::shared_ptr<const net::TlsContext>& tls_context,
                std::vector<net::FileDescriptor> sockets);

 private:
  // The connections of one hub to the port of one worker. It is used on that hub's thread.
  struct Port {
    std::optional<net::ChannelServer> server;
    absl::flat_hash_map<net::ChannelId, ConnectionId> connection_ids;
  };
  struct Hub {
    std::deque<Port> ports;
    std::atomic<std::size_t> connection_count = 0;  // Includes those in their handshake.
  };

  void assign_connection(std::size_t worker_index, net::FileDescriptor socket,
                         const SocketAddress& peer);
  net::ChannelServerCallbacks make_callbacks(std::size_t hub_index, std::size_t worker_index);

  TrunkHubs& trunk_hubs_;
  std::vector<Hub> hubs_;
  std::deque<net::TcpListener> listeners_;
};

}  // namespace sigedge::trunk
