// The JSON values that are stored in etcd.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "net/certificate.h"
#include "protocol/membership.h"

namespace sigedge::control {

// A running store. The partition map, not this record, decides which partitions it holds.
struct StoreRegistration {
  std::string name;
  std::string zone;
  SocketAddress address;

  friend bool operator==(const StoreRegistration&, const StoreRegistration&) = default;
};

using Member = std::variant<ProxyMember, GatewayMember, StoreRegistration>;

struct NodeRecord {
  Member member;
  SocketAddress admin_address;
  std::string version;  // Of the software.

  [[nodiscard]] net::NodeRole get_role() const;
  [[nodiscard]] const std::string& get_name() const;
};

std::string encode_node_record(const NodeRecord& record);
Result<NodeRecord> decode_node_record(std::string_view text);

struct RevocationRecord {
  std::uint64_t version = 0;  // Increases with each write for one identity.
  ClusterTime revoked_until;
};

std::string encode_revocation_record(const RevocationRecord& record);
Result<RevocationRecord> decode_revocation_record(std::string_view text);

}  // namespace sigedge::control
