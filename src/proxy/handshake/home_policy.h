// Which handshakes a proxy leaves to another cell (journal/1423-finding-a-home.md).
#pragma once

#include "base/random_source.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::proxy {

// Returns whether the local cell has no weight, and another has.
bool is_cell_draining(const CellMap& map);

// Returns the home of `key` in each region, with addresses for a phone at `ip`. The local region is
// first. A single cell has no list.
HomeList list_homes(const CellMap& map, HomeKey key, const IpAddress& ip, RandomSource& random);

// Returns addresses of the local cell's partner, if it has one, for a phone at `ip`.
std::optional<Home> describe_partner(const CellMap& map, const IpAddress& ip, RandomSource& random);

// Returns where to send a phone at `ip`, or no homes if the local cell serves it. `flow_cell` is
// the home of the flow that the phone has proved to hold.
HomeList select_redirect(const CellMap& map, const HomeRequest& request,
                         std::optional<CellId> flow_cell, const IpAddress& ip,
                         RandomSource& random);

// For a renewal without a HomeRequest, which goes to any configured address. After a refusal, the
// phone alternates between those and its routes.
bool is_renewal_misplaced(const CellMap& map, std::optional<CellId> flow_cell);

}  // namespace sigedge::proxy
