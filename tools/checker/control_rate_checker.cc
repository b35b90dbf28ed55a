#include "checker/control_rate_checker.h"

#include <algorithm>

namespace sigedge::checker {
namespace {

// The constants of P8 in docs/guarantees.md.
constexpr double kDatagramsPerInterval = 2.5;
constexpr int kDatagramsPerHandshake = 16;
constexpr int kDatagramsPerChallenge = 1;
constexpr int kDatagramsPerRouteList = 4;
constexpr int kDatagramsPerEpoch = 3;
// It can change the route list, a minority flag and an epoch.
constexpr int kMaxDatagramsPerNodeChange = 2 * kDatagramsPerRouteList + kDatagramsPerEpoch;
// From docs/protocol.md.
constexpr Duration kSurplusLifetime = 10s;
constexpr Duration kPreviousFlowLifetime = 5s;
constexpr int kMaxIntervalDivisor = 3;

using Route = RouteAnnouncements::Route;

const Route* find_route(const RouteAnnouncements& announcements, std::size_t proxy_index) {
  const std::span<const Route> routes = announcements.get_routes();
  const auto route = std::ranges::find(routes, proxy_index, &Route::proxy_index);
  return route == routes.end() ? nullptr : &*route;
}

struct ChangeCounts {
  int list_count = 0;
  int epoch_count = 0;
  std::bitset<64> discovered_proxies;
  int challenge_count = 0;  // A proxy challenges a phone on each new route, and in each new epoch.
};

ChangeCounts count_changes(const RouteAnnouncements& previous, const RouteAnnouncements& current) {
  const auto get_listed_proxy = [](const Route& route) {
    return route.is_listed ? route.proxy_index : -1;
  };
  ChangeCounts counts;
  if (!std::ranges::equal(previous.routes, current.routes, {}, get_listed_proxy, get_listed_proxy))
    ++counts.list_count;
  for (const Route& route : current.get_routes()) {
    const Route* const known = find_route(previous, route.proxy_index);
    const Route old_route = known != nullptr ? *known : Route{};
    const bool has_new_epoch =
        known != nullptr ? route.epoch_hash != old_route.epoch_hash : !route.is_listed;
    if (route.is_open && route.is_minority != old_route.is_minority) ++counts.list_count;
    if (has_new_epoch && known != nullptr) ++counts.epoch_count;
    if (has_new_epoch && known == nullptr) {
      counts.discovered_proxies.set(route.proxy_index % counts.discovered_proxies.size());
    }
    if (route.is_open && (has_new_epoch || !old_route.is_open)) ++counts.challenge_count;
  }
  return counts;
}

}  // namespace

ControlRateChecker::ControlRateChecker(std::size_t phone_count, Duration keepalive_interval,
                                       RunRecord& record)
    : keepalive_interval_(keepalive_interval), record_(record), phones_(phone_count) {}

void ControlRateChecker::record_handshake(std::uint32_t phone_index, MonotonicTime now) {
  add_change(phone_index, now, kDatagramsPerHandshake);
  PhoneState& phone = phones_[phone_index];
  if (std::exchange(phone.announcements, {}).count > 0) phone.renewed_at = now;
}

void ControlRateChecker::record_new_mapping(std::uint32_t phone_index, MonotonicTime now,
                                            std::size_t proxy_index) {
  const Route* const route = find_route(phones_[phone_index].announcements, proxy_index);
  if (route != nullptr && route->is_open) add_change(phone_index, now, kDatagramsPerChallenge);
}

void ControlRateChecker::record_new_stream(std::uint32_t phone_index, MonotonicTime now) {
  add_change(phone_index, now, kDatagramsPerChallenge);
}

void ControlRateChecker::record_lost_mapping(std::uint32_t phone_index) {
  PhoneState& phone = phones_[phone_index];
  phone.may_adapt = std::exchange(phone.has_lost_mapping, true);
}

void ControlRateChecker::record_announcements(std::uint32_t phone_index, MonotonicTime now,
                                              const RouteAnnouncements& announcements) {
  PhoneState& phone = phones_[phone_index];
  if (phone.announcements == announcements) return;
  const RouteAnnouncements previous = std::exchange(phone.announcements, announcements);
  if (previous.count == 0) return;
  const ChangeCounts changes = count_changes(previous, announcements);
  const int announced_count = std::min(
      kDatagramsPerRouteList * changes.list_count + kDatagramsPerEpoch * changes.epoch_count,
      kMaxDatagramsPerNodeChange * node_change_count_ - phone.announced_token_count);
  phone.announced_token_count += announced_count;
  const int flow_count = now < phone.renewed_at + kPreviousFlowLifetime ? 2 : 1;
  // A proxy that a silent phone finds for the first time has a new epoch, although no node changed.
  const auto discovery_count =
      static_cast<int>((changes.discovered_proxies & ~phone.discovered_proxies).count());
  phone.discovered_proxies |= changes.discovered_proxies;
  const int token_count = announced_count + kDatagramsPerEpoch * discovery_count +
                          kDatagramsPerChallenge * changes.challenge_count;
  if (token_count > 0) add_change(phone_index, now, flow_count * token_count);
}

void ControlRateChecker::record_control_datagram(std::uint32_t phone_index, MonotonicTime now,
                                                 RunTime run_time) {
  PhoneState& phone = refill_bucket(phone_index, now);
  if (phone.token_count >= 1) {
    --phone.token_count;
    return;
  }
  record_.add_phone_violation("P8: a phone sent too many control datagrams",
                              {phone_index,
                               {run_time - 2 * keepalive_interval_, run_time},
                               fmt::format("phone {} at {:.3f} s", phone_index,
                                           to_seconds(std::max<RunTime>(run_time, 0s)))});
}

ControlRateChecker::PhoneState& ControlRateChecker::refill_bucket(std::uint32_t phone_index,
                                                                  MonotonicTime now) {
  PhoneState& phone = phones_[phone_index];
  const Duration interval = keepalive_interval_ / (phone.may_adapt ? kMaxIntervalDivisor : 1);
  const double earned_count = kDatagramsPerInterval *
                              to_seconds(now - std::exchange(phone.refilled_at, now)) /
                              to_seconds(interval);
  const bool may_have_surplus = now <= phone.changed_at + kSurplusLifetime;
  phone.token_count =
      std::min(phone.token_count + static_cast<float>(earned_count),
               may_have_surplus ? std::max(phone.token_count, kBurstSize) : kBurstSize);
  return phone;
}

void ControlRateChecker::add_change(std::uint32_t phone_index, MonotonicTime now, int token_count) {
  PhoneState& phone = refill_bucket(phone_index, now);
  phone.token_count += static_cast<float>(token_count);
  phone.changed_at = now;
}

}  // namespace sigedge::checker
