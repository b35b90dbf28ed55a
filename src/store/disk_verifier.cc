#include "store/disk_verifier.h"

#include <algorithm>

#include "store/disk/disk_identity.h"
#include "store/protocol/messages.h"

namespace sigedge::store {

DiskVerifier::DiskVerifier(net::EventLoop& loop, const StoreConfig& config,
                           std::shared_ptr<const net::TlsContext> tls_context,
                           std::shared_ptr<const PartitionMap> disk_map)
    : loop_(loop),
      config_(config),
      tls_context_(std::move(tls_context)),
      disk_map_(std::move(disk_map)) {}

Result<bool> DiskVerifier::verify_map(
    const std::optional<std::shared_ptr<const PartitionMap>>& control_map) {
  const std::shared_ptr<const PartitionMap> etcd_map = control_map.value_or(nullptr);
  if (!has_store(*disk_map_, config_.node.name, config_.listen_address)) {
    if (!etcd_map) return false;
    if (!have_common_store(*disk_map_, *etcd_map)) {
      return make_error(
          "data_directory belongs to another cluster: the partition map in {} has none of the "
          "stores of the map in etcd",
          config_.disk.data_directory);
    }
  }
  // Such a map cannot replace the cluster's.
  if (disk_map_->version <= (etcd_map ? etcd_map->version : 1)) return true;

  if (peer_maps_.valid()) {
    if (peer_maps_.wait_for(0s) != std::future_status::ready) return false;
    return check_peer_maps(peer_maps_.get(), etcd_map.get(),
                           /*is_etcd_empty=*/control_map && !etcd_map);
  }
  std::vector<StoreNode> peers = disk_map_->nodes;
  if (etcd_map) std::ranges::copy(etcd_map->nodes, std::back_inserter(peers));
  std::erase_if(peers, [&](const StoreNode& store) { return store.name == config_.node.name; });
  peer_maps_ = std::async(std::launch::async, fetch_store_reports, tls_context_, std::move(peers),
                          UnverifiedMaps::kInclude);
  return false;
}

void DiskVerifier::add_connection(net::FileDescriptor socket) {
  const auto channel = channels_.emplace(channels_.end());
  const auto on_message = [this, channel](ByteView message) {
    const std::optional<Request> request = decode_request(message);
    if (!request || !std::holds_alternative<StatusRequest>(request->body)) return;
    (*channel)->send_message(
        encode_reply({disk_map_->version, request->sent_at, StatusReply{.map = disk_map_}}));
  };
  const auto on_close = [this, channel](const Error&) { channels_.erase(channel); };
  channel->emplace(loop_, std::move(socket),
                   net::ChannelOptions{.tls_context = tls_context_,
                                       .peer_roles = {net::NodeRole::kStore},
                                       .alpn = kUnverifiedMapAlpn},
                   net::ChannelCallbacks{.on_message = on_message, .on_close = on_close});
}

Result<bool> DiskVerifier::check_peer_maps(const StoreReports& reports,
                                           const PartitionMap* etcd_map, bool is_etcd_empty) const {
  const StoreMaps peer_maps = get_store_maps(reports);
  if (has_unknown_move(*disk_map_, peer_maps)) {
    return make_error(
        "data_directory belongs to another cluster: partition map {} in {} has a move that the "
        "other replicas never saw",
        disk_map_->version, config_.disk.data_directory);
  }
  const auto has_answered = [&](const StoreNode& store) {
    return store.name == config_.node.name || store.state == StoreState::kLost ||
           reports.contains(store.name);
  };
  const bool has_every_answer =
      std::ranges::all_of(disk_map_->nodes, has_answered) &&
      (etcd_map == nullptr || std::ranges::all_of(etcd_map->nodes, has_answered));
  // etcd's map matters only as that of a store which has not answered.
  std::vector<const PartitionMap*> conflicting_maps{has_every_answer ? nullptr : etcd_map};
  for (const auto& [name, map] : peer_maps) conflicting_maps.push_back(map.get());
  std::erase_if(conflicting_maps, [&](const PartitionMap* map) {
    return map == nullptr || is_map_corroborated(*disk_map_, *map);
  });
  // An unverified peer can have a disk of the same other cluster. A store that the conflicting maps
  // lack shows that this cluster has changed since.
  const auto corroborates_map = [&](const auto& entry) {
    const auto lists_peer = [&](const PartitionMap* map) {
      return map->find_node(entry.first).has_value();
    };
    return entry.second.map && is_map_corroborated(*disk_map_, *entry.second.map) &&
           (entry.second.is_verified || std::ranges::none_of(conflicting_maps, lists_peer));
  };
  const auto has_map = [](const auto& entry) { return entry.second != nullptr; };
  return std::ranges::any_of(reports, corroborates_map) ||
         (is_etcd_empty && has_every_answer && std::ranges::none_of(peer_maps, has_map));
}

}  // namespace sigedge::store
