#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control/etcd/etcd_messages.h"
#include "control/revocations/record_replica.h"
#include "protocol/records/partition_map.h"
#include "service/node_config.h"

namespace sigedge::control {

struct AdminFiles {
  // The private key of `admin_public_key`. It is read when a record must be signed.
  std::string signing_key_path;
  // If not empty, a durable copy of the administrator's records.
  std::string record_path;
};

struct RevocationChange {
  std::string identity;
  std::string serial;                              // If not empty, it selects one certificate.
  ClusterTime revoked_until = ClusterTime::max();  // As in RevocationEntry.
  ClusterTime expires_at = ClusterTime::max();     // Of that certificate.
};

// Blocking access to the control plane, for commands. Each call tries every etcd member once.
class ControlAdmin {
 public:
  // It exchanges the administrator's records with the admin ports of `nodes`.
  ControlAdmin(const service::ControlConfig& config, std::shared_ptr<net::TlsContext> tls_context,
               AdminFiles files = {}, std::vector<RecordPeer> nodes = {}, CellId cell_id = {});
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

  // Merges the records of the durable copy, etcd and the nodes. Fails unless etcd or a store
  // answers or, without `needs_store`, any node.
  Result<> read_records(bool needs_store = true);
  // Fails if read_records() has found only copies that lack the latest revocation.
  Result<> check_revocations_complete() const;
  // These two sign a change of what read_records() has returned, save it, and start to send it. The
  // caller must then wait for confirmation. Entries that expired by `now` can be removed.
  Result<> write_revocations(std::vector<RevocationChange> changes, ClusterTime now = {});
  Result<> write_exclusion(std::string_view node_name);
  // Completes the records and the durable copy from each other, which has `changes` if another
  // ControlAdmin has written them. check_written_changes() then checks those.
  Result<> adopt_changes(std::vector<RevocationChange> changes);
  // Completes etcd's named records and the durable copy from each other.
  Result<> synchronize_records();
  // Exchanges records with `nodes`, and saves them. It waits briefly for those that are silent.
  Result<> exchange_records(std::vector<RecordPeer> nodes);
  // Exchanges records, and waits for a store. With `is_current`, the nodes take them as current.
  Result<> publish_records(bool is_current);
  // Sends named records to a node that runs release 0.4.0. Thread-safe while no other call runs.
  Result<> push_legacy_records(const std::string& node_name) const;
  // Deletes the revocations of earlier releases from etcd, if batches have replaced them.
  Result<> delete_legacy_records();
  // Fails if a record that was read since write_revocations() has reversed one of its changes.
  Result<> check_written_changes() const;
  [[nodiscard]] const AdminRecords& get_records() const;

  // Signs the revocations and the partition map of a cluster that has run without
  // `admin_public_key`.
  Result<> sign_existing_records();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::control
