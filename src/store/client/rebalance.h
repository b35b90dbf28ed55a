// Blocking changes of the store membership, for commands. They only edit the partition map: the
// stores carry out the moves, also if the caller exits, and resume them after a restart.
#pragma once

#include <functional>

#include "control/control_admin.h"
#include "protocol/records/partition_map.h"

namespace sigedge::store {

// Succeeds without a change if the map already has exactly `store`. Cancels its unfinished drain.
Result<> add_store(control::ControlAdmin& control, const StoreNode& store);

// `state` is kDraining, or kLost for a store whose disk will never return. A store that is down can
// be drained too, unless one of its peers has restarted since. Keep a draining store running until
// wait_for_rebalance() returns. Succeeds without a change if the map lacks the store.
Result<> remove_store(control::ControlAdmin& control, std::string_view name, StoreState state);

// Waits until etcd has the stores' map. If maps conflict, it supersedes all of them with the one
// that a majority of the stores has, as each of the other changes does.
Result<> reconcile_store_maps(control::ControlAdmin& control,
                              const std::vector<StoreNode>& planned_stores);

// Writes the map again, with a higher version than any that nodes have accepted from a store, and
// starts the moves that balance it.
Result<> supersede_store_maps(control::ControlAdmin& control);

// Waits until no move is left, and reports the remaining move count whenever it changes. Fails if
// it does not change for `stall_timeout`, or once `is_cancelled` returns true.
Result<> wait_for_rebalance(
    control::ControlAdmin& control, Duration stall_timeout,
    const std::function<void(std::size_t move_count)>& report_progress,
    const std::function<bool()>& is_cancelled = [] { return false; });

}  // namespace sigedge::store
