#include "store/rebalance.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "net/clock.h"
#include "store/store_client.h"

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

// Returns the newest map that a write quorum of the stores of `map` has.
Result<PartitionMap> fetch_newest_map(const control::ControlAdmin& control,
                                      const PartitionMap& map) {
  net::EventLoop loop;
  StoreClient client(loop, control.get_tls_context());
  client.set_map(std::make_shared<const PartitionMap>(map), control.get_store_list());
  if (loop.run_until([&] { return client.has_write_quorum(); }, kMapUpdateTimeout))
    return client.get_map();
  return make_error("cannot verify partition map {}: its stores have no write quorum", map.version);
}

using MapEdit = std::function<Result<PartitionMap>(const PartitionMap&)>;

// The result has a version above `StoreList::get_max_map_version()` if `supersedes_all`.
Result<> try_update_map(control::ControlAdmin& control, const MapEdit& edit, bool supersedes_all) {
  Result<PartitionMap> map = read_existing_map(control);
  if (!map) return map.error();
  std::uint64_t min_version = 0;
  if (const std::shared_ptr<const StoreList> list = control.get_store_list()) {
    min_version = supersedes_all ? list->get_max_map_version() : list->version;
  }
  // A restored etcd can be behind the stores, whose finished moves a skipped version would undo.
  if (map->version < min_version) map = fetch_newest_map(control, *map);
  if (!map) return map.error();
  const std::uint64_t base_version =
      std::exchange(map->version, std::max(map->version, min_version));
  const Result<PartitionMap> next_map = edit(*map);
  if (!next_map) return next_map.error();
  if (next_map->version == map->version) return {};
  return control.write_partition_map(*next_map, base_version);
}

// `edit` returns the next version of the map, or the same one if the change is already in it. An
// attempt fails if a store finishes a move meanwhile, or has yet to replace an invalid map.
Result<> update_map(control::ControlAdmin& control, const MapEdit& edit,
                    bool supersedes_all = false) {
  const MonotonicTime deadline = net::read_monotonic_time() + kMapUpdateTimeout;
  bool has_edit_failed = false;
  const MapEdit observed_edit = [&](const PartitionMap& map) {
    Result<PartitionMap> next_map = edit(map);
    has_edit_failed = !next_map;
    return next_map;
  };
  while (true) {
    Result<> result = try_update_map(control, observed_edit, supersedes_all);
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
  return update_map(control, [&](const PartitionMap& map) -> Result<PartitionMap> {
    if (std::find(map.nodes.begin(), map.nodes.end(), store) != map.nodes.end()) return map;
    const std::optional<NodeIndex> node = map.find_node(store.name);
    if (node && map.nodes[*node].address != store.address) {
      return set_store_address(map, *node, store.address);
    }
    return add_store_node(map, store);
  });
}

Result<> remove_store(control::ControlAdmin& control, std::string_view name, StoreState state) {
  return update_map(control,
                    [&](const PartitionMap& map) { return remove_store_node(map, name, state); });
}

Result<> supersede_store_maps(control::ControlAdmin& control) {
  return update_map(
      control, [](const PartitionMap& map) { return finish_partition_moves(map, {}); },
      /*supersedes_all=*/true);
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
