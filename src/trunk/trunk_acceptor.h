#pragma once

#include <list>

#include "trunk/trunk_hub.h"

namespace sigedge::trunk {

// Accepts a gateway's trunk connections, on the thread of its hub.
class TrunkAcceptor {
 public:
  // `sockets` has a listening socket for each worker. A proxy of release 0.4.0 connects to all.
  TrunkAcceptor(TrunkHub& hub, const std::shared_ptr<const net::TlsContext>& tls_context,
                std::vector<net::FileDescriptor> sockets);

 private:
  struct Port {
    std::optional<net::ChannelServer> server;
    absl::flat_hash_map<net::ChannelId, ConnectionId> connection_ids;
  };

  net::ChannelServerCallbacks make_callbacks(Port& port, std::size_t worker_index);

  TrunkHub& hub_;
  std::list<Port> ports_;
};

}  // namespace sigedge::trunk
