#include "client/route_table.h"

#include <algorithm>
#include <span>

namespace sigedge::client {
namespace {

constexpr std::ptrdiff_t kMaxUnlistedRouteCount = 3;

bool is_healthier(const Route& left, const Route& right) { return left.health < right.health; }

// In order of preference.
enum class MessageRank : std::uint8_t {
  kAnswering,
  kBusy,
  kUntried,
  kSuspect,
  kInactive,  // A datagram would cost its proxy a store read.
  kUnavailable,
  kUnresponsive,
  kSilent,
};

MessageRank rank_route(MonotonicTime now, const Route& route, bool is_connected) {
  switch (route.health) {
    case RouteHealth::kAnswering:
      return now < route.busy_until ? MessageRank::kBusy : MessageRank::kAnswering;
    case RouteHealth::kUntried:
      return is_connected && !route.is_probing() ? MessageRank::kInactive : MessageRank::kUntried;
    case RouteHealth::kSuspect:
      return route.is_unresponsive ? MessageRank::kUnresponsive : MessageRank::kSuspect;
    case RouteHealth::kSilent:
      break;
  }
  return route.is_unresponsive ? MessageRank::kSilent : MessageRank::kUnavailable;
}

}  // namespace

Route* RouteTable::find_route(ProxyId proxy_id) {
  for (Route& route : routes_) {
    if (route.entry.proxy_id == proxy_id) return &route;
  }
  return nullptr;
}

Route* RouteTable::find_route(const Epoch& epoch) {
  for (Route& route : routes_) {
    if (route.entry.epoch == epoch) return &route;
  }
  return nullptr;
}

const Route* RouteTable::get_preferred_route() const {
  return routes_.empty() ? nullptr : &*std::min_element(begin(), end(), is_healthier);
}

PeerRoutes RouteTable::rank_routes(MonotonicTime now) const {
  const bool is_connected = count_routes(RouteHealth::kAnswering) != 0;
  // The pointers keep the order of the table within a rank.
  absl::InlinedVector<std::pair<MessageRank, const Route*>, 4> ranked;
  for (const Route& route : routes_)
    ranked.emplace_back(rank_route(now, route, is_connected), &route);
  std::sort(ranked.begin(), ranked.end());

  PeerRoutes routes;
  for (const auto& [rank, route] : ranked) {
    routes.proxies.push_back(route->entry.proxy_id);
    if (rank >= MessageRank::kUnresponsive) ++routes.silent_count;
  }
  if (!ranked.empty()) routes.rtt = ranked[0].second->rtt;
  routes.is_redundant = is_connected && ranked.size() > 1 &&
                        ranked[1].first < MessageRank::kInactive &&
                        now >= ranked[1].second->busy_until;
  return routes;
}

std::size_t RouteTable::count_routes(RouteHealth health) const {
  return std::count_if(begin(), end(), [&](const Route& route) { return route.health == health; });
}

void RouteTable::apply_route_list(const RouteList& routes) {
  RouteTable merged;
  for (const RouteEntry& entry : routes.entries) {
    if (merged.find_route(entry.proxy_id) != nullptr) continue;
    const Route* existing = find_route(entry.proxy_id);
    Route route = existing != nullptr ? *existing : Route{.entry = entry};

    const bool has_restarted = route.entry != entry || !route.is_listed;
    if (has_restarted && route.health == RouteHealth::kSilent) route.health = RouteHealth::kUntried;
    if (route.entry.epoch != entry.epoch && !route.is_epoch_confirmed) {
      route.entry.epoch = entry.epoch;
      route.min_echo = 0;
    }
    if (route.entry.address.ip.is_ipv4() != entry.address.ip.is_ipv4()) {
      route.alternate_address = route.entry.address;
    }
    route.entry.address = entry.address;
    route.is_listed = true;
    merged.routes_.push_back(route);
  }
  for (Route& route : routes_) {
    if (merged.find_route(route.entry.proxy_id) != nullptr || !route.is_loaded) continue;
    route.is_listed = false;
    merged.routes_.push_back(route);
  }
  routes_ = merged.routes_;  // A copy has no spare capacity.
  limit_unlisted_routes();
}

void RouteTable::apply_alternate_routes(const RouteList& routes) {
  for (const RouteEntry& entry : routes.entries) {
    Route* const route = find_route(entry.proxy_id);
    if (route != nullptr && route->entry.address.ip.is_ipv4() != entry.address.ip.is_ipv4()) {
      route->alternate_address = entry.address;
    }
  }
}

ProxyIdList RouteTable::find_promoted_silent_routes(const RouteList& routes) const {
  ProxyIdList proxies;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    if (routes_[index].health != RouteHealth::kSilent) continue;
    const ProxyId proxy_id = routes_[index].entry.proxy_id;
    const auto preceding = std::span(routes.entries).first(std::min(index, routes.entries.size()));
    if (std::ranges::count(preceding, proxy_id, &RouteEntry::proxy_id) != 0)
      proxies.push_back(proxy_id);
  }
  return proxies;
}

Route& RouteTable::add_unlisted_route(const RouteEntry& entry) {
  limit_unlisted_routes();
  return routes_.emplace_back(Route{.entry = entry, .is_listed = false});
}

void RouteTable::remove_unused_routes() {
  const std::size_t removed_count = std::erase_if(routes_, [](const Route& route) {
    return !route.is_listed && !route.is_loaded && !route.is_probing();
  });
  if (removed_count != 0) routes_.shrink_to_fit();
}

void RouteTable::limit_unlisted_routes() {
  const auto is_unlisted = [](const Route& route) { return !route.is_listed; };
  while (std::count_if(begin(), end(), is_unlisted) > kMaxUnlistedRouteCount) {
    routes_.erase(std::max_element(std::find_if(begin(), end(), is_unlisted), end(), is_healthier));
  }
}

}  // namespace sigedge::client
