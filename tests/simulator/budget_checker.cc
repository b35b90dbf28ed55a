#include "simulator/budget_checker.h"

#include "simulator/proxy_process.h"

namespace sigedge::simulator {
namespace {

constexpr double kDatagramsPerInterval = 2.5;
constexpr std::size_t kDatagramBurst = 10;
constexpr std::size_t kDatagramsPerChange = 10;
constexpr Duration kProxyPollInterval = 250ms;

std::size_t count_after(const std::vector<Duration>& times, Duration start) {
  return times.end() - std::ranges::upper_bound(times, start);
}

}  // namespace

BudgetChecker::BudgetChecker(World& world) : world_(world) {
  world.scheduler.schedule_task(kProxyPollInterval, [this] { poll_proxies(); });
}

void BudgetChecker::record_change(const Host& phone) {
  phones_[phone.index].changes.push_back(world_.scheduler.get_time());
}

void BudgetChecker::check_uplink(const Datagram& datagram) {
  if (std::ranges::any_of(datagram.frames, is_relayed_frame)) return;
  ++uplink_count_;
  if (world_.parameters.profile < Profile::kAccess) return;
  const Duration now = world_.scheduler.get_time();
  const Duration interval = world_.parameters.issuer.keepalive.interval;
  PhoneHistory& history = phones_[datagram.phone->index];
  history.uplink_datagrams.push_back(now);

  for (int interval_count = 1; (interval_count - 1) * interval < now; ++interval_count) {
    const Duration start = now - interval_count * interval;
    // An idle phone may learn of a change only with its keepalives, up to two intervals later.
    const Duration change_start = start - 2 * interval;
    const std::size_t change_count =
        count_after(history.changes, change_start) + count_after(proxy_changes_, change_start);
    const std::size_t max_count = static_cast<std::size_t>(kDatagramsPerInterval * interval_count) +
                                  kDatagramBurst + kDatagramsPerChange * change_count;
    const std::size_t count = count_after(history.uplink_datagrams, start);
    if (count <= max_count) continue;
    throw Violation("P8",
                    "{} sent {} control datagrams in {} intervals with {} changes, expected at "
                    "most {}",
                    datagram.phone->name, count, interval_count, change_count, max_count);
  }
}

void BudgetChecker::poll_proxies() {
  for (const Host& proxy : world_.get_hosts(Role::kProxy)) {
    ProxyState state;
    if (proxy.is_running() && !proxy.is_paused()) {
      const auto& process = proxy.get_process<ProxyProcess>();
      state = {process.get_epoch(), process.is_ready(), proxy.blocked_destinations.size()};
    }
    if (std::exchange(proxies_[proxy.index], state) != state && !phones_.empty()) {
      proxy_changes_.push_back(world_.scheduler.get_time());
    }
  }
  world_.scheduler.schedule_task(kProxyPollInterval, [this] { poll_proxies(); });
}

}  // namespace sigedge::simulator
