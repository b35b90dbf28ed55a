#include "control/revocations/cell_peers.h"

namespace sigedge::control {

std::vector<RecordPeer> select_cell_peers(const CellMap& map, std::uint64_t round) {
  std::vector<RecordPeer> peers;
  const auto add_store = [&](const Cell& cell, std::uint64_t number) {
    if (cell.stores.empty()) return;
    const CellNode& store = cell.stores[number % cell.stores.size()];
    peers.push_back({store.name, net::NodeRole::kStore, store.addresses.front(),
                     /*is_in_other_cell=*/true});
  };
  const Cell& local = map.get_local_cell();
  const Cell* const partner = map.find_partner(local);
  if (partner != nullptr) add_store(*partner, round);
  std::vector<const Cell*> others;
  for (const Cell& cell : map.get_cells()) {
    if (&cell != &local && &cell != partner) others.push_back(&cell);
  }
  if (!others.empty()) add_store(*others[round % others.size()], round / others.size());
  return peers;
}

}  // namespace sigedge::control
