// A gateway's file has the keys of service/node_config.h, and:
//
//   workers = 1                          # optional
//   drain_timeout_s = 60                 # optional
//
//   [trunk]
//   listen_address = "192.0.2.1:7500"    # worker i listens on port 7500 + i
//   advertised_address = "192.0.2.1:7500"  # required if listen_address is a wildcard
//
//   [cell_link]                          # optional
//   listen_address = "192.0.2.1:7510"    # for the gateways of other cells
//
//   [sip]
//   listen_address = "192.0.2.1:5060"    # UDP and TCP
//   advertised_address = "edge.example.net:5060"  # required if listen_address is a wildcard
//   identity_domain = "example.net"      # optional
//   proxy_require_options = ["sec-agree"]  # optional
//   report_address_in_all_requests = false  # optional
//
//   [core]
//   address = ["192.0.2.9:5060", "core.example.net:5060"]  # or one string
//   transport = "tcp"                    # the default, or "udp" or "tls"
//   connections = 8                      # optional; for each worker and node
//   max_message_size = 65535             # optional
//   additional_ips = ["192.0.2.10"]      # optional
//
//   [hep]                                # optional
//   collector = "192.0.2.20:9060"
//   identities = ["sip:alice@example.net"]  # default: every phone
//   capture_id = 0
//   max_messages_per_s = 1000
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/core/core_resolver.h"
#include "gateway/drain_policy.h"
#include "service/node_config.h"
#include "sip/gateway/gateway_rules.h"

namespace sigedge::gateway {

struct HepConfig {
  SocketAddress collector;
  std::vector<std::string> identities;  // Empty selects every phone.
  std::uint32_t capture_id = 0;
  std::int64_t max_messages_per_s = 1000;

  friend bool operator==(const HepConfig&, const HepConfig&) = default;
};

struct GatewayConfig {
  std::string path;  // Of the file, from which SIGHUP reloads `hep`.
  service::NodeConfig node;
  // Loaded if sip.core_uses_tls. The authority issues the core's certificates.
  std::shared_ptr<net::TlsContext> core_tls_context;
  std::string core_name;  // As in StreamTls.
  std::size_t worker_count = 1;
  Duration drain_timeout = kDefaultDrainTimeout;
  // How long a busy worker lets messages accumulate, so that they share a wake-up.
  Duration batch_interval = 800us;

  // Of worker 0. The other workers use the following ports.
  SocketAddress trunk_listen_address;
  SocketAddress trunk_advertised_address;

  std::optional<SocketAddress> cell_link_listen_address;

  SocketAddress sip_listen_address;
  sip::GatewayOptions sip;

  CoreResolver core_resolver;  // Has resolved at least one member.
  // Kamailio serves a connection with one process, and has 8 by default.
  std::size_t core_connection_count = 8;
  // Hosts outside the pool that send to phones, from any port.
  std::vector<IpAddress> additional_core_ips;

  // Gives operators readable SIP traces. Off by default, because it sends signalling unencrypted;
  // turn it on to debug calls (journal/0063-hep-export.md).
  std::optional<HepConfig> hep;
};

// Opens no socket.
Result<GatewayConfig> load_gateway_config(const std::string& path);
// As load_gateway_config(), but a name that does not resolve keeps its addresses from
// `previous_resolver`.
Result<GatewayConfig> reload_gateway_config(const std::string& path,
                                            const CoreResolver& previous_resolver);

}  // namespace sigedge::gateway
