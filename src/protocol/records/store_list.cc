#include "protocol/records/store_list.h"

#include <algorithm>

namespace sigedge {

Result<> StoreList::check_map(const PartitionMap& map) const {
  if (map.version > get_max_map_version()) {
    return make_error("map version is {}, expected at most {}", map.version, get_max_map_version());
  }
  if (map.version < version || stores.empty()) return {};
  for (const StoreNode& store : map.nodes) {
    if (std::ranges::count(stores, store) != 0) continue;
    return make_error("map {} changes {} without the administrator's signature", map.version,
                      store.name);
  }
  for (const StoreNode& store : stores) {
    if (store.state != StoreState::kActive || map.find_node(store.name)) continue;
    return make_error("map {} removes {} without the administrator's signature", map.version,
                      store.name);
  }
  return {};
}

}  // namespace sigedge
