#include "trunk/trunk_acceptor.h"

#include "service/log.h"

namespace sigedge::trunk {

TrunkAcceptor::TrunkAcceptor(TrunkHubs& hubs,
                             const std::shared_ptr<const net::TlsContext>& tls_context,
                             std::vector<net::FileDescriptor> sockets)
    : trunk_hubs_(hubs), hubs_(hubs.get_hub_count()) {
  net::ChannelOptions options =
      make_channel_options(tls_context, {net::NodeRole::kProxy, net::NodeRole::kListener});
  options.handshake_timeout = net::kCongestedHandshakeTimeout;
  for (std::size_t worker_index = 0; worker_index < sockets.size(); ++worker_index) {
    for (std::size_t hub_index = 0; hub_index < hubs_.size(); ++hub_index) {
      Port& port = hubs_[hub_index].ports.emplace_back();
      port.server.emplace(options, make_callbacks(hub_index, worker_index));
    }
    net::set_reno_enabled(sockets[worker_index], true);
    listeners_.emplace_back(hubs.get_hub(0).get_loop(), std::move(sockets[worker_index]),
                            std::bind_front(&TrunkAcceptor::assign_connection, this, worker_index));
  }
}

void TrunkAcceptor::assign_connection(std::size_t worker_index, net::FileDescriptor socket,
                                      const SocketAddress& peer) {
  const auto hub = std::ranges::min_element(
      hubs_, {}, [](const Hub& entry) { return entry.connection_count.load(); });
  ++hub->connection_count;
  net::EventLoop& loop = trunk_hubs_.get_hub(hub - hubs_.begin()).get_loop();
  loop.post([&loop, &port = hub->ports[worker_index], peer,
             socket = std::make_shared<net::FileDescriptor>(std::move(socket))] {
    port.server->accept_channel(loop, std::move(*socket), peer);
  });
}

net::ChannelServerCallbacks TrunkAcceptor::make_callbacks(std::size_t hub_index,
                                                          std::size_t worker_index) {
  TrunkHub& hub = trunk_hubs_.get_hub(hub_index);
  Port& port = hubs_[hub_index].ports[worker_index];
  std::atomic<std::size_t>& connection_count = hubs_[hub_index].connection_count;
  net::ChannelServerCallbacks callbacks;
  callbacks.on_open = [&, worker_index](net::ChannelId id, const net::CertificateInfo& peer) {
    port.connection_ids[id] =
        hub.add_connection(port.server->get_channel(id), peer, worker_index, [&, id] {
          --connection_count;
          port.connection_ids.erase(id);
          port.server->close_channel(id);
        });
  };
  callbacks.on_message = [&](net::ChannelId id, ByteView message) {
    hub.handle_message(port.connection_ids.at(id), message);
  };
  callbacks.on_drain = [&](net::ChannelId id) { hub.handle_drain(port.connection_ids.at(id)); };
  callbacks.on_close = [&](net::ChannelId id, const Error& reason) {
    --connection_count;
    const ConnectionId connection_id = port.connection_ids.extract(id).mapped();
    service::log_info("trunk closed", {{"connection", connection_id}, {"error", reason}});
    hub.remove_connection(connection_id);
  };
  callbacks.on_reject = [&](const SocketAddress& peer, const Error& reason) {
    --connection_count;
    service::log_warning("trunk rejected", {{"peer", peer}, {"error", reason}});
  };
  return callbacks;
}

}  // namespace sigedge::trunk
