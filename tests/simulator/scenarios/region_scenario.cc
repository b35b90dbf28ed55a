// One of two cells is lost, and returns. The bounds for a region's loss hold throughout.
#include "simulator/scenarios/scenarios.h"

namespace sigedge::simulator {

void schedule_region_loss(World& world, FaultInjector& injector) {
  // A new flow's record needs that long to reach the partner.
  constexpr Duration kMaxCopyLag = 3s;
  const Duration delay = world.random.generate_duration(
      kMaxCopyLag, kMaxCopyLag + world.parameters.issuer.keepalive.interval);
  world.scheduler.schedule_task(delay, [&injector] { injector.fail_cell(); });
  if (world.random.generate_bool(50)) schedule_messages(world, delay - 1s, delay + 1s, 200ms);
}

}  // namespace sigedge::simulator
