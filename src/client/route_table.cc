#include "client/route_table.h"

#include <algorithm>

namespace sigedge::client {
namespace {

constexpr std::ptrdiff_t kMaxUnlistedRouteCount = 3;

bool is_unlisted(const Route& route) { return !route.is_listed; }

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

bool RouteTable::apply_route_list(const RouteList& routes) {
  const bool has_changed =
      !std::equal(begin(), std::find_if(begin(), end(), is_unlisted), routes.entries.begin(),
                  routes.entries.end(), [](const Route& route, const RouteEntry& entry) {
                    return route.entry.proxy_id == entry.proxy_id;
                  });
  RouteTable merged;
  for (const RouteEntry& entry : routes.entries) {
    if (merged.find_route(entry.proxy_id) != nullptr) continue;
    const Route* existing = find_route(entry.proxy_id);
    Route route = existing != nullptr ? *existing : Route{.entry = entry};

    // An outdated list may still have a proxy that is draining.
    const bool has_returned = route.entry != entry || (!route.is_listed && route.path.has_failed);
    // An epoch starts with its generation, so a greater one is probably newer.
    if (route.path.has_failed && entry.epoch.bytes > route.entry.epoch.bytes)
      route.is_epoch_confirmed = false;
    if (has_returned && (route.path.has_failed || route.path.is_unavailable)) route.path = {};
    if (!route.is_listed && route.path.is_unavailable) route.path.unavailable_count = 2;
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
    if (merged.find_route(route.entry.proxy_id) != nullptr || !route.path.is_open) continue;
    route.is_listed = false;
    merged.routes_.push_back(route);
  }
  routes_ = merged.routes_;  // A copy has no spare capacity.
  limit_unlisted_routes();
  return has_changed;
}

void RouteTable::apply_alternate_routes(const RouteList& routes) {
  for (const RouteEntry& entry : routes.entries) {
    Route* const route = find_route(entry.proxy_id);
    if (route != nullptr && route->entry.address.ip.is_ipv4() != entry.address.ip.is_ipv4()) {
      route->alternate_address = entry.address;
    }
  }
}

Route& RouteTable::add_unlisted_route(const RouteEntry& entry) {
  limit_unlisted_routes();
  return routes_.emplace_back(Route{.entry = entry, .is_listed = false});
}

void RouteTable::remove_unused_routes() {
  const std::size_t removed_count = std::erase_if(
      routes_, [](const Route& route) { return !route.is_listed && !route.path.is_open; });
  if (removed_count != 0) routes_.shrink_to_fit();
}

// Among equal routes, the last has been unlisted longest. The first probably belongs to a proxy
// that is draining, and still sends messages and route lists.
void RouteTable::limit_unlisted_routes() {
  while (std::count_if(begin(), end(), is_unlisted) > kMaxUnlistedRouteCount) {
    const auto removed = std::ranges::min_element(
        routes_.rbegin(), std::reverse_iterator(std::find_if(begin(), end(), is_unlisted)), {},
        [](const Route& route) {
          return std::pair(route.path.is_answering(), route.path.is_responsive());
        });
    routes_.erase(std::next(removed).base());
  }
}

}  // namespace sigedge::client
