#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control/admin_records.h"
#include "control/etcd_messages.h"
#include "protocol/partition_map.h"
#include "service/node_config.h"

namespace sigedge::control {

struct AdminFiles {
  // The private key of `admin_public_key`. It is read when a record must be signed.
  std::string signing_key_path;
  // If not empty, a durable copy of the administrator's records.
  std::string record_path;
};

// Blocking access to the control plane, for commands. Each call tries every etcd member once.
class ControlAdmin {
 public:
  // `stores` supply the administrator's records if etcd does not.
  ControlAdmin(const service::ControlConfig& config,
               std::shared_ptr<const net::TlsContext> tls_context, AdminFiles files = {},
               std::vector<StoreNode> stores = {});
  ControlAdmin(ControlAdmin&&) noexcept;
  ~ControlAdmin();

  // Whether etcd answered the latest request, even if it rejected it.
  [[nodiscard]] bool is_connected() const;

  // Returns the nodes that hold a lease, and whose registration other nodes would accept.
  Result<std::vector<NodeRecord>> read_nodes();
  // Whether the node has replaced its registration with the marker of a clean exit, which lasts
  // until its lease expires.
  Result<bool> has_exit_marker(net::NodeRole role, const std::string& name);
  // Returns nothing if no such node is registered. Each process of a node has its own leases.
  Result<std::optional<LeaseId>> find_node_lease(net::NodeRole role, std::string_view name);
  // Fails if no such node is registered. The request is valid only for the node's current lease.
  Result<> request_drain(net::NodeRole role, std::string_view name);
  // Records the intent to drain a registered node, until its process exits. Returns the other nodes
  // of `role` that were claimed earlier.
  Result<std::vector<std::string>> claim_drain(net::NodeRole role, std::string_view name);
  Result<> release_drain_claim(net::NodeRole role, std::string_view name);
  // Tells the host of a drained node, which may be down, not to run it; see encode_deactivation().
  Result<> write_deactivation(std::string_view name, std::uint64_t activation_count);
  // Returns the activation count of each, by name.
  Result<std::map<std::string, std::uint64_t>> read_deactivations();

  // Also true for a map whose signature is invalid, which the stores then replace.
  Result<bool> has_partition_map();
  // Fails if nodes would reject the map.
  Result<std::optional<PartitionMap>> read_partition_map();
  // As in ControlClient, or replaces a version up to `base_version`. With a signing key, it also
  // authorizes the stores of `map`.
  Result<> write_partition_map(const PartitionMap& map,
                               std::optional<std::uint64_t> base_version = {});
  // As of read_partition_map(). Null without `admin_public_key`.
  [[nodiscard]] std::shared_ptr<const StoreList> get_store_list() const;
  [[nodiscard]] std::shared_ptr<const net::TlsContext> get_tls_context() const;

  Result<Revocations> read_revocations();
  // The next three succeed without etcd if a store answers and there is a durable copy. The caller
  // must then push the records to the nodes.
  //
  // Also applies `change` to the other known spellings of its identities.
  Result<> update_revocation(const RevocationChange& change);
  // Pass ClusterTime::max() to revoke `identity`, and the cluster time to restore it.
  Result<> write_revocation(const std::string& identity, ClusterTime revoked_until);
  Result<> write_exclusion(std::string_view node_name);
  // Completes etcd and the durable copy from each other.
  Result<> synchronize_records();
  // Completes the durable copy from a store, without etcd.
  Result<> merge_store_records();
  // The same from one node's admin port. Releases up to 0.3.0 do not answer.
  Result<> merge_node_records(const std::string& name, const SocketAddress& admin_address);
  // Fails if a record that was read since update_revocation() has reversed its change.
  Result<> check_written_change() const;
  // Return all that this object has read or written, and the latter alone.
  [[nodiscard]] const AdminRecords& get_records() const;
  [[nodiscard]] const NamedValues& get_written_values() const;

  // Signs the revocations and the partition map of a cluster that has run without
  // `admin_public_key`. Fails if a registered node is too old to sign its registration.
  Result<> sign_existing_records();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::control
