#pragma once

#include "crypto/key_ring.h"
#include "protocol/routing/cell_map.h"
#include "service/node_key_rings.h"

namespace sigedge::service {

struct NodeCredentials {
  std::shared_ptr<net::TlsContext> tls_context;
  std::shared_ptr<const KeyRing> key_ring;  // Null for a store.
  std::shared_ptr<const CellMap> cell_map;
  NodeKeyRings key_rings;  // The sources of `key_ring`.
};

// Rejects a certificate that has expired or does not have `config.role` and `config.name`, or whose
// key other users can read.
Result<> check_node_certificate(const NodeConfig& config, const net::CertificateInfo& certificate);

// As check_node_certificate(). It also rejects a new certificate that peers would not accept.
Result<> check_replacement_certificate(const NodeConfig& config, const net::TlsContext& current,
                                       const net::TlsContext& candidate);

// Returns a map of one cell if `config` names no file.
Result<std::shared_ptr<const CellMap>> load_cell_map(const NodeConfig& config);

Result<NodeCredentials> load_node_credentials(const NodeConfig& config);

}  // namespace sigedge::service
