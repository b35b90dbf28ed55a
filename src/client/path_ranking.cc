#include "client/path_ranking.h"

#include <absl/algorithm/container.h>

#include <numeric>
#include <tuple>

namespace sigedge::client {
namespace {

// In order of preference.
enum class Standing : std::uint8_t {
  kAnswering,
  kUnanswered,  // It answered until a recent timeout.
  kSuspect,
  kMinority,
  kFailing,
  kUntried,
  kUnavailable,
  kFailed,
  kLost,  // It has failed, and the cluster no longer lists it.
};

Standing get_standing(const Route& route) {
  const Path& path = route.path;
  if (path.has_failed) return route.is_listed ? Standing::kFailed : Standing::kLost;
  if (path.is_unavailable) {
    // Congestion also closes trunks, and must not send every phone to another proxy.
    const bool may_be_transient =
        route.is_listed && path.has_answered && !path.is_minority() && path.unavailable_count < 2;
    return may_be_transient ? Standing::kFailing : Standing::kUnavailable;
  }
  if (path.is_minority()) return Standing::kMinority;
  if (!path.has_answered) return Standing::kUntried;
  if (path.is_suspect) return path.is_failing() ? Standing::kFailing : Standing::kSuspect;
  return path.unanswered_count == 0 ? Standing::kAnswering : Standing::kUnanswered;
}

// Returns the standing that the path can be expected to have after its next reply.
Standing get_prospect(const Route& route) {
  const Standing standing = get_standing(route);
  return standing <= Standing::kUntried && standing != Standing::kMinority ? Standing::kAnswering
                                                                           : standing;
}

// Equal paths keep the order of the route list, except that failed ones take turns.
RouteIndexes sort_routes(const RouteTable& routes, Standing (*get_key)(const Route&)) {
  RouteIndexes indexes(routes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::uint8_t index) {
    const Path& path = routes[index].path;
    return std::tuple(get_key(routes[index]), path.has_failed ? path.retry_at : MonotonicTime{},
                      index);
  });
  return indexes;
}

RouteIndexes take_first_routes(const RouteTable& routes, RouteIndexes indexes, std::size_t count) {
  while (indexes.size() > count ||
         (!indexes.empty() && get_standing(routes[indexes.back()]) == Standing::kLost)) {
    indexes.pop_back();
  }
  return indexes;
}

// Prefers a gateway that both paths offer, so that either copy suffices.
std::optional<GatewayId> select_gateway(const RouteTable& routes, const RouteIndexes& ranked,
                                        std::size_t copy_count) {
  const Path& second = routes[ranked[copy_count - 1]].path;
  if (routes[ranked[0]].path.lacks_extension || second.lacks_extension) return std::nullopt;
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

// Two copies could reach two gateways if only one of their proxies honoured the gateway name.
bool can_carry_one_of_two_copies(const Route& route) {
  return (route.path.offer || route.path.lacks_extension) &&
         route.path.unanswered_count < Path::kTimeoutsBeforeFailure &&
         get_standing(route) < Standing::kUnavailable;
}

}  // namespace

PathRanking rank_paths(const RouteTable& routes, std::size_t path_count) {
  PathRanking ranking{
      .active = take_first_routes(routes, sort_routes(routes, get_prospect), path_count),
      .ranked = sort_routes(routes, get_standing)};
  ranking.in_use = take_first_routes(routes, ranking.ranked, path_count);
  ranking.is_silent = std::ranges::none_of(ranking.ranked, [&](std::uint8_t index) {
    const Path& path = routes[index].path;
    return path.is_responsive() && (path.is_open || absl::c_linear_search(ranking.active, index));
  });
  return ranking;
}

PeerRoutes select_message_routes(const RouteTable& routes, const PathRanking& ranking) {
  if (ranking.ranked.empty()) return {};
  RouteIndexes indexes = ranking.ranked;
  const Route& first = routes[indexes[0]];
  const bool is_redundant = ranking.in_use.size() == 2 && !ranking.is_silent &&
                            can_carry_one_of_two_copies(first) &&
                            can_carry_one_of_two_copies(routes[indexes[1]]);
  const std::size_t copy_count = is_redundant ? 2 : 1;
  const std::optional<GatewayId> gateway_id = select_gateway(routes, indexes, copy_count);

  // A third route costs a store read and a validation, so it needs evidence against the first two.
  if (get_standing(first) == Standing::kAnswering) {
    indexes = take_first_routes(routes, indexes, is_redundant ? 2 : indexes.size());
  }
  if (ranking.is_silent && ranking.in_use.size() == 2 && indexes.size() > 2) {
    std::swap(indexes[1], indexes[2]);
  }
  ProxyIdList proxies(indexes.size());
  std::size_t silent_count = 0;
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    const Route& route = routes[indexes[rank]];
    const Path& path = route.path;
    proxies[rank] = route.entry.proxy_id;
    const bool may_work = ranking.is_silent
                              ? !path.is_suspect && !path.has_failed
                              : path.is_open && path.is_responsive() && !path.is_unavailable;
    silent_count = rank < copy_count || may_work ? 0 : silent_count + 1;
  }
  return {.proxies = std::move(proxies),
          .rtt = first.path.rtt,
          .is_redundant = is_redundant,
          .silent_count = silent_count,
          .gateway_id = gateway_id};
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

// A proxy that may be on the smaller side of a partition lacks gateways that are still running.
bool may_divert_retransmission(const RouteTable& routes, ProxyId proxy_id, GatewayId gateway_id) {
  bool has_better_route = false;
  for (const Route& route : routes) {
    const Path& path = route.path;
    if (route.entry.proxy_id != proxy_id) {
      has_better_route |=
          !path.is_failing() && !path.is_unavailable && path.offers_gateway(gateway_id);
    } else if (path.offers_gateway(gateway_id) || (path.offer && !path.is_minority())) {
      return true;
    }
  }
  return !has_better_route;
}

}  // namespace sigedge::client
