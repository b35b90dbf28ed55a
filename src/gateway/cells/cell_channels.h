#pragma once

#include <functional>
#include <map>

#include "gateway/cells/cell_link_output.h"
#include "net/message_channel.h"

namespace sigedge::gateway {

struct CellChannelCallbacks {
  std::function<void(CellLinkId, CellId cell)> on_accept;
  std::function<void(CellLinkId, ByteView message)> on_message;
  std::function<void(CellLinkId)> on_close;
};

// One worker's connections with other cells' gateways, over mutual TLS. Not thread-safe.
class CellChannels final : public CellLinkOutput {
 public:
  CellChannels(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
               CellChannelCallbacks callbacks);

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);

  CellLinkId open_link(CellId cell, const CellNode& gateway) override;
  bool send_link_message(CellLinkId link_id, ByteView message) override;
  void close_link(CellLinkId link_id) override;
  [[nodiscard]] std::size_t get_link_queue_size(CellLinkId link_id) const override;
  void report_cell_state(CellId cell, bool is_reachable) override;

 private:
  net::ChannelServerCallbacks make_server_callbacks();
  void handle_close(CellLinkId link_id);

  net::EventLoop& loop_;
  const net::ChannelOptions options_;
  const CellChannelCallbacks callbacks_;
  // The ID of an accepted link is twice its ChannelId, and that of an opened one is odd.
  net::ChannelServer server_;
  std::map<CellLinkId, net::MessageChannel> opened_channels_;
  CellLinkId next_opened_id_ = 1;
  std::map<std::string, std::size_t> attempt_counts_;  // By gateway name.
};

}  // namespace sigedge::gateway
