#include "proxy/thread_load_meter.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "net/clock.h"

namespace sigedge::proxy {
namespace {

// Returns the load of the calling thread while it repeats `action`.
double measure_thread_load(const std::function<void()>& action) {
  ThreadLoadMeter meter;
  double load = 0;
  for (int sample_count = 0; sample_count < 20; ++sample_count) {
    const MonotonicTime deadline = net::read_monotonic_time() + 30ms;
    while (net::read_monotonic_time() < deadline) action();
    load = meter.sample_load(net::read_monotonic_time());
  }
  return load;
}

TEST(ThreadLoadMeterTest, ExcludesSleep) {
  EXPECT_LT(measure_thread_load([] { std::this_thread::sleep_for(50ms); }), 0.5);
}

TEST(ThreadLoadMeterTest, IncludesWaitingForCore) {
  std::jthread([] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    // They inherit the affinity, which leaves this thread a quarter of the core.
    std::array<std::jthread, 3> competitors;
    for (std::jthread& competitor : competitors) {
      competitor = std::jthread([](const std::stop_token& token) {
        while (!token.stop_requested()) continue;
      });
    }
    EXPECT_GT(measure_thread_load([] {}), 0.5);
  }).join();
}

}  // namespace
}  // namespace sigedge::proxy
