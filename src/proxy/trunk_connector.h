#pragma once

#include <functional>
#include <map>
#include <string>

#include "net/message_channel.h"
#include "protocol/trunk_messages.h"
#include "proxy/capacity_controller.h"
#include "proxy/trunk_addresses.h"

namespace sigedge::proxy {

struct TrunkCallbacks {
  std::function<void(TrunkId)> on_open;
  std::function<void(std::span<const ByteView> messages)> on_batch;
  std::function<void(TrunkId, ByteView message)> on_message;
  std::function<void(TrunkId)> on_close;
};

// Keeps a connection open from one proxy worker to every gateway worker.
class TrunkConnector {
 public:
  TrunkConnector(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
                 TrunkCallbacks callbacks);

  // Each trunk's peer must present its name. An open trunk stays until it closes, even if it is not
  // listed: a gateway that has only lost its etcd lease still works.
  void set_gateways(TrunkAddresses addresses);
  // Stops reconnecting to the addresses that are no longer listed. Call it periodically.
  void remove_unlisted_connections();

  bool send_message(TrunkId trunk_id, ByteView message);
  [[nodiscard]] std::size_t get_queued_byte_count(TrunkId trunk_id) const;
  // Returns the segments since the previous call. The losses omit the gateway that has the most, if
  // there are several, and any that is silent, so that they describe this proxy's own link.
  LoadSample sample_segments();
  // Does not invoke on_close.
  void close_trunk(TrunkId trunk_id);

 private:
  struct Connection {
    std::unique_ptr<net::ChannelClient> channel;
    TrunkId trunk_id = 0;
    net::SegmentCounts sampled_counts;
  };

  void connect_gateway(const SocketAddress& address, const std::string& gateway_name);

  net::EventLoop& loop_;
  net::ChannelOptions options_;
  TrunkCallbacks callbacks_;
  TrunkAddresses addresses_;
  std::map<TrunkAddresses::value_type, Connection> connections_;
  std::map<TrunkId, net::ChannelClient*> open_trunks_;
  TrunkId last_trunk_id_ = 0;
};

}  // namespace sigedge::proxy
