#include "host/splitter/boot_marks.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <set>
#include <utility>

#include "base/util/error.h"

namespace varve::splitter {
namespace {

constexpr const char* kFolder = "/dev/shm";

class KernelMarks : public BootMarks {
 public:
  bool has(uint64_t mark) const override {
    struct stat file{};
    return lstat(path_of(mark).c_str(), &file) == 0 && file.st_uid == geteuid();
  }

  void put(uint64_t mark) override {
    struct statfs folder{};
    if (statfs(kFolder, &folder) == 0 && folder.f_type == TMPFS_MAGIC) {
      const int file = open(path_of(mark).c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600);
      if (file >= 0) close(file);
    }
    if (!has(mark) && !std::exchange(has_warned_, true))
      spdlog::warn("{} is no tmpfs that takes files, so a bypass will not outlast this process", kFolder);
  }

  void erase(uint64_t mark) override {
    if (unlink(path_of(mark).c_str()) != 0 && has(mark))
      throw Error(ErrorCode::kFailed, "cannot remove {}", path_of(mark));
  }

 private:
  static std::string path_of(uint64_t mark) {
    return fmt::format("{}/varve-{}-{:016x}", kFolder, geteuid(), mark);
  }

  bool has_warned_ = false;
};

class MemoryMarks : public BootMarks {
 public:
  bool has(uint64_t mark) const override { return marks_.contains(mark); }
  void put(uint64_t mark) override { marks_.insert(mark); }
  void erase(uint64_t mark) override { marks_.erase(mark); }

 private:
  std::set<uint64_t> marks_;
};

}  // namespace

std::shared_ptr<BootMarks> marks_in_kernel() { return std::make_shared<KernelMarks>(); }
std::shared_ptr<BootMarks> marks_in_memory() { return std::make_shared<MemoryMarks>(); }

}  // namespace varve::splitter
