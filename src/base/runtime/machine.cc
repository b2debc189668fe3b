#include "base/runtime/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <vector>

namespace varve {
namespace {

namespace fs = std::filesystem;

// The folders of the process's control groups and of all above them, since each may set a limit.
std::vector<fs::path> control_groups(const fs::path& root) {
  std::vector<fs::path> folders;
  std::ifstream list(root / "proc/self/cgroup");
  for (std::string id, controllers, group;
       std::getline(list, id, ':') && std::getline(list, controllers, ':') && std::getline(list, group);) {
    folders.push_back(root / "sys/fs/cgroup" / controllers);
    for (const fs::path& name : fs::path(group).relative_path()) folders.push_back(folders.back() / name);
  }
  return folders;
}

// The positive numbers that the files begin with. The kernel writes "max" or -1 for no limit.
std::vector<uint64_t> numbers_in(const fs::path& folder, std::initializer_list<const char*> names) {
  std::vector<uint64_t> numbers;
  for (const char* name : names) {
    std::ifstream file(folder / name);
    for (int64_t number = 0; file >> number && number > 0;) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace

size_t usable_cores(const fs::path& root) {
  std::array<cpu_set_t, 8> mask{};  // The kernel knows 8,192 cores at most.
  sched_getaffinity(0, sizeof mask, mask.data());
  size_t cores = std::max(CPU_COUNT_S(sizeof mask, mask.data()), 1);
  for (const fs::path& group : control_groups(root)) {
    const auto quota_and_period = numbers_in(group, {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"});
    if (quota_and_period.size() == 2)
      cores = std::min<size_t>(cores, ((quota_and_period[0] - 1) / quota_and_period[1]) + 1);
  }
  return cores;
}

uint64_t usable_memory(const fs::path& root) {
  uint64_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const fs::path& group : control_groups(root)) {
    for (const uint64_t limit : numbers_in(group, {"memory.max", "memory.high", "memory.limit_in_bytes"}))
      memory = std::min(memory, limit);
  }
  return memory;
}

uint64_t cache_that_fits(uint64_t wanted, uint64_t memory) {
  constexpr uint64_t kLeast = uint64_t{64} << 20;
  constexpr uint64_t kShare = 4;
  return std::min(wanted, std::max(kLeast, memory / kShare / kLeast * kLeast));
}

}  // namespace varve
