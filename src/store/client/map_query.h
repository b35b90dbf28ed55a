// Reads the stores' own partition maps, for commands. After etcd was emptied or restored, only the
// stores know the map that placed their records.
#pragma once

#include <map>

#include "net/tls_context.h"
#include "protocol/records/store_list.h"

namespace sigedge::store {

// By store name. A store that has no map has a null entry, and one that did not answer has none.
using StoreMaps = std::map<std::string, std::shared_ptr<const PartitionMap>>;

// The only protocol of a store that has yet to verify its disk. It answers status requests.
inline constexpr const char* kUnverifiedMapAlpn = "sigedge-unverified-map/1";

enum class UnverifiedMaps : std::uint8_t { kOmit, kInclude };

struct StoreReport {
  std::shared_ptr<const PartitionMap> map;
  PartitionSet copyable;    // As in ReplicaStatus.
  bool is_verified = true;  // False for an answer under kUnverifiedMapAlpn.
};
using StoreReports = std::map<std::string, StoreReport>;  // Of the stores that answered, by name.

// Asks each of `stores` that is not lost, and blocks for at most 3 s. A name may occur with several
// addresses.
StoreReports fetch_store_reports(const std::shared_ptr<const net::TlsContext>& tls_context,
                                 const std::vector<StoreNode>& stores,
                                 UnverifiedMaps unverified_maps);
StoreMaps get_store_maps(const StoreReports& reports);
// As fetch_store_reports(), for the verified maps alone.
StoreMaps fetch_store_maps(const std::shared_ptr<const net::TlsContext>& tls_context,
                           const std::vector<StoreNode>& stores);

struct SelectedMap {
  PartitionMap map;
  std::size_t supporter_count = 0;  // Stores that have `map`, or an earlier version of it.
  // Some node has, or may have, a map that `map` is not derived from.
  bool has_conflict = false;
};

// Returns the newest of the maps. If they conflict, it is the newest that most stores support.
// `store_list` is null without `admin_public_key`.
SelectedMap select_current_map(const PartitionMap& etcd_map, const StoreMaps& store_maps,
                               const StoreList* store_list);

}  // namespace sigedge::store
