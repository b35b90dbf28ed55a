#include "net/loop_group.h"

#include <gmock/gmock.h>

#include <deque>
#include <optional>
#include <set>

namespace sigedge::net {
namespace {

using testing::ElementsAre;

TEST(PackLoopsTest, GivesEachThreadAtMostThreeFifthsOfItsTimeUnlessOneLoopNeedsMore) {
  EXPECT_THAT(pack_loops(std::vector{0.1, 0.1, 0.1, 0.1}), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(pack_loops(std::vector{0.25, 0.25, 0.25, 0.25, 0.25}), ElementsAre(0, 0, 2, 2, 4));
  EXPECT_THAT(pack_loops(std::vector{0.9, 0.0, 0.1, 0.9}), ElementsAre(0, 1, 1, 3));
}

class LoopGroupTest : public testing::Test {
 protected:
  LoopGroupTest() {
    std::vector<LoopThread*> threads;
    for (const char* name : {"first", "second", "third"})
      threads.push_back(&threads_.emplace_back(name));
    group_.emplace(threads);
  }

  std::size_t count_used_threads() {
    std::set<std::thread::id> ids;
    for (LoopThread& thread : threads_)
      thread.run_and_wait([&] { ids.insert(std::this_thread::get_id()); });
    return ids.size();
  }

  bool wait_for_thread_count(std::size_t count) {
    const MonotonicTime deadline = read_monotonic_time() + 30s;
    while (count_used_threads() != count) {
      if (read_monotonic_time() > deadline) return false;
      std::this_thread::sleep_for(10ms);
    }
    return true;
  }

  // Keeps the second loop busy while `is_busy_` is set.
  void run_busy_task(const Task& task) {
    threads_[1].get_loop().post([this, task] {
      task();
      if (is_busy_) run_busy_task(task);
    });
  }

  std::atomic<bool> is_busy_ = true;
  std::deque<LoopThread> threads_;
  std::optional<LoopGroup> group_;
};

TEST_F(LoopGroupTest, RunsIdleLoopsOnOneThreadUntilOneHasABacklog) {
  ASSERT_TRUE(wait_for_thread_count(1));
  run_busy_task([this] { threads_[1].get_loop().report_backlog(); });
  EXPECT_TRUE(wait_for_thread_count(3));
  is_busy_ = false;
  EXPECT_TRUE(wait_for_thread_count(1));
}

TEST_F(LoopGroupTest, SeparatesTheLoopsOfABusyThread) {
  ASSERT_TRUE(wait_for_thread_count(1));
  run_busy_task([] { std::this_thread::sleep_for(1ms); });
  EXPECT_TRUE(wait_for_thread_count(3));
  is_busy_ = false;
}

TEST_F(LoopGroupTest, ReturnsEachLoopToItsThreadWhenDestroyed) {
  ASSERT_TRUE(wait_for_thread_count(1));
  group_.reset();
  EXPECT_EQ(count_used_threads(), 3);
}

}  // namespace
}  // namespace sigedge::net
