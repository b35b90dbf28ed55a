// Profile::kControl.
#include "simulator/scenarios/scenarios.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kClockCheckInterval = 50ms;
// A dispute among the stores, a proxy's next samples, and its delay of a step back.
constexpr Duration kConvergenceTimeout = 12s + 2 * 10s + 20s + 8s;

// Returns false if `is_finished` is still false after `duration`.
bool run_with_clock_checks(World& world, Duration duration,
                           const std::function<bool()>& is_finished) {
  for (const Duration end = world.scheduler.get_time() + duration;;) {
    world.clock_checker.check_clocks();
    if (is_finished()) return true;
    if (world.scheduler.get_time() >= end) return false;
    world.scheduler.run_for(std::min(kClockCheckInterval, end - world.scheduler.get_time()));
  }
}

}  // namespace

void run_control_faults(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  const Duration duration = parameters.fault_phase_duration;
  // After the longer delay, the first time is established.
  const Duration start = std::max<Duration>(duration - 30s, 1s);
  schedule_repeatedly(world, start, duration, parameters.mean_fault_interval,
                      [&injector] { injector.inject_control_fault(); });
  if (parameters.clock_history == ClockHistory::kCorrection) {
    world.scheduler.schedule_task(world.random.generate_duration(start, (start + duration) / 2),
                                  [&injector] { injector.correct_time(); });
  }
  RevocationPlane& revocations = world.revocation_plane;
  schedule_repeatedly(world, start - 1s, duration, 3s,
                      [&revocations] { revocations.start_command(); });
  schedule_repeatedly(world, start, duration + 5s, 100ms,
                      [&revocations] { revocations.check_admission(); });
  world.scheduler.schedule_task(duration + 5s,
                                [&revocations] { revocations.supply_lost_records(); });
  schedule_messages(world, start, duration, parameters.mean_message_interval);
  run_with_clock_checks(world, duration, [] { return false; });

  ClockChecker& checker = world.clock_checker;
  const auto has_converged = [&] {
    return checker.find_disagreeing_host() == nullptr &&
           (parameters.clock_history == ClockHistory::kFrozenStore ||
            store::do_clocks_agree(checker.get_common_error(), 0s));
  };
  if (!run_with_clock_checks(world, kConvergenceTimeout, has_converged)) {
    const Host* const host = checker.find_disagreeing_host();
    throw Violation("time", "{} has a wrong time or none {} s after the last fault",
                    host != nullptr ? host->name : "every node", kConvergenceTimeout / 1s);
  }
}

}  // namespace sigedge::simulator
