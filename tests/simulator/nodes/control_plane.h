#pragma once

#include "protocol/records/membership.h"
#include "protocol/records/partition_map.h"
#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

// The contents of each cell's etcd. Each node learns of a change after its own delay, so their
// views differ.
class ControlPlane {
 public:
  explicit ControlPlane(World& world) : world_(world) {}

  // A registration lasts until it is removed, or until its lease expires after the process exits.
  void register_proxy(Host& proxy, const ProxyMember& member);
  void register_gateway(Host& gateway);
  void remove_registration(Host& host);
  // Ignores `map` unless it is the next version.
  void write_partition_map(const PartitionMap& map, CellId cell_id = {});
  std::uint32_t allocate_generation() { return ++last_generation_; }
  // `host` sees no change for `duration`.
  void stall_watch(const Host& host, Duration duration);
  // As stall_watch(). The lease of `host` may also expire, and it registers again afterwards.
  void disconnect_host(Host& host, Duration duration);

  [[nodiscard]] std::vector<ProxyMember> list_proxies(CellId cell_id) const;
  [[nodiscard]] std::vector<GatewayMember> list_gateways(CellId cell_id) const;
  [[nodiscard]] const std::shared_ptr<const PartitionMap>& get_partition_map(
      CellId cell_id = {}) const {
    return partition_maps_.at(static_cast<std::size_t>(cell_id));
  }

 private:
  void grant_lease(Host& host);
  void notify_watchers();

  World& world_;
  std::map<std::size_t, ProxyMember> proxies_;  // By host index, as is the next.
  std::set<std::size_t> gateways_;
  std::array<std::shared_ptr<const PartitionMap>, 2> partition_maps_;  // By cell.
  std::uint32_t last_generation_ = 0;
  std::map<const Host*, std::uint64_t> lease_numbers_;
  std::map<const Host*, Duration> watch_stalled_until_;
  std::multiset<const Host*> disconnected_hosts_;  // Whose leases have expired.
};

}  // namespace sigedge::simulator
