#pragma once

#include "base/time.h"

namespace sigedge {

// Derives the admitted fraction of new requests from the delay of a node's link. Both that delay
// and the fraction pass the link's queue, so the response to it is weak, and an integral term holds
// it short. It starts only for a queue that keeps growing or that lasts, and not for one that
// drains (journal/1600-load-until-something-gives.md). It performs no I/O and reads no clock.
class LinkController {
 public:
  // The loop is stable while a new fraction takes effect within twice `halving_delay`.
  explicit LinkController(Duration max_allowance = 3600ms, Duration halving_delay = 400ms)
      : max_allowance_(max_allowance), halving_delay_(halving_delay) {}

  void update_fraction(Duration elapsed, Duration delay);

  [[nodiscard]] double get_fraction() const { return fraction_; }

 private:
  void update_allowance(Duration elapsed, Duration delay);

  Duration max_allowance_;
  Duration halving_delay_;
  Duration allowance_ = max_allowance_;  // The delay at which the control starts.
  Duration peak_delay_{};                // Of the present queue.
  Duration time_since_peak_{};
  Duration idle_time_{};  // Since the latest queue.
  double integral_ = 0;   // In halvings of the fraction. The control is active while it is above 0.
  double fraction_ = 1;
};

}  // namespace sigedge
