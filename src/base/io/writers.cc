#include "base/io/writers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <set>

namespace varve {
namespace {

namespace fs = std::filesystem;

using FileKey = std::tuple<uint32_t, uint32_t, uint64_t>;

FileKey key_of(int at, const char* path) {
  struct statx facts{};
  ::statx(at, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &facts);
  return {facts.stx_dev_major, facts.stx_dev_minor, facts.stx_ino};
}

// By their links in /proc. Mappings are left out: to list them waits for a process that is stuck on a disk.
std::multimap<FileKey, fs::path> openings_for_writing(int process) {
  std::multimap<FileKey, fs::path> openings;
  std::error_code gone;
  for (fs::directory_iterator open("/proc/" + std::to_string(process) + "/fd", gone), end; open != end;
       open.increment(gone)) {
    struct stat link{};  // Its permissions are the way in which the file was opened.
    if (::lstat(open->path().c_str(), &link) == 0 && (link.st_mode & S_IWUSR) != 0)
      openings.emplace(key_of(AT_FDCWD, open->path().c_str()), open->path());
  }
  return openings;
}

// As a splitter and its successor do.
bool shares_the_lock(const fs::path& link) {
  std::string facts;
  std::getline(std::ifstream(link.parent_path().parent_path() / "fdinfo" / link.filename()), facts, '\0');
  return facts.find("OFDLCK") != std::string::npos;
}

}  // namespace

bool holds_for_writing(int process, const Descriptor& file) {
  const auto openings = openings_for_writing(process);
  for (auto [opening, end] = openings.equal_range(key_of(file.number(), "")); opening != end; ++opening) {
    std::error_code gone;
    if (!shares_the_lock(opening->second) && fs::is_symlink(opening->second, gone)) return true;
  }
  return false;
}

std::vector<int> writers_of(const Descriptor& file, Instant asked_at) {
  static std::mutex mutex;  // Guards the next two.
  static std::optional<Instant> looked_at;
  static std::map<FileKey, std::set<int>> holders;
  const std::lock_guard lock(mutex);
  if (!looked_at || *looked_at < asked_at) {
    looked_at = Instant::clock::now();
    holders.clear();
    std::error_code gone;
    for (fs::directory_iterator entry("/proc", gone), end; entry != end; entry.increment(gone)) {
      const auto process = static_cast<int>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
      if (process == 0 || process == ::getpid()) continue;
      for (const auto& [key, link] : openings_for_writing(process)) holders[key].insert(process);
    }
  }
  std::vector<int> writers;
  for (const int process : holders[key_of(file.number(), "")]) {
    if (holds_for_writing(process, file)) writers.push_back(process);
  }
  return writers;
}

}  // namespace varve
