#include "service/cpu_count.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <cmath>
#include <fstream>
#include <thread>

#include "support/temporary_directory.h"

namespace sigedge::service {
namespace {

TEST(CpuCountTest, ReadsLowestQuotaOfCgroupAndItsAncestors) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path("cgroup");
  std::filesystem::create_directories(root / "slice/unit");
  std::ofstream(root / "slice/unit/cpu.max") << "max 100000\n";
  EXPECT_TRUE(std::isinf(read_cpu_quota(root, "/slice/unit")));
  std::ofstream(root / "cpu.max") << "400000 100000\n";
  EXPECT_EQ(read_cpu_quota(root, "/"), 4);
  EXPECT_EQ(read_cpu_quota(root, "/slice/unit"), 4);
  std::ofstream(root / "slice/cpu.max") << "125000 50000\n";
  EXPECT_EQ(read_cpu_quota(root, "/slice/unit"), 2.5);
}

TEST(CpuCountTest, ThreadWithOneCpuGetsOneWorkerAtAnyShare) {
  std::thread([] {
    cpu_set_t mask{};
    CPU_SET(sched_getcpu(), &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof mask, &mask), 0);
    EXPECT_EQ(compute_default_worker_count(1), 1);
    EXPECT_EQ(compute_default_worker_count(0.001), 1);
  }).join();
}

}  // namespace
}  // namespace sigedge::service
