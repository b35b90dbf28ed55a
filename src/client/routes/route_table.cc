#include "client/routes/route_table.h"

#include <algorithm>
#include <utility>

namespace sigedge::client {
namespace {

// A proxy that got no CLOSE can send messages until its idle timeout of three intervals.
constexpr int kRetainedRoundCount = 4;

}  // namespace

bool Route::set_address(const SocketAddress& address) {
  const SocketAddress previous = std::exchange(entry.address, address);
  if (previous.ip.is_ipv4() != address.ip.is_ipv4()) {
    alternate_address = previous;
    return false;
  }
  if (previous != address) observed_address = {};
  return previous != address;
}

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

void RouteTable::apply_route_list(const RouteList& routes) {
  RouteTable merged;
  for (const RouteEntry& entry : routes.entries) {
    if (merged.find_route(entry.proxy_id) != nullptr) continue;
    const Route* existing = find_route(entry.proxy_id);
    Route& route = merged.routes_.emplace_back(existing != nullptr ? *existing : Route{entry});
    route.is_in_other_cell = false;
    const bool is_new_epoch = std::exchange(route.listed_epoch, entry.epoch) != entry.epoch;
    if (is_new_epoch || route.entry.epoch == entry.epoch) route.set_address(entry.address);
    if (!is_new_epoch || route.entry.epoch == entry.epoch) continue;
    route.entry.epoch = entry.epoch;
    route.min_echo = 0;
    // The plan took this route for open, so its proxy has yet to admit it.
    const bool was_open = route.path.state >= Path::State::kMoved;
    route.path = {.rtt = route.path.rtt, .attempt_count = static_cast<std::uint8_t>(was_open)};
  }
  listed_count_ = merged.size();
  for (const Route& route : routes_) {
    if (merged.find_route(route.entry.proxy_id) == nullptr) merged.routes_.push_back(route);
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

void RouteTable::record_cell_change(ProxyId sender_id) {
  for (Route& route : std::span(routes_).subspan(listed_count_)) {
    if (route.entry.proxy_id == sender_id) continue;
    route.is_in_other_cell = true;
    route.path = {.state = route.path.is_answering() ? Path::State::kMoved : Path::State::kClosed,
                  .offer = route.path.offer};
  }
}

Route& RouteTable::add_unlisted_route(const RouteEntry& entry) {
  limit_unlisted_routes();
  return routes_.emplace_back(Route{entry});
}

void RouteTable::remove_unused_routes() {
  const auto is_unused = [](const Route& route) {
    return !route.is_planned && !route.path.was_contacted() && !route.path.has_failed() &&
           route.path.reply_age >= kRetainedRoundCount;
  };
  routes_.erase(std::remove_if(begin() + listed_count_, end(), is_unused), end());
  routes_.shrink_to_fit();
}

// Among equal routes, the last has been unlisted longest.
void RouteTable::limit_unlisted_routes() {
  while (size() > listed_count_ + kRouteCount) {
    const auto removed = std::ranges::min_element(
        routes_.rbegin(), routes_.rend() - listed_count_, {},
        [](const Route& route) { return std::pair(route.path.is_answering(), route.path.state); });
    routes_.erase(std::next(removed).base());
  }
}

}  // namespace sigedge::client
