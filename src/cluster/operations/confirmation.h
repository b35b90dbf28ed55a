#pragma once

#include "cluster/operations/admin_connection.h"

namespace sigedge::cluster {

// Longer than the default lease, so that a node that has just crashed counts as stopped.
inline constexpr Duration kDefaultConfirmationTimeout = 15s;

struct ConfirmationOptions {
  Duration timeout = kDefaultConfirmationTimeout;
  std::vector<std::string> stopped_names;  // The operator states that these nodes are stopped.
};

struct Confirmation {
  std::vector<std::string> stopped_names;
  Result<> etcd_result;            // After an error, the nodes have received the records directly.
  bool has_etcd_answered = false;  // If so, an error in `etcd_result` is not an outage.
  bool has_stopped_store = false;
};

// Waits until every planned or registered proxy, gateway and store has applied and saved the
// administrator's records, or is stopped: it neither answers nor is registered, and its port on
// this machine is closed or `options` names it. Stopped nodes get the records from the stores, of
// which only one failure domain may therefore be stopped. The error names the nodes that have not
// confirmed.
Result<Confirmation> wait_for_confirmation(const Plan& plan, AdminConnection& admin,
                                           const ConfirmationOptions& options);

}  // namespace sigedge::cluster
