#include "checker/checks/control_rate_checker.h"

#include <algorithm>

namespace sigedge::checker {
namespace {

// It can change the route list, a minority flag and an epoch.
constexpr int kMaxPacketsPerNodeChange = 2 * kPacketsPerRouteList + kPacketsPerEpoch;
// From docs/load-testing.md.
constexpr int kMaxIntervalDivisor = 3;

}  // namespace

ControlRateChecker::ControlRateChecker(std::size_t phone_count, Duration keepalive_interval,
                                       RunRecord& record)
    : keepalive_interval_(keepalive_interval), record_(record), phones_(phone_count) {}

void ControlRateChecker::record_flow(std::uint32_t phone_index, MonotonicTime now,
                                     const ListedProxies& listed_proxies) {
  add_change(phone_index, now, kPacketsPerNewFlow);
  phones_[phone_index].listed_proxies = listed_proxies;
}

void ControlRateChecker::record_downlink(std::uint32_t phone_index, MonotonicTime now,
                                         const RouteEvidence& evidence) {
  PhoneState& phone = phones_[phone_index];
  const auto entry = std::ranges::find(phone.routes.begin(), phone.routes.end() - 1,
                                       evidence.proxy_index, &Route::proxy_index);
  std::rotate(phone.routes.begin(), entry, entry + 1);
  Route& route = phone.routes.front();
  const auto epoch_hash = static_cast<std::uint16_t>(evidence.epoch_hash);

  int token_count = 0;
  int announced_count = 0;
  if (route.proxy_index != evidence.proxy_index) {
    route = {evidence.proxy_index, epoch_hash};
    // A proxy that a phone finds by a discovery has a new epoch, although no node has changed.
    auto is_discovered =
        phone.discovered_proxies[evidence.proxy_index % phone.discovered_proxies.size()];
    if (evidence.is_resync) {
      (is_discovered ? announced_count : token_count) += kPacketsPerEpoch;
      is_discovered = true;
    }
  } else if (std::exchange(route.epoch_hash, epoch_hash) != epoch_hash) {
    announced_count += kPacketsPerEpoch;
    route.is_challenged = false;
  }
  if (evidence.listed_proxies && *evidence.listed_proxies != phone.listed_proxies) {
    phone.listed_proxies = *evidence.listed_proxies;
    announced_count += kPacketsPerRouteList;
  }
  if (evidence.is_minority && *evidence.is_minority != route.is_minority) {
    route.is_minority = *evidence.is_minority;
    announced_count += kPacketsPerRouteList;
  }
  if (evidence.is_challenge && !route.is_challenged) token_count += kPacketsPerChallenge;
  route.is_challenged = !evidence.is_validated && (route.is_challenged || evidence.is_challenge);

  announced_count = std::min(
      announced_count, kMaxPacketsPerNodeChange * node_change_count_ - phone.announced_token_count);
  phone.announced_token_count += announced_count;
  token_count += announced_count;
  if (token_count > 0) add_change(phone_index, now, token_count);
}

void ControlRateChecker::record_lost_mapping(std::uint32_t phone_index) {
  PhoneState& phone = phones_[phone_index];
  phone.may_adapt = std::exchange(phone.has_lost_mapping, true);
}

void ControlRateChecker::record_control_packet(std::uint32_t phone_index, MonotonicTime now,
                                               RunTime run_time) {
  PhoneState& phone = refill_bucket(phone_index, now);
  if (phone.token_count >= 1) {
    --phone.token_count;
    return;
  }
  record_.add_phone_violation("P8: a phone sent too many control packets",
                              {phone_index,
                               {run_time - 2 * keepalive_interval_, run_time},
                               fmt::format("phone {} at {:.3f} s", phone_index,
                                           to_seconds(std::max<RunTime>(run_time, 0s)))});
}

ControlRateChecker::PhoneState& ControlRateChecker::refill_bucket(std::uint32_t phone_index,
                                                                  MonotonicTime now) {
  constexpr float kBurst = kPacketBurst;
  PhoneState& phone = phones_[phone_index];
  now = std::max(now, phone.refilled_at);
  const Duration interval = keepalive_interval_ / (phone.may_adapt ? kMaxIntervalDivisor : 1);
  const double earned_count = kPacketsPerInterval *
                              to_seconds(now - std::exchange(phone.refilled_at, now)) /
                              to_seconds(interval);
  const bool may_have_surplus = now <= phone.changed_at + kAllowanceLifetime;
  phone.token_count = std::min(phone.token_count + static_cast<float>(earned_count),
                               may_have_surplus ? std::max(phone.token_count, kBurst) : kBurst);
  return phone;
}

void ControlRateChecker::add_change(std::uint32_t phone_index, MonotonicTime now, int token_count) {
  PhoneState& phone = refill_bucket(phone_index, now);
  phone.token_count += static_cast<float>(token_count);
  phone.changed_at = now;
}

}  // namespace sigedge::checker
