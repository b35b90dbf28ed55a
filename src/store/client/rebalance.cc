#include "store/client/rebalance.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "net/clock.h"
#include "store/client/map_query.h"

namespace sigedge::store {
namespace {

constexpr Duration kMapPollInterval = 100ms;
constexpr Duration kMapUpdateTimeout = 10s;

Result<PartitionMap> read_existing_map(control::ControlAdmin& control) {
  const Result<std::optional<PartitionMap>> map = control.read_partition_map();
  if (!map) return map.error();
  if (!*map) return make_error("etcd has no partition map, expected a cluster that has started");
  return **map;
}

// Returns the next version of the map, or the same one if the change is already in it.
using MapEdit = std::function<Result<PartitionMap>(const PartitionMap&)>;

struct UpdateOptions {
  // The result has a version above `StoreList::get_max_map_version()`.
  bool supersedes_all = false;
  std::size_t min_supporter_count = 1;  // Stores pass on their maps, so one knows the newest.
  std::vector<StoreNode> extra_stores;  // Are asked besides those that etcd and the list name.
};

std::size_t compute_majority_size(const std::vector<StoreNode>& stores) {
  return (stores.size() - std::ranges::count(stores, StoreState::kLost, &StoreNode::state)) / 2 + 1;
}

// A restored etcd can be behind the stores. An edit of its map would reuse one of their versions,
// or undo their moves.
Result<> try_update_map(control::ControlAdmin& control, const MapEdit& edit,
                        const UpdateOptions& options) {
  Result<PartitionMap> etcd_map = read_existing_map(control);
  if (!etcd_map) return etcd_map.error();
  std::vector<StoreNode> stores = options.extra_stores;
  std::ranges::copy(etcd_map->nodes, std::back_inserter(stores));
  if (const auto list = control.get_store_list())
    std::ranges::copy(list->stores, std::back_inserter(stores));
  const StoreMaps store_maps = fetch_store_maps(control.get_tls_context(), stores);
  // Moves can finish while a silent store is awaited.
  etcd_map = read_existing_map(control);
  if (!etcd_map) return etcd_map.error();
  const std::shared_ptr<const StoreList> list = control.get_store_list();
  SelectedMap current = select_current_map(*etcd_map, store_maps, list.get());
  const std::uint64_t version = current.map.version;
  if (!current.has_conflict && version != etcd_map->version) {
    return make_error("a store has partition map {}, and has not written it back to etcd", version);
  }

  if (options.supersedes_all || current.has_conflict) {
    current.map.version = std::max(etcd_map->version, list ? list->get_max_map_version() : 0);
    for (const auto& [name, map] : store_maps) {
      if (map && !list) current.map.version = std::max(current.map.version, map->version);
    }
  }
  Result<PartitionMap> next_map = edit(current.map);
  if (!next_map) return next_map.error();
  std::size_t min_supporter_count = options.min_supporter_count;
  if (current.has_conflict) {
    *next_map = renumber_partition_map(*next_map, current.map.version + 1);
    min_supporter_count = std::max(compute_majority_size(current.map.nodes),
                                   list ? compute_majority_size(list->stores) : 0);
  }
  if (current.supporter_count < min_supporter_count) {
    return make_error("cannot verify partition map {}: {} stores confirm it, expected at least {}",
                      version, current.supporter_count, min_supporter_count);
  }
  if (next_map->version == current.map.version) return {};
  return control.write_partition_map(*next_map, etcd_map->version);
}

// An attempt fails if a store finishes a move meanwhile, or has yet to replace etcd's map.
Result<> update_map(control::ControlAdmin& control, const MapEdit& edit,
                    const UpdateOptions& options = {}) {
  const MonotonicTime deadline = net::read_monotonic_time() + kMapUpdateTimeout;
  bool has_edit_failed = false;
  const MapEdit observed_edit = [&](const PartitionMap& map) {
    Result<PartitionMap> next_map = edit(map);
    has_edit_failed = !next_map;
    return next_map;
  };
  while (true) {
    Result<> result = try_update_map(control, observed_edit, options);
    if (result || has_edit_failed || net::read_monotonic_time() >= deadline) return result;
    std::this_thread::sleep_for(kMapPollInterval);
  }
}

Error describe_stall(const PartitionMap& map, Duration stall_timeout) {
  std::set<std::string> store_names;
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (!map.partitions[index].move) continue;
    for (const NodeIndex node : map.get_holders(index)) store_names.insert(map.nodes[node].name);
  }
  return make_error(
      "no partition move finished in {} s; the moves continue in the background, and need these "
      "stores to be running or declared lost: {}",
      stall_timeout / 1s, fmt::join(store_names, ", "));
}

}  // namespace

Result<> add_store(control::ControlAdmin& control, const StoreNode& store) {
  const MapEdit edit = [&](const PartitionMap& map) -> Result<PartitionMap> {
    if (std::find(map.nodes.begin(), map.nodes.end(), store) != map.nodes.end()) return map;
    const std::optional<NodeIndex> node = map.find_node(store.name);
    if (node && map.nodes[*node].address != store.address) {
      const bool has_moved = control.get_tls_context()->resolve_peer_address(
                                 store.name, map.nodes[*node].address) == store.address;
      if (!has_moved && !fetch_store_maps(control.get_tls_context(), {map.nodes[*node]}).empty()) {
        return make_error(
            "cannot move {0} to {1}: another {0} is running at {2}; stop one of them, or use the "
            "cluster's current plan",
            store.name, to_string(store.address), to_string(map.nodes[*node].address));
      }
      Result<PartitionMap> next_map = set_store_address(map, *node, store.address);
      // The map can list another store there. Nodes reach both through their aliases.
      if (!next_map && has_moved) next_map = map;
      if (!next_map || map.nodes[*node].state == StoreState::kActive) return next_map;
      return cancel_store_drain(*std::move(next_map), *node);
    }
    if (node && map.nodes[*node].state != StoreState::kActive)
      return cancel_store_drain(map, *node);
    return add_store_node(map, store);
  };
  return update_map(control, edit, {.extra_stores = {store}});
}

Result<> remove_store(control::ControlAdmin& control, std::string_view name, StoreState state) {
  return update_map(control, [&](const PartitionMap& map) -> Result<PartitionMap> {
    if (!map.find_node(name)) return map;
    return remove_store_node(map, name, state);
  });
}

Result<> reconcile_store_maps(control::ControlAdmin& control,
                              const std::vector<StoreNode>& planned_stores) {
  return update_map(control, [](const PartitionMap& map) { return map; },
                    {.min_supporter_count = 0, .extra_stores = planned_stores});
}

Result<> supersede_store_maps(control::ControlAdmin& control) {
  return update_map(control,
                    [](const PartitionMap& map) { return finish_partition_moves(map, {}); },
                    {.supersedes_all = true, .min_supporter_count = kQuorumSize});
}

Result<> wait_for_rebalance(control::ControlAdmin& control, Duration stall_timeout,
                            const std::function<void(std::size_t move_count)>& report_progress,
                            const std::function<bool()>& is_cancelled) {
  std::optional<std::size_t> reported_count;
  MonotonicTime changed_at = net::read_monotonic_time();
  while (true) {
    const Result<PartitionMap> map = read_existing_map(control);
    const MonotonicTime now = net::read_monotonic_time();
    const auto move_count = map ? count_remaining_moves(*map) : reported_count;
    if (move_count != reported_count) {
      reported_count = move_count;
      changed_at = now;
      report_progress(*move_count);
    }
    if (move_count == 0) return {};
    if (is_cancelled()) return make_error("the wait for partition moves was cancelled");
    if (now - changed_at >= stall_timeout) {
      return map ? describe_stall(*map, stall_timeout) : map.error();
    }
    std::this_thread::sleep_for(kMapPollInterval);
  }
}

}  // namespace sigedge::store
