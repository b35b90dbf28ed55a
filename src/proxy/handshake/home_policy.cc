#include "proxy/handshake/home_policy.h"

#include <algorithm>

#include "base/byte_io.h"

namespace sigedge::proxy {
namespace {

bool has_weight(const Cell& cell) { return cell.weight != 0; }

// The map also lists proxies that are down, so the second is in another zone if there is one.
Home make_home(const Cell& cell, const IpAddress& ip, RandomSource& random) {
  Home home{ByteReader(compute_sha256({to_byte_view(cell.region)})).read_u32()};
  const auto add_proxy = [&](const CellNode& proxy) {
    const auto address = std::ranges::find_if(proxy.addresses, [&](const SocketAddress& other) {
      return other.ip.is_ipv4() == ip.is_ipv4();
    });
    home.addresses.push_back(address != proxy.addresses.end() ? *address : proxy.addresses.front());
  };
  const auto select_proxy = [&](const auto& is_eligible) -> const CellNode* {
    const std::size_t count = std::ranges::count_if(cell.proxies, is_eligible);
    std::size_t index = count != 0 ? random.generate_u64() % count : 0;
    for (const CellNode& proxy : cell.proxies) {
      if (is_eligible(proxy) && index-- == 0) return &proxy;
    }
    return nullptr;
  };
  const CellNode* const first = select_proxy([](const CellNode&) { return true; });
  if (first == nullptr) return home;
  const CellNode* second =
      select_proxy([&](const CellNode& proxy) { return proxy.zone != first->zone; });
  if (second == nullptr)
    second = select_proxy([&](const CellNode& proxy) { return &proxy != first; });
  add_proxy(*first);
  if (second != nullptr) add_proxy(*second);
  return home;
}

HomeList make_homes(const std::vector<const Cell*>& cells, const IpAddress& ip,
                    RandomSource& random) {
  HomeList homes;
  for (const Cell* cell : cells) {
    if (Home home = make_home(*cell, ip, random); !home.addresses.empty())
      homes.push_back(std::move(home));
  }
  return homes;
}

}  // namespace

bool is_cell_draining(const CellMap& map) {
  return !has_weight(map.get_local_cell()) && std::ranges::any_of(map.get_cells(), has_weight);
}

HomeList list_homes(const CellMap& map, HomeKey key, const IpAddress& ip, RandomSource& random) {
  if (map.get_cells().size() == 1) return {};
  const Cell& local = map.get_local_cell();
  std::vector<const Cell*> cells = map.list_homes(key);
  std::erase_if(cells, [&](const Cell* cell) { return cell->region == local.region; });
  const Cell* const home = map.find_home(key, local.region);
  cells.insert(cells.begin(), home != nullptr ? home : &local);
  return make_homes(cells, ip, random);
}

std::optional<Home> describe_partner(const CellMap& map, const IpAddress& ip,
                                     RandomSource& random) {
  const Cell* const partner = map.find_partner(map.get_local_cell());
  if (partner == nullptr || partner->proxies.empty()) return std::nullopt;
  return make_home(*partner, ip, random);
}

HomeList select_redirect(const CellMap& map, const HomeRequest& request,
                         std::optional<CellId> flow_cell, const IpAddress& ip,
                         RandomSource& random) {
  if (request.scope == HomeScope::kThisCell || map.get_cells().size() == 1) return {};
  const Cell& local = map.get_local_cell();
  const Cell* const home = map.find_home(request.key, local.region);
  const bool is_region_chosen = request.scope == HomeScope::kThisRegion;
  // The registration of a guest leads gateways to its home's partner, and to no other cell here.
  if (is_region_chosen && flow_cell && map.is_guest_cell(*flow_cell) && has_weight(local))
    return {};
  const std::vector<const Cell*> cells =
      is_region_chosen && home != nullptr ? std::vector{home} : map.list_homes(request.key);
  if (cells == std::vector{&local}) return {};
  return make_homes(cells, ip, random);
}

// While any cell drains, its phones have to be accepted by the others.
bool is_renewal_misplaced(const CellMap& map, std::optional<CellId> flow_cell) {
  return is_cell_draining(map) ||
         (map.get_cells().size() > 1 && flow_cell != map.get_local_cell().id &&
          std::ranges::all_of(map.get_cells(), has_weight));
}

}  // namespace sigedge::proxy
