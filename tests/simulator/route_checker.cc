#include "simulator/route_checker.h"

#include "simulator/proxy_process.h"

namespace sigedge::simulator {
namespace {

bool is_connected_to_any(const Host& host, const std::deque<Host>& peers) {
  return std::ranges::any_of(peers, [&](const Host& peer) { return host.is_connected_to(peer); });
}

}  // namespace

void RouteChecker::expect_repair(Duration repair_time, bool may_lose_all_routes) {
  const Duration now = world_.scheduler.get_time();
  ++loss_count_;
  for (const Host& phone : world_.get_hosts(Role::kPhone)) {
    // An outage of the phone's link may have delayed its previous repair until now.
    const bool is_repairing = pending_repairs_.contains(phone.index);
    const Duration deadline =
        std::max(now + repair_time, is_repairing ? compute_deadline(phone) : now);
    pending_repairs_[phone.index] = {now, deadline, count_possible_routes(phone),
                                     may_lose_all_routes || is_repairing};
    world_.scheduler.schedule_task(
        repair_time, [this, &phone, number = loss_count_] { check_routes(phone, number); });
  }
  world_.delay_checker.update_exemptions();
}

bool RouteChecker::is_exempt_from_downlink(const Host& phone) const {
  const auto repair = pending_repairs_.find(phone.index);
  return repair != pending_repairs_.end() && repair->second.may_lose_all_routes &&
         count_routes(phone) == 0;
}

Duration RouteChecker::compute_repair_time(RouteLoss loss) const {
  const KeepalivePolicy& keepalive = world_.parameters.issuer.keepalive;
  const Duration keepalive_repair_time = keepalive.interval + kMaxTakeoverDelay;
  if (loss == RouteLoss::kIsolationFromPhones &&
      world_.strict_check != StrictCheck::kIsolationRepair) {
    return keepalive.interval + keepalive_repair_time;
  }
  if (loss != RouteLoss::kCrash && loss != RouteLoss::kSilent) return keepalive_repair_time;
  const Duration alert_repair_time = loss == RouteLoss::kCrash ? 5s : 10s;
  const std::size_t proxy_count = world_.get_hosts(Role::kProxy).size();
  const std::size_t failed_count =
      proxy_count - list_working_proxies(world_.get_hosts(Role::kPhone).front()).size();
  return 3 * failed_count >= proxy_count || !keepalive.has_standby
             ? std::max(keepalive_repair_time, alert_repair_time)
             : alert_repair_time;
}

Duration RouteChecker::compute_deadline(const Host& phone) const {
  const Repair& repair = pending_repairs_.at(phone.index);
  return world_.access_network.get_link(phone).extend_deadline(repair.start, repair.deadline);
}

void RouteChecker::check_routes(const Host& phone, std::size_t loss_number) {
  if (loss_number != loss_count_) return;
  const Duration now = world_.scheduler.get_time();
  if (const Duration deadline = compute_deadline(phone); now < deadline) {
    return world_.scheduler.schedule_task(
        deadline - now, [this, &phone, loss_number] { check_routes(phone, loss_number); });
  }
  const Repair& repair = pending_repairs_.at(phone.index);
  if (count_routes(phone) < repair.route_count) {
    throw Violation("P2 repair", "{} has {} routes {} ms after the fault, expected {}", phone.name,
                    count_routes(phone), (now - repair.start) / 1ms, repair.route_count);
  }
  world_.count_event("routes checked after a repair");
  pending_repairs_.erase(phone.index);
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

// A new route needs the flow's record.
std::size_t RouteChecker::count_possible_routes(const Host& phone) const {
  const std::size_t proxy_count =
      std::ranges::count_if(list_working_proxies(phone), [&](const Host* proxy) {
        return is_connected_to_any(*proxy, world_.get_hosts(Role::kStore));
      });
  return std::min<std::size_t>(world_.parameters.issuer.keepalive.has_standby ? 2 : 1, proxy_count);
}

std::size_t RouteChecker::count_routes(const Host& phone) const {
  return std::ranges::count_if(list_working_proxies(phone), [&](const Host* proxy) {
    const auto path = proxy->get_process<ProxyProcess>().find_validated_path(phone);
    return path && world_.access_network.admits_downlink(phone, *proxy, *path);
  });
}

}  // namespace sigedge::simulator
