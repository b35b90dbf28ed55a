#pragma once

#include <map>

#include "net/message_channel.h"
#include "store/protocol/store_links.h"

namespace sigedge::store {

net::ChannelOptions make_store_channel_options(std::shared_ptr<const net::TlsContext> tls_context,
                                               const StoreNode& store);

// Carries the connections of a StoreLinks over mutual TLS.
class StoreChannels final : public LinkOutput {
 public:
  // `after_event` runs after each event was passed to the links.
  StoreChannels(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
                net::Task after_event, std::string alpn = kStoreAlpn);

  // Call it before the loop runs again. `links` must stay valid while the loop runs.
  void set_links(StoreLinks& links) { links_ = &links; }

  // Later connections fail unless the store is of the cell `id`.
  void set_peer_cell(CellId id) { peer_cell_ = id; }

  void open_connection(const StoreNode& store) override;
  void close_connection(const StoreNode& store) override;
  void send_request(const StoreNode& store, ByteView message) override;

  // Counts the requests that a full send queue dropped.
  [[nodiscard]] std::uint64_t get_drop_count() const { return drop_count_; }

 private:
  net::EventLoop& loop_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  net::Task after_event_;
  std::string alpn_;
  std::optional<CellId> peer_cell_;
  StoreLinks* links_ = nullptr;
  std::map<std::string, net::ChannelClient> channels_;  // By store name.
  std::uint64_t drop_count_ = 0;
};

}  // namespace sigedge::store
