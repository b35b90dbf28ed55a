// The JSON values that are stored in etcd.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <variant>

#include "control/etcd/etcd_messages.h"
#include "control/etcd/signed_values.h"
#include "net/certificate.h"
#include "protocol/records/membership.h"
#include "protocol/records/store_list.h"

namespace sigedge::control {

// A running store. The partition map, not this record, decides which partitions it holds.
struct StoreRegistration {
  std::string name;
  std::string zone;
  SocketAddress address;
  // The address under which the partition map lists the store, once it knows that.
  std::optional<SocketAddress> alias;

  friend bool operator==(const StoreRegistration&, const StoreRegistration&) = default;
};

using Member = std::variant<ProxyMember, GatewayMember, StoreRegistration, ListenerMember>;

struct NodeRecord {
  Member member;
  SocketAddress admin_address;
  std::string version;         // Of the software.
  std::uint64_t sequence = 0;  // Orders one node's records: the Unix time in microseconds.
  // Without `admin_public_key`, an empty value marks a clean exit instead.
  bool has_exited = false;
  // Of the write that stores the record; zero until the node knows its key. It is absent without
  // `admin_public_key`.
  std::optional<KeyVersion> key_version;
  // The node replaces the record within this time. Release 0.4.0 does not.
  std::optional<std::chrono::seconds> refresh_interval;

  [[nodiscard]] net::NodeRole get_role() const;
  [[nodiscard]] const std::string& get_name() const;
};

std::string encode_node_record(const NodeRecord& record);
Result<NodeRecord> decode_node_record(std::string_view text);
std::string sign_node_record(const net::TlsContext& tls_context, const NodeRecord& record);
// Accepts only a record of the node `name`, signed by that node.
Result<NodeRecord> verify_node_record(const ValueVerifier& verifier, net::NodeRole role,
                                      std::string_view name, std::string_view value);
// Returns whether the record in `entry` was signed for another write, as a replayed one is.
bool is_stale_node_record(const KeyValue& entry);

// See legacy_records.h.
struct RevocationRecord {
  std::uint64_t version = 0;  // Increases with each write for one identity.
  ClusterTime revoked_until;
  std::set<std::string> serials;  // Of revoked certificates.
  // Single changes with a higher version override it. If absent, it equals `version`.
  std::optional<std::uint64_t> base_version;
  std::uint32_t bucket_count = 0;  // Only in kRevocationVersionName.
};

std::string encode_revocation_record(const RevocationRecord& record);
Result<RevocationRecord> decode_revocation_record(std::string_view text);

std::string encode_store_list_record(const StoreList& record);
Result<StoreList> decode_store_list_record(std::string_view text);

// It ends every activation of a node with a lower count, so a later one needs no withdrawal.
std::string encode_deactivation(std::uint64_t activation_count);
Result<std::uint64_t> decode_deactivation(std::string_view text);

// `lease` is that of the process to drain, so that a signed request cannot be used again.
std::string encode_drain_request(std::int64_t lease);

}  // namespace sigedge::control
