#include "client/route_table.h"

#include <algorithm>

namespace sigedge::client {
namespace {

constexpr std::ptrdiff_t kMaxUnlistedRouteCount = 3;

bool is_healthier(const Route& left, const Route& right) { return left.health < right.health; }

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

ProxyIdList RouteTable::rank_proxies() const {
  ProxyIdList proxies;
  for (const RouteHealth health : {RouteHealth::kAnswering, RouteHealth::kUntried,
                                   RouteHealth::kSuspect, RouteHealth::kSilent}) {
    for (const Route& route : routes_) {
      if (route.health == health) proxies.push_back(route.entry.proxy_id);
    }
  }
  return proxies;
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
