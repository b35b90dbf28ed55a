#include "protocol/routing/cell_map.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "protocol/routing/placement.h"

namespace sigedge {
namespace {

double compute_cell_score(HomeKey key, const Cell& cell) {
  const std::uint64_t hash = compute_rendezvous_weight(
      {}, static_cast<std::uint64_t>(key) << 8 | static_cast<std::uint64_t>(cell.id));
  return cell.weight / -std::log(std::ldexp(static_cast<double>(hash >> 12) + 0.5, -52));
}

Result<> check_partner(const CellMap& map, const Cell& cell) {
  const auto guest_count = std::ranges::count(map.get_cells(), cell.id, &Cell::partner);
  if (std::cmp_greater(guest_count, kMaxGuestCellCount)) {
    return make_error("cell \"{}\" is the partner of {} cells, expected at most {}", cell.name,
                      guest_count, kMaxGuestCellCount);
  }
  const Cell* partner = map.find_partner(cell);
  if (cell.partner && (partner == nullptr || partner->region == cell.region))
    return make_error("the partner of cell \"{}\" is not a cell of another region", cell.name);
  return {};
}

}  // namespace

CellMap::CellMap() : cells_{{.name = "default", .region = "default"}} {}

Result<CellMap> CellMap::create(std::vector<Cell> cells, CellId local_id) {
  CellMap map;
  map.cells_ = std::move(cells);
  map.local_id_ = local_id;
  std::set<std::string_view> cell_names;
  std::set<std::string_view> node_names;
  std::set<std::string_view> regions;
  for (const Cell& cell : map.cells_) {
    if (static_cast<std::size_t>(cell.id) >= kMaxCellCount || map.find_cell(cell.id) != &cell) {
      return make_error("cell \"{}\" has ID {}, expected a unique one below {}", cell.name,
                        static_cast<int>(cell.id), kMaxCellCount);
    }
    if (!cell_names.insert(cell.name).second)
      return make_error("two cells have the name \"{}\"", cell.name);
    for (const auto* nodes : {&cell.proxies, &cell.gateways, &cell.stores}) {
      for (const CellNode& node : *nodes) {
        if (!node_names.insert(node.name).second)
          return make_error("two nodes have the name \"{}\"", node.name);
      }
    }
    regions.insert(cell.region);
    if (const Result<> valid = check_partner(map, cell); !valid) return valid.error();
  }
  if (regions.size() > kMaxRegionCount) {
    return make_error("the cells are in {} regions, expected at most {}", regions.size(),
                      kMaxRegionCount);
  }
  if (map.find_cell(local_id) == nullptr)
    return make_error("no cell has the ID {}", static_cast<int>(local_id));
  if (std::ranges::all_of(map.cells_, [](const Cell& cell) { return cell.weight == 0; }))
    return make_error("every cell has weight 0, expected at least one that takes phones");
  return map;
}

const Cell* CellMap::find_cell(CellId id) const {
  const auto cell = std::ranges::find(cells_, id, &Cell::id);
  return cell == cells_.end() ? nullptr : &*cell;
}

const Cell* CellMap::find_partner(const Cell& cell) const {
  return cell.partner ? find_cell(*cell.partner) : nullptr;
}

bool CellMap::is_guest_cell(CellId id) const {
  const Cell* cell = find_cell(id);
  return cell != nullptr && cell->partner == local_id_;
}

const Cell* CellMap::find_home(HomeKey key, std::string_view region, const Cell* excluded) const {
  const Cell* home = nullptr;
  double best_score = 0;
  for (const Cell& cell : cells_) {
    const double score =
        cell.region == region && &cell != excluded ? compute_cell_score(key, cell) : 0;
    if (score <= best_score) continue;
    home = &cell;
    best_score = score;
  }
  return home;
}

std::vector<const Cell*> CellMap::list_homes(HomeKey key) const {
  std::vector<const Cell*> homes;
  for (const Cell& cell : cells_) {
    if (find_home(key, cell.region) == &cell) homes.push_back(&cell);
  }
  return homes;
}

}  // namespace sigedge
