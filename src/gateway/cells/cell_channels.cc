#include "gateway/cells/cell_channels.h"

#include "gateway/cells/cell_messages.h"
#include "protocol/limits.h"
#include "protocol/routing/cell_map.h"
#include "service/log.h"

namespace sigedge::gateway {
namespace {

// A backlog must be in the channel's queue, whose size limits heavy users.
constexpr int kMaxUnsentSize = 128 << 10;

net::ChannelOptions make_link_options(std::shared_ptr<const net::TlsContext> tls_context) {
  net::ChannelOptions options{.tls_context = std::move(tls_context),
                              .peer_roles = {net::NodeRole::kGateway},
                              .alpn = std::string(kCellLinkAlpn),
                              .max_message_size = 2 * kMaxMessageSize};
  options.connect_timeout = options.handshake_timeout;
  options.cross_cell_alpns = {options.alpn};
  return options;
}

bool is_accepted_link(CellLinkId link_id) { return link_id % 2 == 0; }

}  // namespace

CellChannels::CellChannels(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
                           CellChannelCallbacks callbacks)
    : loop_(loop),
      options_(make_link_options(std::move(tls_context))),
      callbacks_(std::move(callbacks)),
      server_(options_, make_server_callbacks()) {}

void CellChannels::accept_connection(net::FileDescriptor socket,
                                     const SocketAddress& remote_address) {
  server_.accept_channel(loop_, std::move(socket), remote_address);
}

CellLinkId CellChannels::open_link(CellId cell, const CellNode& gateway) {
  const CellLinkId link_id = std::exchange(next_opened_id_, next_opened_id_ + 2);
  net::ChannelCallbacks callbacks;
  callbacks.on_open = [this, link_id, cell](const net::CertificateInfo& peer) {
    if (CellId{peer.cell_id} == cell) {
      return opened_channels_.at(link_id).set_max_unsent_size(kMaxUnsentSize);
    }
    service::log_warning("a gateway's certificate is not of its cell in the cell map",
                         {{"gateway", peer.identity},
                          {"cell_id", peer.cell_id},
                          {"expected_cell_id", static_cast<int>(cell)}});
    handle_close(link_id);
  };
  callbacks.on_message = std::bind_front(std::cref(callbacks_.on_message), link_id);
  callbacks.on_close = [this, link_id](const Error& reason) {
    service::log_debug("cell link closed", {{"error", reason}});
    handle_close(link_id);
  };
  // Successive attempts alternate between the gateway's IP versions.
  const SocketAddress& address =
      gateway.addresses[attempt_counts_[gateway.name]++ % gateway.addresses.size()];
  opened_channels_.try_emplace(link_id, loop_, address, options_, std::move(callbacks));
  return link_id;
}

bool CellChannels::send_link_message(CellLinkId link_id, ByteView message) {
  if (is_accepted_link(link_id)) return server_.send_message(link_id / 2, message);
  return opened_channels_.at(link_id).send_message(message);
}

void CellChannels::close_link(CellLinkId link_id) {
  if (is_accepted_link(link_id)) return server_.close_channel(link_id / 2);
  opened_channels_.erase(link_id);
}

std::size_t CellChannels::get_link_queue_size(CellLinkId link_id) const {
  return opened_channels_.at(link_id).get_queued_byte_count();
}

void CellChannels::report_cell_state(CellId cell, bool is_reachable) {
  if (is_reachable)
    return service::log_info("cell is reachable", {{"cell_id", static_cast<int>(cell)}});
  service::log_warning("no gateway of a cell is reachable", {{"cell_id", static_cast<int>(cell)}});
}

net::ChannelServerCallbacks CellChannels::make_server_callbacks() {
  net::ChannelServerCallbacks callbacks;
  callbacks.on_open = [this](net::ChannelId id, const net::CertificateInfo& peer) {
    callbacks_.on_accept(2 * id, CellId{peer.cell_id});
  };
  callbacks.on_message = [this](net::ChannelId id, ByteView message) {
    callbacks_.on_message(2 * id, message);
  };
  callbacks.on_close = [this](net::ChannelId id, const Error& /*reason*/) {
    callbacks_.on_close(2 * id);
  };
  callbacks.on_reject = [](const SocketAddress& peer, const Error& reason) {
    service::log_warning("cell link rejected", {{"peer", peer}, {"error", reason}});
  };
  return callbacks;
}

void CellChannels::handle_close(CellLinkId link_id) {
  opened_channels_.erase(link_id);
  callbacks_.on_close(link_id);
}

}  // namespace sigedge::gateway
