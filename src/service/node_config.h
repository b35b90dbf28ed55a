// The configuration keys that proxies, stores and gateways share:
//
//   name = "proxy:0"
//   zone = "zone-0"                   # default "default"
//   admin_address = "127.0.0.1:7401"
//   log_level = "info"                # optional
//   key_ring = "keys.toml"            # proxies and gateways only
//   admin_public_key = "<64 digits>"  # optional
//   state_directory = "state/proxy-0" # optional
//   cpu_share = 0.5                   # optional
//
//   [tls]
//   certificate = "proxy-0.pem"
//   key = "proxy-0.key"
//   authority = "node-ca.pem"
//
//   [cell]                            # optional
//   name = "west-a"
//   map_file = "cells.toml"
//
//   [control]
//   endpoints = ["127.0.0.1:2379"]    # etcd members; their certificates have the role "control"
//   prefix = "/sigedge/"              # optional
//   lease_ttl_s = 10                  # optional
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "crypto/signature.h"
#include "net/tls_context.h"
#include "service/config_reader.h"
#include "service/log.h"

namespace sigedge::service {

using AddressesByName = std::map<std::string, std::vector<SocketAddress>>;

// Blocks on DNS. A name that does not resolve keeps its addresses. Returns those of all names, or
// the last error if there are none.
Result<std::vector<SocketAddress>> resolve_endpoints(AddressesByName& endpoints_by_name);

struct ControlConfig {
  std::vector<SocketAddress> endpoints;
  std::string prefix = "/sigedge/";  // Of every etcd key.
  Duration lease_ttl = 10s;
  // With it, a record in etcd counts only if the administrator or its own node has signed it.
  std::optional<PublicKey> admin_public_key;
  // Each HOST:PORT that `endpoints` was resolved from, with its addresses, which may be none.
  AddressesByName endpoints_by_name;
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
  std::string cell_name;  // Both are empty in a deployment of one cell.
  std::string cell_map_path;
  std::string state_directory;  // For files that ease a restart. If empty, the node keeps none.
  double cpu_share = 1;         // The node's fraction of the CPUs that its process may use.
};

Result<PublicKey> parse_public_key(std::string_view text);
net::TlsFiles read_tls_files(const ConfigValue& table);
ControlConfig read_control_config(const ConfigValue& table);
NodeConfig read_node_config(const ConfigValue& root, net::NodeRole role);

// Checks that the certificate, key, authority and key ring load, and that the certificate has
// `config.role` and `config.name`. Call it after read_config_file() has succeeded. Opens no socket.
Result<> check_node_credentials(const NodeConfig& config);

}  // namespace sigedge::service
