// The file that lists a deployment's cells:
//
//   [[cell]]
//   id = 0
//   name = "west-a"
//   region = "west"
//   weight = 100        # optional
//   partner = "east-a"  # optional
//   proxies = [{name = "proxy:0", zone = "zone-0", addresses = ["192.0.2.10:7400"]}]
//   gateways = [{name = "gateway:0", zone = "zone-0", addresses = ["192.0.2.20:7410"]}]
//   stores = [{name = "store:0", zone = "zone-0", addresses = ["192.0.2.10:7402"]}]
#pragma once

#include "protocol/routing/cell_map.h"

namespace sigedge::service {

inline constexpr std::size_t kMaxCellNodeCount = 1024;  // Of each role.

// `local_name` is the name of the reader's cell.
Result<CellMap> read_cell_map_file(const std::string& path, std::string_view local_name);

// Returns the file's contents.
std::string format_cell_map(const CellMap& map);

inline constexpr std::string_view kCellMapDigestMetric = "sigedge_cell_map_digest";
// It has 32 bits, and does not depend on the local cell.
std::uint32_t compute_cell_map_digest(const CellMap& map);

}  // namespace sigedge::service
