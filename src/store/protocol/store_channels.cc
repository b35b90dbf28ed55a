#include "store/protocol/store_channels.h"

#include "service/log.h"

namespace sigedge::store {

net::ChannelOptions make_store_channel_options(std::shared_ptr<const net::TlsContext> tls_context,
                                               const StoreNode& store) {
  return {.tls_context = std::move(tls_context),
          .peer_roles = {net::NodeRole::kStore},
          // Without the name, one store's key could answer for every replica.
          .peer_name = store.name,
          .alpn = kStoreAlpn};
}

StoreChannels::StoreChannels(net::EventLoop& loop,
                             std::shared_ptr<const net::TlsContext> tls_context,
                             net::Task after_event, std::string alpn)
    : loop_(loop),
      tls_context_(std::move(tls_context)),
      after_event_(std::move(after_event)),
      alpn_(std::move(alpn)) {}

void StoreChannels::open_connection(const StoreNode& store) {
  const auto on_open = [this, name = store.name](const net::CertificateInfo& peer) {
    if (peer_cell_ && CellId{peer.cell_id} != *peer_cell_) {
      service::log_warning("store is not of the partner cell",
                           {{"store", name}, {"cell_id", peer.cell_id}});
      return channels_.at(name).reconnect();
    }
    links_->handle_connect(net::read_monotonic_time(), name);
    after_event_();
  };
  const auto on_message = [this, name = store.name](ByteView message) {
    links_->handle_reply(net::read_monotonic_time(), name, message);
    after_event_();
  };
  const auto on_failure = [this, name = store.name](const Error& reason) {
    service::log_warning("store is unreachable", {{"store", name}, {"error", reason}});
    links_->handle_disconnect(net::read_monotonic_time(), name);
    after_event_();
  };
  net::ChannelOptions options = make_store_channel_options(tls_context_, store);
  options.alpn = alpn_;
  options.cross_cell_alpns = {kCopyAlpn};
  channels_.try_emplace(
      store.name, loop_, store.address, std::move(options),
      net::ChannelCallbacks{.on_open = on_open, .on_message = on_message, .on_close = on_failure},
      on_failure);
}

void StoreChannels::close_connection(const StoreNode& store) { channels_.erase(store.name); }

void StoreChannels::send_request(const StoreNode& store, ByteView message) {
  if (!channels_.at(store.name).send_message(message)) ++drop_count_;
}

}  // namespace sigedge::store
