#include "store/disk/rebuild_check.h"

#include "store/replica/replica.h"

namespace sigedge::store {
namespace {

// A running store repeats a failed read for as long.
constexpr Duration kMinFailureDuration = 60s;

}  // namespace

bool RebuildCheck::may_rebuild(const PartitionMap& map) {
  if (!reports_.valid()) {
    std::vector<StoreNode> peers = map.nodes;
    std::erase_if(peers, [&](const StoreNode& store) { return store.name == own_name_; });
    reports_ = std::async(std::launch::async, fetch_store_reports, tls_context_, std::move(peers),
                          UnverifiedMaps::kOmit);
  }
  if (reports_.wait_for(0s) != std::future_status::ready) return false;
  if (!are_peers_intact(map, own_name_, reports_.get())) {
    peers_intact_since_.reset();
    return false;
  }
  const MonotonicTime now = net::read_monotonic_time();
  if (!peers_intact_since_) peers_intact_since_ = now;
  return now - first_failure_at_ >= kMinFailureDuration &&
         now - *peers_intact_since_ >= Replica::kMinPeerIntactTime;
}

bool are_peers_intact(const PartitionMap& map, std::string_view own_name,
                      const StoreReports& reports) {
  const std::optional<NodeIndex> own_node = map.find_node(own_name);
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    const auto& replicas = map.partitions[index].replicas;
    if (std::ranges::count(replicas, own_node) == 0) continue;
    bool has_source = false;
    for (const NodeIndex node : replicas) {
      if (node == own_node || map.nodes[node].state == StoreState::kLost) continue;
      const auto report = reports.find(map.nodes[node].name);
      if (report == reports.end() || !report->second.copyable[index] || !report->second.map ||
          *report->second.map != map) {
        return false;
      }
      has_source = true;
    }
    if (!has_source) return false;
  }
  return own_node.has_value();
}

}  // namespace sigedge::store
