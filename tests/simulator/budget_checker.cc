#include "simulator/budget_checker.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

constexpr double kDatagramsPerInterval = 2.5;
constexpr std::size_t kDatagramBurst = 10;
constexpr std::size_t kUnpromptedDatagramsPerChange = 5;

std::size_t count_after(const std::vector<Duration>& times, Duration start) {
  return times.end() - std::ranges::upper_bound(times, start);
}

}  // namespace

void BudgetChecker::ignore_past_changes() { latest_change_time_ = world_.scheduler.get_time(); }

void BudgetChecker::record_change(const Host& phone, Change change) {
  Times& allowances = phones_[phone.index].allowances;
  allowances.insert(allowances.end(), static_cast<std::size_t>(change),
                    world_.scheduler.get_time());
}

void BudgetChecker::check_uplink(const Datagram& datagram) {
  if (std::ranges::any_of(datagram.frames, is_relayed_frame)) return;
  ++uplink_count_;
  poll_nodes();
  const Duration now = world_.scheduler.get_time();
  PhoneHistory& history = phones_[datagram.phone->index];
  // Two new addresses may mean a short NAT timeout, to which the phone adapts its interval.
  const Duration interval = history.address_change_count < 2
                                ? world_.parameters.issuer.keepalive.interval
                                : world_.parameters.worker.min_keepalive_interval;
  history.uplink_datagrams.push_back(now);

  for (int interval_count = 1; (interval_count - 1) * interval < now; ++interval_count) {
    const Duration start = now - interval_count * interval;
    // The cluster needs up to 10 s to detect a change, and an idle phone up to two intervals.
    const Duration change_start =
        start - std::max<Duration>(2 * world_.parameters.issuer.keepalive.interval, 10s);
    const std::size_t max_count = static_cast<std::size_t>(kDatagramsPerInterval * interval_count) +
                                  kDatagramBurst + count_after(history.allowances, change_start) +
                                  count_after(common_allowances_, change_start);
    const std::size_t count = count_after(history.uplink_datagrams, start);
    if (count <= max_count) continue;
    throw Violation("P8", "{} sent {} control datagrams in {} intervals, expected at most {}",
                    datagram.phone->name, count, interval_count, max_count);
  }
}

void BudgetChecker::check_unprompted(const Host& proxy, const Datagram& datagram) {
  world_.count_event("unprompted datagram");
  poll_nodes();
  const std::size_t count = ++unprompted_counts_[{&proxy, datagram.header.flow_id}];
  if (count <= kUnpromptedDatagramsPerChange * node_change_count_) return;
  throw Violation("P8", "{} sent {} unprompted datagrams to {} after {} changes", proxy.name, count,
                  datagram.phone->name, node_change_count_);
}

void BudgetChecker::poll_nodes() {
  std::set<Duration> change_times;
  for (const Role role : {Role::kProxy, Role::kGateway}) {
    for (const Host& node : world_.get_hosts(role)) {
      if (node.get_change_time() <= latest_change_time_) continue;
      change_times.insert(node.get_change_time());
      ++node_change_count_;
    }
  }
  for (const Duration time : change_times) {
    latest_change_time_ = time;
    common_allowances_.insert(common_allowances_.end(), static_cast<std::size_t>(Change::kProxy),
                              time);
  }
}

}  // namespace sigedge::simulator
