#pragma once

#include "protocol/admission.h"
#include "protocol/link_controller.h"

namespace sigedge {

// How long work that arrives now would wait in a worker.
struct QueueDelays {
  Duration input{};        // In its sockets, where nothing overtakes.
  Duration established{};  // In its queue, for WorkClass::kEstablished.
  Duration ordinary{};     // In its queue, for a new request or call.
  Duration new_calls{};    // The part of `ordinary` that new calls cause.
  Duration excess{};       // In its queue, for WorkClass::kExcess.
  Duration link{};         // In the queues of its link, on the way to every peer.
  Duration paced_calls{};  // In a virtual queue of new calls. No allowance applies to it.
};

// Measures the time that a busy worker needs for a queued request.
class ServiceTimeMeter {
 public:
  // A longer batch contains a pause, and says nothing about the cost of a request.
  static constexpr Duration kMaxBatchDuration = 120ms;

  explicit ServiceTimeMeter(Duration min_history = 250ms) : min_history_(min_history) {}

  void add_sample(Duration elapsed, double request_count);
  [[nodiscard]] Duration predict_delay(std::size_t request_count) const;
  [[nodiscard]] double get_rate_per_s() const {
    return request_count_ / std::chrono::duration<double>(elapsed_).count();
  }
  // Call it for every batch.
  void count_served(Duration elapsed, std::size_t request_count);
  // Returns the part of the capacity that the last seconds' requests have needed.
  [[nodiscard]] double get_utilization() const;

 private:
  Duration min_history_;
  // The initial values only prevent a division by 0.
  Duration elapsed_ = 100us;
  double request_count_ = 10;
  double recent_served_count_ = 0;  // It decays exponentially.
};

// Derives a worker's AdmissionLevel from its delays. Each class has a target delay, and its
// admitted fraction halves with every `halving_delay` beyond that. The queue is thus the only
// integrator, and the loop's time constant is the same at any load. A burst allowance is added to
// the targets, and is used up while the delay lasts (journal/1040-one-admission-level.md). It
// performs no I/O and reads no clock. Not thread-safe.
class OverloadController {
 public:
  // A burst of 3 s of work loses nothing, and its delay stays within the bound of P2.
  static constexpr Duration kMaxBurstAllowance = 3600ms;

  // The loop is stable while a new level takes effect within twice `halving_delay`. With the
  // default, a new request waits 90 ms at ten times the capacity, which is less than a phone waits
  // beyond its round trip.
  explicit OverloadController(Duration halving_delay = 15ms) : halving_delay_(halving_delay) {}

  // `utilization` is the part of the worker's capacity that the last seconds' work has needed. Only
  // the rest can serve a burst's backlog, so it limits the allowance.
  void update_level(MonotonicTime now, const QueueDelays& delays, double utilization = 0);

  [[nodiscard]] const AdmissionLevel& get_level() const { return level_; }
  // Returns what the fraction of `work_class` cannot exceed at present. It may be above 1.
  [[nodiscard]] double get_max_fraction(WorkClass work_class) const;
  // Returns the delay beyond which new requests are refused.
  [[nodiscard]] Duration get_max_delay() const;
  // Returns whether the worker should save work that only shortens a takeover.
  [[nodiscard]] bool is_overloaded() const { return updated_at_ < overloaded_until_; }

 private:
  // Its last kStallAllowance is used up slowly, until it is exceeded.
  class BurstAllowance {
   public:
    // Returns the part of `delay` that exceeds the allowance. It may be negative.
    Duration update_allowance(MonotonicTime now, Duration elapsed, Duration delay,
                              Duration max_allowance);
    [[nodiscard]] Duration get_allowance() const { return allowance_; }

   private:
    Duration allowance_ = kMaxBurstAllowance;
    MonotonicTime refill_at_;
  };

  [[nodiscard]] double compute_fraction(Duration delay, Duration target) const;

  Duration halving_delay_;
  // A worker at 85% of its capacity can stall for 1 s, and serve that backlog without a refusal.
  static constexpr Duration kStallAllowance = 1200ms;

  BurstAllowance ordinary_allowance_;
  BurstAllowance excess_allowance_;  // A heavy user cannot use up the other one.
  LinkController link_;
  AdmissionLevel level_;
  std::array<double, 4> mean_fractions_{1, 1, 1, 1};
  MonotonicTime updated_at_;
  MonotonicTime overloaded_until_;
};

// Decides when a worker sends its AdmissionLevel on its trunks.
class AdmissionPublisher {
 public:
  // Returns whether `level` is due. Call it after each update.
  [[nodiscard]] bool try_publish(MonotonicTime now, const AdmissionLevel& level);

 private:
  AdmissionLevel published_level_;
  MonotonicTime published_at_;
};

}  // namespace sigedge
