// The files that a plan has for its cells: cells.toml, and the authorities of each cell's etcd.
#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kCellMapFileName = "cells.toml";
// No cell has this name.
inline constexpr std::string_view kNoPartnerName = "none";

// Returns `cells_per_region` cells in each of `region_names`. Cell i is in region
// i % region_names.size(), and its partner is the corresponding cell of the next region.
std::vector<CellOptions> make_cell_ring(const std::vector<std::string>& region_names,
                                        std::size_t cells_per_region = 1);
// The regions are "region-0" and so on.
std::vector<CellOptions> make_cell_ring(std::size_t region_count, std::size_t cells_per_region = 1);

// Returns the cells of `plan` that are not removed, with their active nodes. It must have one.
Result<CellMap> make_cell_map(const Plan& plan);
// Does nothing for a plan without cells, or for a host's export, which keeps the administrator's
// map.
Result<> write_cell_map(const Plan& plan);

// etcd admits every certificate of the authorities that it trusts. With cells, it therefore gets a
// copy of node-ca.crt that is constrained to its cell.
std::filesystem::path get_etcd_authority_path(const Plan& plan, CellId cell_id);
// Derives that file from node-ca.crt. Does nothing for a plan without cells.
Result<> write_etcd_authority(const Plan& plan, CellId cell_id);

}  // namespace sigedge::cluster
