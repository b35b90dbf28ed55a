#include "simulator/scenarios/scenarios.h"

#include "simulator/nodes/proxy_process.h"

namespace sigedge::simulator {
namespace {

std::size_t generate_body_size(World& world) {
  constexpr std::size_t kMaxHeaderSize = 1000;  // With those that a gateway adds.
  SeededRandom& random = world.random;
  std::size_t max_size = 100;
  // At the rates of a few hundred phones, one large message would be a surge by itself.
  if (world.parameters.profile != Profile::kCongestion) {
    if (random.generate_bool(15)) max_size = 4 * kFragmentSize;
    if (random.generate_bool(1)) max_size = kMaxMessageSize - kMaxHeaderSize;
  }
  return random.generate_integer(0, max_size);
}

// From 5 s after a link or a zone is cut, messages must be timely again.
void start_single_cut(World& world, FaultInjector& injector) {
  const bool is_zone = world.random.generate_bool(50);
  world.record_fault(is_zone ? "fault: zone cut off" : "fault: one link cut");
  if (world.strict_check != StrictCheck::kCut) world.delay_checker.suspend_bound(kDeliveryBound);
  is_zone ? injector.cut_off_zone() : injector.cut_one_link();
}

}  // namespace

void run_fault_phase(World& world, FaultInjector& injector) {
  const Parameters& parameters = world.parameters;
  const Duration duration = parameters.fault_phase_duration;
  const auto schedule_faults = [&](Duration mean_interval, void (FaultInjector::*method)()) {
    schedule_repeatedly(world, 0s, duration, mean_interval, std::bind_front(method, &injector));
  };
  switch (parameters.profile) {
    case Profile::kChaos:
      schedule_faults(parameters.mean_fault_interval, &FaultInjector::inject_any_fault);
      break;
    case Profile::kStore:
      schedule_faults(700ms, &FaultInjector::inject_store_fault);
      schedule_repeatedly(world, 0s, duration, 50ms, [&world] {
        world.choose_host(Role::kProxy).get_process<ProxyProcess>().start_store_operation();
      });
      break;
    case Profile::kPartition:
      schedule_faults(2 * parameters.mean_fault_interval, &FaultInjector::inject_link_fault);
      if (world.random.generate_bool(50)) schedule_faults(4s, &FaultInjector::inject_any_fault);
      break;
    case Profile::kCut:
      world.scheduler.schedule_task(world.random.generate_duration(1s, duration / 3),
                                    [&world, &injector] { start_single_cut(world, injector); });
      break;
    case Profile::kAccess:
      schedule_faults(parameters.mean_fault_interval, &FaultInjector::inject_access_fault);
      break;
    case Profile::kMembership:
      schedule_faults(parameters.mean_fault_interval, &FaultInjector::change_membership);
      break;
    case Profile::kTakeover:
    case Profile::kRepair:
      schedule_takeovers(world, injector);
      break;
    case Profile::kRegion:
      schedule_region_loss(world, injector);
      break;
    case Profile::kCells:
      schedule_faults(2 * parameters.mean_fault_interval, &FaultInjector::inject_any_fault);
      schedule_faults(8s, &FaultInjector::fail_cell);
      break;
    case Profile::kControl:
      return run_control_faults(world, injector);
    case Profile::kCongestion:
      return run_congestion(world, injector);
  }
  schedule_messages(world, 0s, duration, parameters.mean_message_interval);
  world.scheduler.run_for(duration);
}

void schedule_repeatedly(World& world, Duration start, Duration end, Duration mean_interval,
                         const Task& task) {
  for (Duration delay = start;;) {
    delay += world.random.generate_duration(0s, 2 * mean_interval);
    if (delay >= end) return;
    world.scheduler.schedule_task(delay, task);
  }
}

void schedule_messages(World& world, Duration start, Duration end, Duration mean_interval,
                       Host* phone) {
  schedule_repeatedly(world, start, end, mean_interval, [&world, phone] {
    const std::size_t size = generate_body_size(world);
    const auto direction = world.random.choose_value({Direction::kUplink, Direction::kDownlink});
    world.send_message(phone != nullptr ? *phone : world.choose_host(Role::kPhone), direction,
                       size);
  });
}

}  // namespace sigedge::simulator
