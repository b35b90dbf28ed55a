#include "service/cell_map_file.h"

#include <fmt/ranges.h>

#include "base/byte_io.h"
#include "service/config_reader.h"

namespace sigedge::service {
namespace {

// Names are not resolved, so that another cell's DNS cannot stop a node's start.
std::vector<CellNode> read_cell_nodes(const ConfigValue& array) {
  std::vector<CellNode> nodes;
  for (const ConfigValue& table : array.read_array(1, kMaxCellNodeCount)) {
    CellNode& node =
        nodes.emplace_back(CellNode{table["name"].read_name(), table["zone"].read_name()});
    for (const ConfigValue& value : table["addresses"].read_array(1, 2)) {
      const Result<SocketAddress> address = parse_socket_address(value.read_string());
      if (!address) value.reject("IP:PORT");
      node.addresses.push_back(address ? *address : SocketAddress());
    }
  }
  return nodes;
}

std::vector<Cell> read_cells(const ConfigValue& root) {
  const std::vector<ConfigValue> tables = root["cell"].read_array(1, kMaxCellCount);
  std::vector<Cell> cells;
  cells.reserve(tables.size());
  for (const ConfigValue& table : tables) {
    cells.push_back({.id = CellId{table["id"].read_integer<std::uint8_t>(0, kMaxCellCount - 1)},
                     .name = table["name"].read_name(),
                     .region = table["region"].read_name(),
                     .weight = table["weight"].read_integer<std::uint16_t>(0, 10000, Cell().weight),
                     .proxies = read_cell_nodes(table["proxies"]),
                     .gateways = read_cell_nodes(table["gateways"]),
                     .stores = read_cell_nodes(table["stores"])});
  }
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const ConfigValue value = tables[index]["partner"];
    if (!value.is_present()) continue;
    const auto partner = std::ranges::find(cells, value.read_name(), &Cell::name);
    if (partner == cells.end()) {
      value.reject("the name of a cell");
    } else {
      cells[index].partner = partner->id;
    }
  }
  return cells;
}

std::string format_cell_nodes(std::string_view key, const std::vector<CellNode>& nodes) {
  std::string text = fmt::format("{} = [\n", key);
  for (const CellNode& node : nodes) {
    std::vector<std::string> addresses(node.addresses.size());
    std::ranges::transform(node.addresses, addresses.begin(),
                           [](const SocketAddress& address) { return to_string(address); });
    text += fmt::format("  {{name = \"{}\", zone = \"{}\", addresses = [\"{}\"]}},\n", node.name,
                        node.zone, fmt::join(addresses, "\", \""));
  }
  return text + "]\n";
}

}  // namespace

Result<CellMap> read_cell_map_file(const std::string& path, std::string_view local_name) {
  std::vector<Cell> cells;
  const Result<> parsed =
      read_config_file(path, [&](const ConfigValue& root) { cells = read_cells(root); });
  if (!parsed) return parsed.error();
  const auto local = std::ranges::find(cells, local_name, &Cell::name);
  if (local == cells.end()) return make_error("{}: no cell has the name \"{}\"", path, local_name);
  const CellId local_id = local->id;
  Result<CellMap> map = CellMap::create(std::move(cells), local_id);
  if (!map) return make_error("{}: {}", path, map.error().message);
  return map;
}

std::string format_cell_map(const CellMap& map) {
  std::string text;
  for (const Cell& cell : map.get_cells()) {
    text += fmt::format("{}[[cell]]\nid = {}\nname = \"{}\"\nregion = \"{}\"\nweight = {}\n",
                        text.empty() ? "" : "\n", static_cast<int>(cell.id), cell.name, cell.region,
                        cell.weight);
    if (const Cell* partner = map.find_partner(cell))
      text += fmt::format("partner = \"{}\"\n", partner->name);
    text += format_cell_nodes("proxies", cell.proxies) +
            format_cell_nodes("gateways", cell.gateways) + format_cell_nodes("stores", cell.stores);
  }
  return text;
}

std::uint32_t compute_cell_map_digest(const CellMap& map) {
  const Digest digest = compute_sha256({to_byte_view(format_cell_map(map))});
  return ByteReader(digest).read_u32();
}

}  // namespace sigedge::service
