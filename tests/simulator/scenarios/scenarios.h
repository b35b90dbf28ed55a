// The traffic and faults of each Profile.
#pragma once

#include "simulator/faults/fault_injector.h"

namespace sigedge::simulator {

// Returns once every fault of the world's profile has ended.
void run_fault_phase(World& world, FaultInjector& injector);

// The parts of run_fault_phase() that have a file of their own.
void schedule_takeovers(World& world, FaultInjector& injector);
void schedule_region_loss(World& world, FaultInjector& injector);
void run_congestion(World& world, FaultInjector& injector);
// Returns once the clocks agree again too.
void run_control_faults(World& world, FaultInjector& injector);

// Schedules `task` at random delays in [start, end), on average `mean_interval` apart.
void schedule_repeatedly(World& world, Duration start, Duration end, Duration mean_interval,
                         const Task& task);
// The messages are from and to `phone`, or random phones if it is null.
void schedule_messages(World& world, Duration start, Duration end, Duration mean_interval,
                       Host* phone = nullptr);

}  // namespace sigedge::simulator
