#include "trunk/trunk_acceptor.h"

#include "service/log.h"

namespace sigedge::trunk {

TrunkAcceptor::TrunkAcceptor(TrunkHub& hub,
                             const std::shared_ptr<const net::TlsContext>& tls_context,
                             std::vector<net::FileDescriptor> sockets)
    : hub_(hub) {
  net::ChannelOptions options =
      make_channel_options(tls_context, {net::NodeRole::kProxy, net::NodeRole::kListener});
  options.handshake_timeout = net::kCongestedHandshakeTimeout;
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    Port& port = ports_.emplace_back();
    port.server.emplace(hub.get_loop(), std::move(sockets[index]), options,
                        make_callbacks(port, index));
  }
}

net::ChannelServerCallbacks TrunkAcceptor::make_callbacks(Port& port, std::size_t worker_index) {
  net::ChannelServerCallbacks callbacks;
  callbacks.on_open = [this, &port, worker_index](net::ChannelId id,
                                                  const net::CertificateInfo& peer) {
    port.connection_ids[id] =
        hub_.add_connection(port.server->get_channel(id), peer, worker_index, [&port, id] {
          port.connection_ids.erase(id);
          port.server->close_channel(id);
        });
  };
  callbacks.on_message = [this, &port](net::ChannelId id, ByteView message) {
    hub_.handle_message(port.connection_ids.at(id), message);
  };
  callbacks.on_drain = [this, &port](net::ChannelId id) {
    hub_.handle_drain(port.connection_ids.at(id));
  };
  callbacks.on_close = [this, &port](net::ChannelId id, const Error& reason) {
    const ConnectionId connection_id = port.connection_ids.extract(id).mapped();
    service::log_info("trunk closed", {{"connection", connection_id}, {"error", reason}});
    hub_.remove_connection(connection_id);
  };
  callbacks.on_reject = [](const SocketAddress& peer, const Error& reason) {
    service::log_warning("trunk rejected", {{"peer", peer}, {"error", reason}});
  };
  return callbacks;
}

}  // namespace sigedge::trunk
