#pragma once

#include <algorithm>

#include "fuzz/value_generator.h"

namespace sigedge::fuzz {

// The remote ends of the trunks of a proxy::Worker or a gateway::Relay.
class HostileTrunks {
 public:
  // Opens a trunk, closes one, or passes a message to `state_machine`.
  void run_operation(ValueGenerator& generator, auto& state_machine) {
    const MonotonicTime now = generator.get_time();
    const std::uint8_t selector = generator.generate_index(16);
    if (selector == 15 || open_trunk_ids_.empty()) {
      open_trunk_ids_.push_back(++last_trunk_id_);
      return state_machine.handle_trunk_open(now, last_trunk_id_);
    }
    const TrunkId trunk_id = open_trunk_ids_[generator.generate_index(open_trunk_ids_.size())];
    if (selector == 14) {
      close_trunk(trunk_id);
      return state_machine.handle_trunk_close(now, trunk_id);
    }
    state_machine.handle_trunk_message(now, trunk_id, generator.generate_trunk_message());
  }

  [[nodiscard]] bool is_open(TrunkId trunk_id) const {
    return std::ranges::count(open_trunk_ids_, trunk_id) != 0;
  }

  void close_trunk(TrunkId trunk_id) {
    SIGEDGE_CHECK(is_open(trunk_id));
    std::erase(open_trunk_ids_, trunk_id);
  }

 private:
  std::vector<TrunkId> open_trunk_ids_;
  TrunkId last_trunk_id_ = 0;
};

}  // namespace sigedge::fuzz
