#pragma once

#include <map>

#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

// Compares the cluster time of every store and proxy worker with the true time. What it allows
// depends on the world's ClockHistory.
class ClockChecker {
 public:
  explicit ClockChecker(World& world) : world_(world) {}

  // Call it first before any fault, and then at least every 100 ms. Throws a Violation.
  void check_clocks();
  // Returns a node that has no time or another than the first store, or null.
  const Host* find_disagreeing_host();
  // Returns the first store's time minus the true time.
  Duration get_common_error();

 private:
  using ClockId = std::pair<ProcessId, std::size_t>;

  // Returns an element for each clock of the running `host`, which is empty without a time.
  std::vector<std::optional<Duration>> list_errors(const Host& host);

  World& world_;
  bool has_checked_ = false;
  std::map<ClockId, Duration> last_errors_;  // For the trace.
  std::set<ClockId> right_clocks_;           // Those that must stay right.
};

}  // namespace sigedge::simulator
