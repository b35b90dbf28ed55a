#pragma once

#include <functional>
#include <vector>

#include "checker/run_time.h"
#include "fault_model/seeded_random.h"

namespace sigedge::load {

using fault_model::SeededRandom;

// Open-loop arrivals: their times never depend on when earlier ones were handled. Not thread-safe.
class ArrivalSchedule {
 public:
  // Must not add arrivals.
  using Handler = std::function<void(checker::RunTime scheduled_at)>;

  // `random` must outlive the schedule.
  explicit ArrivalSchedule(SeededRandom& random) : random_(random) {}

  void add_poisson_arrivals(checker::Interval interval, double rate_per_s, Handler handler);
  // Spaces `count` arrivals evenly over `interval`, which may be a single instant.
  void add_even_arrivals(checker::Interval interval, std::size_t count, Handler handler);

  // Handles a bounded number of the arrivals that are due at `now`.
  void run_due_arrivals(checker::RunTime now);

  // Both return kNever if there is no such arrival.
  [[nodiscard]] checker::RunTime get_next_time() const;
  // Ignores arrivals at a single instant, which no generator can handle on time.
  [[nodiscard]] checker::RunTime get_next_paced_time() const;

 private:
  struct Stream {
    checker::RunTime next_time;
    std::function<checker::RunTime()> generate_time;
    Handler handler;
    bool is_paced = true;
  };

  void add_stream(std::function<checker::RunTime()> generate_time, Handler handler, bool is_paced);

  SeededRandom& random_;
  std::vector<Stream> streams_;
};

}  // namespace sigedge::load
