#include "load/traffic/arrival_schedule.h"

namespace sigedge::load {
namespace {

using checker::from_seconds;
using checker::kNever;
using checker::RunTime;

constexpr int kMaxArrivalsPerStream = 512;

}  // namespace

void ArrivalSchedule::add_poisson_arrivals(checker::Interval interval, double rate_per_s,
                                           Handler handler) {
  if (rate_per_s <= 0) return;
  add_stream(
      [this, interval, rate_per_s, time_s = checker::to_seconds(interval.start)]() mutable {
        time_s += random_.generate_exponential(rate_per_s);
        return time_s < checker::to_seconds(interval.end) ? from_seconds(time_s) : kNever;
      },
      std::move(handler), true);
}

void ArrivalSchedule::add_even_arrivals(checker::Interval interval, std::size_t count,
                                        Handler handler) {
  const double duration_s = checker::to_seconds(interval.end - interval.start);
  add_stream(
      [interval, count, duration_s, index = std::size_t{0}]() mutable {
        return index == count ? kNever
                              : interval.start + from_seconds(duration_s * index++ / count);
      },
      std::move(handler), duration_s > 0);
}

void ArrivalSchedule::run_due_arrivals(RunTime now) {
  for (Stream& stream : streams_) {
    for (int count = 0; count < kMaxArrivalsPerStream && stream.next_time <= now; ++count) {
      stream.handler(stream.next_time);
      stream.next_time = stream.generate_time();
    }
  }
  std::erase_if(streams_, [](const Stream& stream) { return stream.next_time == kNever; });
}

RunTime ArrivalSchedule::get_next_time() const {
  RunTime time = kNever;
  for (const Stream& stream : streams_) time = std::min(time, stream.next_time);
  return time;
}

RunTime ArrivalSchedule::get_next_paced_time() const {
  RunTime time = kNever;
  for (const Stream& stream : streams_) {
    if (stream.is_paced) time = std::min(time, stream.next_time);
  }
  return time;
}

void ArrivalSchedule::add_stream(std::function<RunTime()> generate_time, Handler handler,
                                 bool is_paced) {
  const RunTime first_time = generate_time();
  streams_.push_back({first_time, std::move(generate_time), std::move(handler), is_paced});
}

}  // namespace sigedge::load
