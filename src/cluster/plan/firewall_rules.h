#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

// Writes `directory`/notrack.nft, which exempts the phones' traffic of the proxies and listeners
// among `nodes` from connection tracking. Writes nothing if there is none.
Result<> write_firewall_rules(const Plan& plan, const std::vector<const Node*>& nodes,
                              const std::filesystem::path& directory);

}  // namespace sigedge::cluster
