#include "store/client/map_query.h"

#include <algorithm>
#include <list>
#include <set>

#include "store/protocol/store_channels.h"

namespace sigedge::store {
namespace {

constexpr Duration kMapQueryTimeout = 3s;

}  // namespace

StoreReports fetch_store_reports(const std::shared_ptr<const net::TlsContext>& tls_context,
                                 const std::vector<StoreNode>& stores,
                                 UnverifiedMaps unverified_maps) {
  StoreReports reports;
  std::set<std::pair<std::string, SocketAddress>> pending;
  net::EventLoop loop;
  std::list<std::optional<net::MessageChannel>> channels;
  for (const StoreNode& store : stores) {
    if (store.state == StoreState::kLost || !pending.emplace(store.name, store.address).second) {
      continue;
    }
    std::optional<net::MessageChannel>& channel = channels.emplace_back();
    const auto on_open = [&channel](const net::CertificateInfo&) {
      channel->send_message(encode_request({.map_version = 0, .body = StatusRequest{}}));
    };
    const auto on_message = [&](ByteView message) {
      const std::optional<Reply> reply = decode_reply(message);
      if (const auto* status = reply ? std::get_if<StatusReply>(&reply->body) : nullptr) {
        reports[store.name] = {status->map, status->status.copyable,
                               channel->get_alpn() != kUnverifiedMapAlpn};
      }
      std::erase_if(pending, [&](const auto& entry) { return entry.first == store.name; });
    };
    const auto on_close = [&](const Error&) { pending.erase({store.name, store.address}); };
    net::ChannelOptions options = make_store_channel_options(tls_context, store);
    if (unverified_maps == UnverifiedMaps::kInclude)
      options.fallback_alpns.emplace_back(kUnverifiedMapAlpn);
    channel.emplace(
        loop, store.address, options,
        net::ChannelCallbacks{.on_open = on_open, .on_message = on_message, .on_close = on_close});
  }
  loop.run_until([&] { return pending.empty(); }, kMapQueryTimeout);
  return reports;
}

StoreMaps get_store_maps(const StoreReports& reports) {
  StoreMaps maps;
  for (const auto& [name, report] : reports) maps[name] = report.map;
  return maps;
}

StoreMaps fetch_store_maps(const std::shared_ptr<const net::TlsContext>& tls_context,
                           const std::vector<StoreNode>& stores) {
  return get_store_maps(fetch_store_reports(tls_context, stores, UnverifiedMaps::kOmit));
}

SelectedMap select_current_map(const PartitionMap& etcd_map, const StoreMaps& store_maps,
                               const StoreList* store_list) {
  std::optional<StoreList> limits;
  if (store_list != nullptr) {
    limits = store_list->stores.empty() ? StoreList{.stores = etcd_map.nodes} : *store_list;
  }
  const auto is_approved = [&](const PartitionMap& map) {
    return !limits || limits->check_map(map);
  };
  std::vector<const PartitionMap*> held_maps;
  for (const auto& [name, map] : store_maps) {
    if (map && (!limits || map->version <= limits->get_max_map_version())) {
      held_maps.push_back(map.get());
    }
  }

  // One store's key can forge that store's map, but not the map of a majority.
  std::vector<const PartitionMap*> candidates{&etcd_map};
  for (const PartitionMap* map : held_maps) {
    const std::size_t holder_count =
        std::ranges::count_if(held_maps, [&](const PartitionMap* held) { return *held == *map; });
    if (is_approved(*map) || (holder_count >= kQuorumSize && 2 * holder_count > held_maps.size())) {
      candidates.push_back(map);
    }
  }

  SelectedMap selected;
  for (const PartitionMap* map : candidates) {
    const auto is_compatible = [&](const PartitionMap* other) {
      return !have_map_conflict(*map, *other);
    };
    const bool has_successor = std::ranges::any_of(candidates, [&](const PartitionMap* other) {
      return other->version > map->version && is_compatible(other);
    });
    const std::size_t supporter_count = std::ranges::count_if(held_maps, is_compatible);
    if (has_successor || std::pair(supporter_count, map->version) <=
                             std::pair(selected.supporter_count, selected.map.version)) {
      continue;
    }
    selected = {.map = *map,
                .supporter_count = supporter_count,
                .has_conflict = supporter_count < held_maps.size() || !is_compatible(&etcd_map) ||
                                !is_approved(*map) || (limits && map->version < limits->version)};
  }
  return selected;
}

}  // namespace sigedge::store
