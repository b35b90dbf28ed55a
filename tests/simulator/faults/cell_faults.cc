// The part of FaultInjector that fails a whole cell.
#include "simulator/faults/fault_injector.h"

namespace sigedge::simulator {

void FaultInjector::fail_cell() {
  const CellId cell_id = world_.choose_host(Role::kPhone).cell_id;
  const Duration duration = generate_fault_duration();
  const std::size_t kind = random_.generate_integer(0, 4);
  constexpr auto kNames = std::to_array<std::string_view>(
      {"fault: cell crashes", "fault: cell pauses", "fault: cell cut off",
       "fault: cell cut off from phones", "fault: cell cut off from the other"});
  world_.record_fault(kNames[kind]);
  world_.scheduler.write_trace("cell {} fails: duration_ms={}", static_cast<int>(cell_id),
                               duration / 1ms);
  world_.message_checker.record_gateway_fault(duration);
  world_.delay_checker.record_cell_fault(cell_id, duration, /*reaches_phones=*/kind == 4,
                                         /*reaches_other_cell=*/kind == 3);
  const bool freezes_clocks = !world_.parameters.has_delivery_bound() && random_.generate_bool(20);
  for (const Role role : kRoles) {
    for (Host& host : world_.get_hosts(role)) {
      if (role == Role::kPhone || host.cell_id != cell_id) continue;
      if (kind == 0) crash_host(host, duration);
      if (kind == 1) host.pause_process(duration, freezes_clocks);
      if (kind == 2 || kind == 3) isolate_host(host, std::array{Role::kPhone}, duration);
      if (kind != 2 && kind != 4) continue;
      for (Host& peer : world_.get_hosts(role)) {
        if (peer.cell_id != cell_id) cut_link(host, peer, {"<->", duration});
      }
    }
  }
}

}  // namespace sigedge::simulator
