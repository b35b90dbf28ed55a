#include "proxy/flows/other_cells.h"

#include "crypto/hash.h"
#include "protocol/limits.h"

namespace sigedge::proxy {

OtherCells::OtherCells(const CellMap& map) : local_id_(map.get_local_cell().id) {
  if (const Cell* partner = map.find_partner(map.get_local_cell())) add_entry(local_id_, *partner);
  for (const Cell& cell : map.get_cells()) {
    if (map.is_guest_cell(cell.id)) add_entry(cell.id, cell);
  }
}

void OtherCells::add_entry(CellId home, const Cell& other) {
  Entry& entry = entries_by_home_[home];
  std::vector<Placement::Node> nodes;
  std::string text;
  for (const CellNode& proxy : other.proxies) {
    nodes.push_back({make_proxy_id(proxy.name), proxy.zone});
    entry.addresses[nodes.back().proxy_id] = proxy.addresses;
    for (const SocketAddress& address : proxy.addresses) text += proxy.name + to_string(address);
  }
  entry.placement = Placement(nodes);
  entry.digest = ByteReader(compute_sha256({to_byte_view(text)})).read_u32() | 1;
}

std::uint32_t OtherCells::get_digest(CellId home) const {
  const auto entry = entries_by_home_.find(home);
  return entry != entries_by_home_.end() ? entry->second.digest : 0;
}

OtherCellFrame OtherCells::make_frame(CellId home, const EndpointId& endpoint, bool is_ipv4) const {
  OtherCellFrame frame{.is_home = home != local_id_};
  const auto entry = entries_by_home_.find(home);
  if (entry == entries_by_home_.end()) return frame;
  for (const ProxyId proxy_id : entry->second.placement.rank_proxies(endpoint, kRouteCount)) {
    const std::vector<SocketAddress>& addresses = entry->second.addresses.at(proxy_id);
    frame.proxies.push_back(addresses.front().ip.is_ipv4() == is_ipv4 ? addresses.front()
                                                                      : addresses.back());
  }
  return frame;
}

}  // namespace sigedge::proxy
