// The configuration keys that proxies, stores and gateways share:
//
//   name = "proxy:0"
//   zone = "zone-0"                   # default "default"
//   admin_address = "127.0.0.1:7401"
//   log_level = "info"                # optional
//   key_ring = "keys.toml"            # proxies and gateways only
//
//   [tls]
//   certificate = "proxy-0.pem"
//   key = "proxy-0.key"
//   authority = "node-ca.pem"
//
//   [control]
//   endpoints = ["127.0.0.1:2379"]    # etcd members; their certificates have the role "control"
//   prefix = "/sigedge/"              # optional
//   lease_ttl_s = 10                  # optional
#pragma once

#include <string>
#include <vector>

#include "net/tls_context.h"
#include "service/config_reader.h"
#include "service/log.h"

namespace sigedge::service {

struct ControlConfig {
  std::vector<SocketAddress> endpoints;
  std::string prefix = "/sigedge/";  // Of every etcd key.
  Duration lease_ttl = 10s;
};

struct NodeConfig {
  net::NodeRole role = net::NodeRole::kProxy;
  std::string name;
  std::string zone = "default";
  SocketAddress admin_address;
  LogLevel log_level = LogLevel::kInfo;
  std::string key_ring_path;  // Empty for a store.
  net::TlsFiles tls;
  ControlConfig control;
};

net::TlsFiles read_tls_files(const ConfigValue& table);
ControlConfig read_control_config(const ConfigValue& table);
NodeConfig read_node_config(const ConfigValue& root, net::NodeRole role);

// Checks that the certificate, key, authority and key ring load, and that the certificate has
// `config.role`. Call it after read_config_file() has succeeded. Opens no socket.
Result<> check_node_credentials(const NodeConfig& config);

}  // namespace sigedge::service
