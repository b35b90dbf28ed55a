#include "service/cpu_count.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <cmath>
#include <fstream>
#include <thread>

#include "support/temporary_directory.h"

namespace sigedge::service {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& path, std::string_view text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text << '\n';
  }
  void write_version_1_quota(const std::string& directory, std::string_view quota_us) const {
    write_file(directory + "/cpu.cfs_quota_us", quota_us);
    write_file(directory + "/cpu.cfs_period_us", "100000");
  }
  [[nodiscard]] double read_quota() const { return read_cpu_quota(root_); }

 private:
  test::TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.get_path("root");
};

TEST_F(CpuQuotaTest, ReadsLowestQuotaOfVersion2CgroupAndItsAncestors) {
  EXPECT_TRUE(std::isinf(read_quota()));
  write_file("proc/self/cgroup", "0::/slice/unit");
  write_file("proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write_file("sys/fs/cgroup/slice/unit/cpu.max", "max 100000");
  write_file("sys/fs/cgroup/slice/other/cpu.max", "100000 100000");
  EXPECT_TRUE(std::isinf(read_quota()));
  write_file("sys/fs/cgroup/cpu.max", "400000 100000");
  EXPECT_EQ(read_quota(), 4);
  write_file("sys/fs/cgroup/slice/cpu.max", "125000 50000");
  EXPECT_EQ(read_quota(), 2.5);
  write_file("proc/self/cgroup", "0::/");
  EXPECT_EQ(read_quota(), 4);
}

TEST_F(CpuQuotaTest, ReadsVersion1BesideAVersion2HierarchyWithoutControllers) {
  write_file("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/pods/pod:1/node\n0::/other");
  write_file("proc/self/mountinfo",
             "35 30 0:31 / /cgroups/cpuset rw - cgroup cgroup rw,cpuset\n"
             "36 30 0:32 / /cgroups/cpu\\040time rw - cgroup cgroup rw,cpu,cpuacct\n"
             "37 30 0:33 / /cgroups/unified rw - cgroup2 cgroup2 rw");
  write_version_1_quota("cgroups/cpu time/other", "100000");
  write_version_1_quota("cgroups/cpu time/pods/pod:1/node", "-1");
  EXPECT_TRUE(std::isinf(read_quota()));
  write_version_1_quota("cgroups/cpu time/pods/pod:1", "350000");
  EXPECT_EQ(read_quota(), 3.5);
}

TEST_F(CpuQuotaTest, ReadsAContainerWhoseMountShowsOnlyItsOwnSubtree) {
  write_file("proc/self/mountinfo",
             "36 30 0:32 /docker/a1 /sys/fs/cgroup/cpu ro - cgroup x rw,cpu");
  write_version_1_quota("sys/fs/cgroup/cpu", "300000");
  write_version_1_quota("sys/fs/cgroup/cpu/inner", "200000");
  write_file("proc/self/cgroup", "3:cpu:/docker/a1");
  EXPECT_EQ(read_quota(), 3);
  write_file("proc/self/cgroup", "3:cpu:/docker/a1/inner");
  EXPECT_EQ(read_quota(), 2);
  write_file("proc/self/cgroup", "3:cpu:/docker/b2");
  EXPECT_TRUE(std::isinf(read_quota()));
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
