#include "host/splitter/boot_marks.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <tuple>
#include <utility>

#include "host/splitter/tracer.h"

namespace varve::splitter {
namespace {

constexpr const char* kFolder = "/dev/shm";

// Changes when another kernel or user has used the directory, even if its files are then put back, since no
// copy brings a file's ctime back.
std::string stamp_of_use(const std::filesystem::path& directory) {
  struct stat file{};
  stat(kFolder, &file);
  const std::string user = fmt::format("{}-{}-{}", boot_id(), geteuid(), file.st_dev);
  const std::filesystem::path path = directory / "machine";
  std::string last;
  std::ifstream(path) >> last;
  if (last != user) std::ofstream(path) << user;
  if (stat(path.c_str(), &file) != 0) return "none";
  return fmt::format("{}-{}-{}", file.st_ino, file.st_ctim.tv_sec, file.st_ctim.tv_nsec);
}

class KernelMarks : public BootMarks {
 public:
  explicit KernelMarks(std::string stamp) : stamp_(std::move(stamp)) {}

  bool has(uint64_t mark) const override {
    std::string stamp;
    if (is_ours(mark)) std::ifstream(path_of(mark)) >> stamp;
    return stamp == stamp_;
  }

  void put(uint64_t mark) override {
    struct statfs folder{};
    if (!has(mark) && statfs(kFolder, &folder) == 0 && folder.f_type == TMPFS_MAGIC) {
      unlink(path_of(mark).c_str());
      const int file = open(path_of(mark).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
      if (file >= 0) {
        std::ignore = write(file, stamp_.data(), stamp_.size());
        close(file);
      }
    }
    if (!has(mark) && !std::exchange(has_warned_, true))
      spdlog::warn("{} is no tmpfs that takes files, so the downtime of a crash will be unproven", kFolder);
  }

  void erase(uint64_t mark) override {
    if (unlink(path_of(mark).c_str()) != 0 && is_ours(mark))
      spdlog::error("cannot remove {}: remove it before this splitter starts again", path_of(mark));
  }

 private:
  static std::string path_of(uint64_t mark) {
    return fmt::format("{}/varve-{}-{:016x}", kFolder, geteuid(), mark);
  }

  static bool is_ours(uint64_t mark) {
    struct stat file{};
    return lstat(path_of(mark).c_str(), &file) == 0 && file.st_uid == geteuid();
  }

  std::string stamp_;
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

std::shared_ptr<BootMarks> marks_in_kernel(const std::filesystem::path& state) {
  return std::make_shared<KernelMarks>(stamp_of_use(state));
}

std::shared_ptr<BootMarks> marks_in_memory() { return std::make_shared<MemoryMarks>(); }

}  // namespace varve::splitter
