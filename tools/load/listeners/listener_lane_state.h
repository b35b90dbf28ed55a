#pragma once

#include "fault_model/seeded_random.h"
#include "load/generator/generator_context.h"
#include "load/traffic/test_message.h"
#include "net/event_loop.h"

namespace sigedge::load {

using fault_model::SeededRandom;

// What the parts of the listener phones' thread share. No other thread touches it.
struct ListenerLaneState {
  ListenerLaneState(net::EventLoop& event_loop, const GeneratorContext& generator_context)
      : loop(event_loop), context(generator_context) {}

  // Before time 0, the result is far in the past.
  [[nodiscard]] RunTime to_run_time(MonotonicTime time) const {
    return origin == kNoDeadline ? -checker::kNever : time - origin;
  }
  [[nodiscard]] RunTime read_time() const { return to_run_time(net::read_monotonic_time()); }
  void add_violation(const std::string& rule) {
    record.add_violation(rule, origin == kNoDeadline
                                   ? "before time 0"
                                   : fmt::format("at {:.3f} s", checker::to_seconds(read_time())));
  }

  net::EventLoop& loop;
  const GeneratorContext& context;
  const Scenario& scenario = context.scenario;
  const ListenerPhoneSettings& settings = *scenario.listener_phones;
  // The phones after settings.count carry only floods.
  const std::size_t phone_count = settings.count + scenario.count_flooding_listener_phones();

  SeededRandom random{scenario.seed, MessageTag::kListenerLaneIndex};
  MonotonicTime origin = kNoDeadline;  // Run time 0, once it is known.
  checker::RunRecord record{scenario.duration};
  checker::ListenerLedger ledger{phone_count, record};
};

}  // namespace sigedge::load
