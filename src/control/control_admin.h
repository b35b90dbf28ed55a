#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "control/records.h"
#include "protocol/partition_map.h"
#include "service/node_config.h"

namespace sigedge::control {

// Blocking access to the control plane, for commands. Each call tries every etcd member once.
class ControlAdmin {
 public:
  ControlAdmin(const service::ControlConfig& config,
               std::shared_ptr<const net::TlsContext> tls_context);
  ControlAdmin(ControlAdmin&&) noexcept;
  ~ControlAdmin();

  // Returns the nodes that hold a lease.
  Result<std::vector<NodeRecord>> read_nodes();
  // Fails if no such node is registered.
  Result<> request_drain(net::NodeRole role, std::string_view name);

  Result<std::optional<PartitionMap>> read_partition_map();
  // As in ControlClient.
  Result<> write_partition_map(const PartitionMap& map);

  Result<Revocations> read_revocations();
  // Pass ClusterTime::max() to revoke `identity`, and the current time to restore it.
  Result<> write_revocation(std::string_view identity, ClusterTime revoked_until);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::control
