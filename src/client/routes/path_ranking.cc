#include "client/routes/path_ranking.h"

#include <numeric>
#include <utility>

namespace sigedge::client {
namespace {

// Prefers a gateway that both paths offer, so that either copy suffices.
GatewayId select_gateway(const RouteTable& routes, const RouteIndexes& ranked, const Path& second) {
  for (const std::uint8_t index : ranked) {
    const std::optional<GatewayOfferFrame>& offer = routes[index].path.offer;
    if (!offer || offer->gateway_ids.front() == GatewayId{}) continue;
    for (const GatewayId gateway_id : offer->gateway_ids) {
      if (second.offers_gateway(gateway_id)) return gateway_id;
    }
    return offer->gateway_ids.front();
  }
  return GatewayId{};
}

// Returns whether `proxy_id` may give a retransmission to another gateway than `gateway_id`, which
// may have delivered the message. A proxy on the smaller side of a partition lacks running
// gateways.
bool may_divert_retransmission(const RouteTable& routes, ProxyId proxy_id, GatewayId gateway_id,
                               int timeout_count) {
  bool has_better_route = false;
  for (const Route& route : routes) {
    const Path& path = route.path;
    if (route.entry.proxy_id != proxy_id) {
      const bool may_work =
          path.timeout_count == 0 ||
          (timeout_count < PeerRoutes::kLastResortTimeoutCount && path.miss_count == 0);
      has_better_route |=
          route.is_planned && may_work && !path.is_unavailable && path.offers_gateway(gateway_id);
    } else if (path.offers_gateway(gateway_id) || (path.offer && !path.is_minority())) {
      return true;
    }
  }
  return !has_better_route;
}

// Both copies must have one successor, so it comes from the same route's offer in both.
Succession make_succession(const RouteTable& routes, const Transmission& transmission) {
  GatewayId successor_id{};
  ShortEpoch other_epoch{};
  for (const Route& route : routes) {
    const bool is_other = route.entry.proxy_id == transmission.other_proxy_id;
    if (is_other) other_epoch = shorten_epoch(route.entry.epoch);
    if ((is_other || route.entry.proxy_id == transmission.proxy_id) && route.path.offer) {
      const auto& offered_ids = route.path.offer->gateway_ids;
      successor_id = offered_ids[offered_ids[0] == transmission.gateway_id ? 1 : 0];
    }
  }
  return successor_id == GatewayId{} ? Succession{} : Succession::make(successor_id, other_epoch);
}

std::pair<Standing, int> get_rank(const Route& route) {
  return {get_standing(route), route.path.timeout_count};
}

}  // namespace

Standing get_standing(const Route& route) {
  const Path& path = route.path;
  if (route.is_in_other_cell || (path.state == Path::State::kClosed && !route.is_planned))
    return Standing::kSpare;
  if (path.is_unavailable) return Standing::kUnavailable;
  if (path.is_minority()) return path.is_answering() ? Standing::kMinority : Standing::kUnproven;
  const int suspicion_count = path.timeout_count + (path.state == Path::State::kMoved ? 1 : 0);
  if (path.state < Path::State::kMoved || suspicion_count > 1) return Standing::kUnproven;
  return suspicion_count == 0 ? Standing::kWorking : Standing::kSuspect;
}

RouteIndexes rank_routes(const RouteTable& routes) {
  RouteIndexes indexes(routes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](std::uint8_t index) { return std::pair(get_rank(routes[index]), index); });
  return indexes;
}

PeerRoutes select_message_routes(const RouteTable& routes, bool has_standby, bool is_silent,
                                 Transport transport) {
  PeerRoutes selected;
  RouteIndexes ranked = rank_routes(routes);
  // Only a keepalive may open a connection, because the budget pays for that. Without any,
  // fragments try UDP.
  const auto lacks_connection = [&](std::uint8_t index) {
    return transport == Transport::kTcp && !routes[index].path.has_replied();
  };
  if (!std::ranges::all_of(ranked, lacks_connection)) {
    ranked.erase(std::remove_if(ranked.begin(), ranked.end(), lacks_connection), ranked.end());
  }
  if (ranked.empty()) return selected;
  const Route& first = routes[ranked[0]];
  // Without offers, each of two copies would be diverted, and would need the other.
  const auto can_carry_copy = [&](std::size_t rank) {
    return rank < ranked.size() && routes[ranked[rank]].path.offer &&
           get_standing(routes[ranked[rank]]) < Standing::kSpare;
  };
  selected.rtt = first.path.rtt;
  selected.is_redundant = has_standby && !is_silent && can_carry_copy(0) && can_carry_copy(1);
  const std::size_t copy_count = selected.is_redundant ? 2 : 1;
  selected.gateway_id = select_gateway(routes, ranked, routes[ranked[copy_count - 1]].path);

  // A spare route costs a store read and a validation, so it needs evidence against the others,
  // unless it takes the place of a second route.
  const bool needs_spares = is_silent || !has_standby || get_standing(first) >= Standing::kMinority;
  for (const std::uint8_t index : ranked) {
    const Route& route = routes[index];
    if (get_standing(route) == Standing::kSpare && !needs_spares) continue;
    selected.proxies.push_back(route.entry.proxy_id);
    if (get_standing(route) == Standing::kMinority && first.path.timeout_count != 0)
      selected.last_resort = route.entry.proxy_id;
    const bool may_work = is_silent || selected.proxies.size() <= copy_count ||
                          (route.path.timeout_count == 0 && !route.path.is_unavailable);
    selected.silent_count = may_work ? 0 : selected.silent_count + 1;
  }
  selected.are_first_two_equal =
      selected.proxies.size() > 1 && get_rank(first) == get_rank(routes[ranked[1]]);
  return selected;
}

bool may_reach_gateway(const RouteTable& routes, const PeerRoutes& selected, GatewayId gateway_id) {
  return std::ranges::any_of(routes, [&](const Route& route) {
    const Path& path = route.path;
    const ProxyId proxy_id = route.entry.proxy_id;
    const bool carries_copy =
        proxy_id == selected.proxies[0] ||
        (selected.is_redundant && proxy_id == selected.proxies[1] && !path.is_minority());
    const bool may_omit_gateways = path.offer && path.offer->gateway_ids.back() != GatewayId{};
    return carries_copy && (path.offers_gateway(gateway_id) || may_omit_gateways);
  });
}

ProxyId select_transmission_proxy(const RouteTable& routes, const Transmission& transmission) {
  if (transmission.gateway_id && transmission.timeout_count < PeerRoutes::kLastResortTimeoutCount) {
    for (const Route& route : routes) {
      if (route.is_in_other_cell && route.path.is_answering() && !route.path.lacks_core() &&
          route.path.offers_gateway(*transmission.gateway_id)) {
        return route.entry.proxy_id;
      }
    }
  }
  return transmission.proxy_id;
}

GatewayNameFrame make_gateway_name(const RouteTable& routes, const Transmission& transmission) {
  GatewayNameFrame name{.gateway_id = *transmission.gateway_id, .priority = transmission.priority};
  name.is_retransmission =
      transmission.has_timed_out || transmission.kind == TransmissionKind::kRepair;
  if (name.is_retransmission) {
    const bool may_divert = transmission.has_timed_out &&
                            may_divert_retransmission(routes, transmission.proxy_id,
                                                      name.gateway_id, transmission.timeout_count);
    name.diversion_quorum = may_divert ? 1 : 0;
  } else if (transmission.other_proxy_id) {
    name.diversion_quorum = 2;
    name.succession = make_succession(routes, transmission);
  } else {
    name.diversion_quorum = 1;
  }
  return name;
}

}  // namespace sigedge::client
