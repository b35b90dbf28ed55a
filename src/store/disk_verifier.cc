#include "store/disk_verifier.h"

#include <algorithm>

#include "store/disk_identity.h"
#include "store/messages.h"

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
    return check_peer_maps(get_store_maps(peer_maps_.get()),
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

Result<bool> DiskVerifier::check_peer_maps(const StoreMaps& peer_maps, bool is_etcd_empty) const {
  if (has_unknown_move(*disk_map_, peer_maps)) {
    return make_error(
        "data_directory belongs to another cluster: partition map {} in {} has a move that the "
        "other replicas never saw",
        disk_map_->version, config_.disk.data_directory);
  }
  const auto corroborates_map = [&](const auto& entry) {
    return entry.second && is_map_corroborated(*disk_map_, *entry.second);
  };
  const auto lacks_other_map = [&](const StoreNode& store) {
    const auto entry = peer_maps.find(store.name);
    return store.name == config_.node.name || store.state == StoreState::kLost ||
           (entry != peer_maps.end() && !entry->second);
  };
  return std::ranges::any_of(peer_maps, corroborates_map) ||
         (is_etcd_empty && std::ranges::all_of(disk_map_->nodes, lacks_other_map));
}

}  // namespace sigedge::store
