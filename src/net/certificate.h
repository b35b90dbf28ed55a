// What a certificate says about its holder.
//
// A node certificate has the URI subject alternative name (SAN) sigedge://ROLE/NAME; a proxy's also
// has the service name as a DNS SAN. Any other certificate is a phone's. A phone's identity is its
// first sip:, sips: or tel: URI SAN, or else its common name.
//
// A NAME that ends in "*" is a pattern: the certificate is shared by the nodes whose names start
// with the rest. A second URI SAN, sigedge-cell://cell-ID, names a node's cell.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/socket_address.h"
#include "base/time.h"

struct x509_st;

namespace sigedge::net {

enum class NodeRole : std::uint8_t { kProxy, kStore, kGateway, kControl, kAdmin, kListener };

using sigedge::to_string;
// Returns "proxy", "store", "gateway", "control", "admin" or "listener".
std::string_view to_string(NodeRole role);
std::optional<NodeRole> parse_node_role(std::string_view text);
// Returns "sigedge://ROLE/NAME".
std::string make_node_uri(NodeRole role, std::string_view name);
// Returns "sigedge-cell://cell-ID". The ID is in the host, so that a name constraint can select it.
std::string make_cell_uri(std::uint8_t cell_id);

inline bool is_name_pattern(std::string_view name) { return name.ends_with('*'); }
// `pattern` may also be a plain name.
bool matches_node_name(std::string_view pattern, std::string_view name);
bool matches_any_node_name(const std::set<std::string>& patterns, std::string_view name);

struct CertificateInfo {
  std::optional<NodeRole> role;  // Empty for a phone.
  std::string identity;          // A node's name or a phone's identity. No control characters.
  std::vector<std::string> dns_names;
  std::uint8_t cell_id = 0;   // Of a node. An administrator belongs to every cell.
  bool has_cell_uri = false;  // Without one, a node is in cell 0.
  ClusterTime not_after;      // Unix time.
  std::string serial;         // Upper-case hexadecimal without leading zeros.
  // For a verified peer: the CertificateId of it and of each intermediate.
  std::vector<std::uint64_t> chain_ids;
};

// Returns a serial number in the form of CertificateInfo. `text` is hexadecimal, and may have
// colons or the prefix "serial=", as the openssl command prints it.
Result<std::string> parse_serial_number(std::string_view text);

// Repairs what concatenated files contain: a byte order mark or no line break between two blocks.
std::string normalize_pem(std::string_view pem);

Result<CertificateInfo> read_certificate_info(const x509_st& certificate);
ClusterTime read_expiry_time(const x509_st& certificate);

}  // namespace sigedge::net
