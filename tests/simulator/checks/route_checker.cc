#include "simulator/checks/route_checker.h"

#include "checker/promise_bounds.h"
#include "simulator/nodes/proxy_process.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kRoutePollInterval = 1s;

bool is_connected_to_any(const Host& host, const std::deque<Host>& peers) {
  return std::ranges::any_of(peers, [&](const Host& peer) { return host.is_connected_to(peer); });
}

}  // namespace

void RouteChecker::check_failure(int failure_count, const Task& start_failure) {
  const int route_count = world_.parameters.route_count;
  std::vector<const Host*> complete_phones;
  for (const Host& phone : world_.get_hosts(Role::kPhone)) {
    if (count_routes(phone) == route_count) complete_phones.push_back(&phone);
  }
  start_failure();
  for (const Host* phone : complete_phones) {
    world_.count_event("routes checked at a failure");
    if (count_routes(*phone) >= route_count - failure_count) continue;
    throw Violation("P2 routes", "{} has {} of {} routes after {} failures", phone->name,
                    count_routes(*phone), route_count, failure_count);
  }
  expect_repair(world_.scheduler.get_time(), failure_count >= route_count);
}

void RouteChecker::expect_repair(Duration start, bool may_lose_all_routes) {
  const int message_route_count = std::min(world_.parameters.route_count, 2);
  ++loss_count_;
  for (const Host& phone : world_.get_hosts(Role::kPhone)) {
    // An outage of the phone's link may have delayed its second route until now.
    const auto previous = pending_repairs_.find(phone.index);
    const bool lacked_second_route = previous != pending_repairs_.end() &&
                                     previous->second.route_count == message_route_count &&
                                     !world_.access_network.get_link(phone).outages.empty();
    pending_repairs_[phone.index] = {start, message_route_count,
                                     may_lose_all_routes || lacked_second_route};
    world_.scheduler.schedule_task(
        0s, [this, &phone, number = loss_count_] { check_routes(phone, number); });
  }
  world_.delay_checker.update_exemptions();
}

bool RouteChecker::has_pending_repair() const {
  return std::ranges::any_of(pending_repairs_, [&](const auto& entry) {
    const Host& phone = world_.get_hosts(Role::kPhone)[entry.first];
    return count_possible_routes(phone) >= entry.second.route_count;
  });
}

bool RouteChecker::is_exempt_from_downlink(const Host& phone) const {
  const auto repair = pending_repairs_.find(phone.index);
  return repair != pending_repairs_.end() && repair->second.may_lose_all_routes &&
         count_routes(phone) == 0;
}

void RouteChecker::check_routes(const Host& phone, std::size_t loss_number) {
  if (loss_number != loss_count_) return;
  const Duration now = world_.scheduler.get_time();
  Repair& repair = pending_repairs_.at(phone.index);
  const int route_count = count_routes(phone);
  if (now >= repair.start && route_count >= repair.route_count) {
    world_.count_event("routes checked after a repair");
    repair = {now, route_count + 1};
    if (route_count == world_.parameters.route_count) {
      pending_repairs_.erase(phone.index);
      return;
    }
  }
  // The time starts again while the proxies cannot offer the route.
  if (count_possible_routes(phone) < repair.route_count) {
    repair.start = std::max(repair.start, now + kRoutePollInterval);
  }
  const Duration deadline = compute_deadline(phone, repair);
  if (now >= deadline) {
    throw Violation("P2 repair", "{} has {} routes after {} ms, expected {}", phone.name,
                    route_count, (now - repair.start) / 1ms, repair.route_count);
  }
  world_.scheduler.schedule_task(std::min(deadline - now, kRoutePollInterval),
                                 [this, &phone, loss_number] { check_routes(phone, loss_number); });
}

Duration RouteChecker::compute_deadline(const Host& phone, const Repair& repair) const {
  const Duration interval = world_.parameters.issuer.keepalive.interval;
  const Duration repair_time = repair.route_count == 3 ? checker::get_third_route_time(interval)
                                                       : checker::get_second_route_time(interval);
  return world_.access_network.get_link(phone).extend_deadline(repair.start,
                                                               repair.start + repair_time);
}

std::vector<const Host*> RouteChecker::list_working_proxies(const Host& phone) const {
  std::vector<const Host*> proxies;
  for (const Host* proxy : world_.list_active_hosts(Role::kProxy)) {
    if (proxy->is_connected_to(phone) &&
        is_connected_to_any(*proxy, world_.get_hosts(Role::kGateway))) {
      proxies.push_back(proxy);
    }
  }
  return proxies;
}

int RouteChecker::count_as_routes(const std::vector<const Host*>& proxies) const {
  std::set<std::string_view> zones;
  for (const Host* proxy : proxies) zones.insert(proxy->zone);
  return std::min(
      {static_cast<int>(proxies.size()), zones.size() < 3 ? 2 : 3, world_.parameters.route_count});
}

// A new route needs the flow's record. Only a proxy whose capacity is limited may refuse it.
int RouteChecker::count_possible_routes(const Host& phone) const {
  std::vector<const Host*> proxies = list_working_proxies(phone);
  std::erase_if(proxies, [&](const Host* proxy) {
    ProxyProcess& process = proxy->get_process<ProxyProcess>();
    return !is_connected_to_any(*proxy, world_.get_hosts(Role::kStore)) ||
           (!has_third_route_capacity_ && !process.admits_second_routes() &&
            !has_route(phone, *proxy));
  });
  return std::min(count_as_routes(proxies), has_third_route_capacity_ ? 3 : 2);
}

int RouteChecker::count_routes(const Host& phone) const {
  std::vector<const Host*> proxies = list_working_proxies(phone);
  std::erase_if(proxies, [&](const Host* proxy) { return !has_route(phone, *proxy); });
  return count_as_routes(proxies);
}

bool RouteChecker::has_route(const Host& phone, const Host& proxy) const {
  const auto path = proxy.get_process<ProxyProcess>().find_validated_path(phone);
  return path && world_.access_network.admits_downlink(phone, proxy, *path);
}

}  // namespace sigedge::simulator
