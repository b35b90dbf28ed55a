// The stores of other cells with which a store exchanges the administrator's records. No I/O.
#pragma once

#include "control/revocations/record_replica.h"

namespace sigedge::control {

inline constexpr Duration kCellPeerInterval = 5s;

// Returns a store of the partner and one of any other cell, whatever the number of cells. Over
// consecutive values of `round`, the second is every store of every other cell, so records reach a
// cell while any cell that has them is reachable.
std::vector<RecordPeer> select_cell_peers(const CellMap& map, std::uint64_t round);

}  // namespace sigedge::control
