#pragma once

#include <list>
#include <map>
#include <mutex>
#include <string>

#include "proxy/gateways/trunk_addresses.h"
#include "proxy/overload/capacity_controller.h"
#include "trunk/trunk_hub.h"

namespace sigedge::proxy {

// Keeps a connection open from a proxy or listener to every gateway, on the thread of its hub. All
// methods are thread-safe.
class TrunkConnector {
 public:
  TrunkConnector(trunk::TrunkHub& hub, std::shared_ptr<const net::TlsContext> tls_context);

  // Each worker calls it once it can use trunks, and none opens before all have. Each peer must
  // present its name. An open connection stays until it closes, even if it is not listed: a gateway
  // that has only lost its etcd lease still works.
  void set_gateways(std::size_t worker_index, TrunkAddresses addresses);
  // Returns the segments since the previous call. The losses omit the gateway that has the most, if
  // there are several, and any that is silent, so that they describe this proxy's own link.
  LoadSample sample_segments();

 private:
  using GatewayKey = TrunkAddresses::value_type;  // Has the address of its first worker.

  struct Link {
    std::optional<net::ChannelClient> client;
    trunk::ConnectionId connection_id = 0;  // 0 while it is not open.
  };
  struct Gateway {
    Link link;
    // If `link` is unshared, as with a gateway of release 0.4.0: one for each other pair of
    // workers.
    std::list<Link> unshared_links;
  };

  void connect_gateways();
  void connect_link(const GatewayKey& key, Link& link, const SocketAddress& address,
                    std::size_t worker_index);
  void connect_unshared_links(const GatewayKey& key);
  void handle_close(const GatewayKey& key, Link& link);
  void remove_unlisted_gateways();

  trunk::TrunkHub& hub_;
  net::ChannelOptions options_;
  TrunkAddresses addresses_;
  std::set<std::size_t> started_worker_indexes_;
  std::map<GatewayKey, Gateway> gateways_;
  net::DeferredTask removal_task_{hub_.get_loop(), [this] { remove_unlisted_gateways(); }};

  std::mutex sample_mutex_;
  std::map<trunk::ConnectionId, net::SegmentCounts> sampled_counts_;
};

}  // namespace sigedge::proxy
