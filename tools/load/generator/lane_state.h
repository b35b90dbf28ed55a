#pragma once

#include "checker/checks/connection_ledger.h"
#include "checker/checks/control_rate_checker.h"
#include "checker/checks/flow_ledger.h"
#include "checker/checks/home_ledger.h"
#include "checker/checks/message_ledger.h"
#include "fault_model/seeded_random.h"
#include "load/generator/generator_context.h"
#include "load/phones/datagram_inspector.h"
#include "load/scenario/scenario_cells.h"
#include "net/event_loop.h"

namespace sigedge::load {

using fault_model::SeededRandom;

// What the parts of one phone thread share. No other thread touches it.
struct LaneState {
  LaneState(net::EventLoop& event_loop, const GeneratorContext& generator_context, Lane own_lane)
      : loop(event_loop), context(generator_context), lane(own_lane) {}

  // Counts the packets of a phone, or its demand for them, for P8.
  void record_packets(std::uint32_t phone_index, MonotonicTime now,
                      const checker::PacketCounts& counts);

  // Reads from the timeline what applies at `time`.
  void advance_time(RunTime time);

  [[nodiscard]] std::size_t get_phone_region(std::uint32_t phone_index) const {
    return lane.get_phone_number(phone_index) % scenario.topology.region_count;
  }
  // Returns what the distance between regions adds to the phone's one-way delay to the proxy.
  [[nodiscard]] Duration get_region_delay(std::uint32_t phone_index, std::size_t proxy_index) const;

  // Of one cell, at present.
  struct CellConditions {
    bool covers_packet_rate = true;
    std::size_t node_change_count = 0;  // With those of its partner.
  };

  net::EventLoop& loop;
  const GeneratorContext& context;
  const Lane lane;
  const Scenario& scenario = context.scenario;
  const std::size_t phone_count = lane.get_share(scenario.phones.count);

  SeededRandom random{scenario.seed, lane.index};
  MonotonicTime origin = kNoDeadline;  // Run time 0, once it is known.
  std::vector<CellConditions> cell_conditions{scenario.topology.get_cell_count()};
  checker::RunRecord record{scenario.duration};
  checker::RouteLedger routes{phone_count, scenario.topology, record};
  checker::MessageLedger messages{phone_count, record, routes, scenario.records_all_messages};
  checker::HomeLedger homes{list_cell_weights(scenario), record, routes};
  checker::ConnectionLedger connections{record, routes};
  checker::ControlRateChecker control_rates{phone_count, scenario.topology.keepalive_interval,
                                            record};
  checker::FlowLedger flows{record};
  DatagramInspector inspector{record, messages, scenario.has_action(Action::kReplayFlood)};
};

}  // namespace sigedge::load
