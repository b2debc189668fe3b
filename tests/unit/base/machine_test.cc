#include "base/runtime/machine.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

namespace varve {
namespace {

class MachineTest : public testing::Test {
 protected:
  void TearDown() override { remove_all(root_); }

  void write(const std::filesystem::path& name, std::string_view text) {
    create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << "\n";
  }

  std::filesystem::path root_ = testing::TempDir() + "/varve-machine-" + std::to_string(getpid());
};

TEST_F(MachineTest, OnlyTheCoresOfTheAffinityMaskCount) {
  std::jthread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(usable_cores(root_), 1U);
  }).join();
}

TEST_F(MachineTest, ADefaultCacheTakesAQuarterOfTheMemoryAtMostButNoLessThanACommandNeeds) {
  constexpr uint64_t kMebibyte = 1 << 20;
  EXPECT_EQ(cache_that_fits(2048 * kMebibyte, 65536 * kMebibyte), 2048 * kMebibyte);
  EXPECT_EQ(cache_that_fits(2048 * kMebibyte, 600 * kMebibyte), 128 * kMebibyte);
  EXPECT_EQ(cache_that_fits(2048 * kMebibyte, 100 * kMebibyte), 64 * kMebibyte);
}

TEST_F(MachineTest, TheLowestLimitOfAControlGroupAndOfThoseAboveItCounts) {
  const std::pair unlimited(usable_cores(root_), usable_memory(root_));
  write("proc/self/cgroup", "0::/system.slice/varve-node.service");
  write("sys/fs/cgroup/system.slice/varve-node.service/cpu.max", "max 100000");
  write("sys/fs/cgroup/system.slice/varve-node.service/memory.max", "max");
  EXPECT_EQ(std::pair(usable_cores(root_), usable_memory(root_)), unlimited);
  write("sys/fs/cgroup/system.slice/cpu.max", "50000 100000");
  write("sys/fs/cgroup/system.slice/memory.max", "2000000");
  write("sys/fs/cgroup/memory.max", "3000000");
  EXPECT_EQ(usable_cores(root_), 1U);
  EXPECT_EQ(usable_memory(root_), 2'000'000U);
}

TEST_F(MachineTest, ControlGroupsOfVersion1CountToo) {
  const size_t unlimited = usable_cores(root_);
  write("proc/self/cgroup", "4:memory:/box\n1:cpu,cpuacct:/box\n0::/");
  write("sys/fs/cgroup/cpu,cpuacct/box/cpu.cfs_period_us", "100000");
  write("sys/fs/cgroup/cpu,cpuacct/box/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(usable_cores(root_), unlimited);
  write("sys/fs/cgroup/cpu,cpuacct/box/cpu.cfs_quota_us", "100000");
  write("sys/fs/cgroup/memory/box/memory.limit_in_bytes", "1000000");
  EXPECT_EQ(usable_cores(root_), 1U);
  EXPECT_EQ(usable_memory(root_), 1'000'000U);
}

}  // namespace
}  // namespace varve
