#pragma once

#include "cluster/admin_connection.h"

namespace sigedge::cluster {

// Longer than the default lease, so that a node that has just crashed counts as stopped.
inline constexpr Duration kDefaultConfirmationTimeout = 15s;

struct Confirmation {
  std::vector<std::string> stopped_names;
  Result<> etcd_result;  // After an error, the nodes have received the records directly.
};

// Waits until every planned or registered proxy, gateway and store has applied and saved the
// administrator's records, or is stopped: its host refuses the connection, and etcd shows no
// registration. Stopped nodes get the records from the stores, of which only one failure domain may
// therefore be stopped. The error names the nodes that have not confirmed.
Result<Confirmation> wait_for_confirmation(const Plan& plan, AdminConnection& admin,
                                           Duration timeout);

}  // namespace sigedge::cluster
