#include "simulator/checks/clock_checker.h"

#include "simulator/nodes/proxy_process.h"
#include "simulator/nodes/store_process.h"

namespace sigedge::simulator {

void ClockChecker::check_clocks() {
  const ClockHistory history = world_.parameters.clock_history;
  const bool is_first_check = !std::exchange(has_checked_, true);
  for (const Role role : {Role::kStore, Role::kProxy}) {
    for (const Host* host : world_.list_active_hosts(role)) {
      const std::vector<std::optional<Duration>> errors = list_errors(*host);
      for (std::size_t index = 0; index < errors.size(); ++index) {
        if (!errors[index]) continue;
        const ClockId clock(host->get_process_id(), index);
        if (Duration& last = last_errors_.try_emplace(clock, 24h).first->second;
            !store::do_clocks_agree(last, *errors[index])) {
          last = *errors[index];
          world_.scheduler.write_trace("time of {}: error_s={}", host->name, last / 1s);
        }
        const bool is_right = store::do_clocks_agree(*errors[index], 0s);
        if (is_right && (history == ClockHistory::kCorrection ||
                         (history == ClockHistory::kWrongMajority && is_first_check))) {
          right_clocks_.insert(clock);
        }
        const bool must_be_right = history == ClockHistory::kWrongMinority ||
                                   right_clocks_.contains(clock) ||
                                   (history == ClockHistory::kFrozenStore && *errors[index] > 0s);
        if (must_be_right && !is_right)
          throw Violation("time", "{} is wrong by {} s", host->name, *errors[index] / 1s);
      }
    }
  }
}

const Host* ClockChecker::find_disagreeing_host() {
  const Duration common_error = get_common_error();
  for (const Role role : {Role::kStore, Role::kProxy}) {
    for (const Host* host : world_.list_active_hosts(role)) {
      for (const std::optional<Duration> error : list_errors(*host)) {
        if (!error || !store::do_clocks_agree(*error, common_error)) return host;
      }
    }
  }
  return nullptr;
}

Duration ClockChecker::get_common_error() {
  return list_errors(*world_.list_active_hosts(Role::kStore).front()).front().value_or(0s);
}

std::vector<std::optional<Duration>> ClockChecker::list_errors(const Host& host) {
  std::vector<std::optional<Duration>> errors;
  const auto add_time = [&](std::optional<ClusterTime> time) {
    errors.push_back(time ? std::optional(*time - world_.get_true_time()) : std::nullopt);
  };
  if (host.role == Role::kStore) {
    add_time(host.get_process<StoreProcess>().read_cluster_time());
    return errors;
  }
  for (WorkerThread& worker : host.get_process<ProxyProcess>().get_workers())
    add_time(worker.read_cluster_time());
  return errors;
}

}  // namespace sigedge::simulator
