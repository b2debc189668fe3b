#include "base/io/writers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <mutex>

namespace varve {
namespace {

namespace fs = std::filesystem;

using FileKey = std::tuple<uint32_t, uint32_t, uint64_t>;

// By their links in a process's `folder`, whose permissions are the way in which each file was opened.
struct Openings {
  std::multimap<FileKey, fs::path> for_writing;
  bool is_hidden = false;
};

std::optional<FileKey> key_of(int at, const char* path) {
  struct statx facts{};
  if (::statx(at, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &facts) != 0) return std::nullopt;
  return FileKey{facts.stx_dev_major, facts.stx_dev_minor, facts.stx_ino};
}

FileKey key_of(const Descriptor& file) { return key_of(file.number(), "").value_or(FileKey{}); }

Openings openings_of(int process, std::string_view folder) {
  Openings openings;
  std::error_code failure;
  for (fs::directory_iterator open(fs::path("/proc") / std::to_string(process) / folder, failure), end;
       open != end; open.increment(failure)) {
    struct stat link{};
    if (::lstat(open->path().c_str(), &link) != 0 || (link.st_mode & S_IWUSR) == 0) continue;
    if (const auto key = key_of(AT_FDCWD, open->path().c_str())) {
      openings.for_writing.emplace(*key, open->path());
    } else if (errno == EPERM) {
      openings.is_hidden = true;
    }
  }
  openings.is_hidden |= failure == std::errc::permission_denied;
  return openings;
}

// One look at all processes serves all who had asked before it began.
class Search {
 public:
  explicit Search(std::string_view folder) : folder_(folder) {}

  // With whether any process was hidden.
  std::pair<std::set<int>, bool> holders_of(const Descriptor& file, Instant asked_at) {
    const std::lock_guard lock(mutex_);
    if (!looked_at_ || *looked_at_ < asked_at) look();
    return {holders_[key_of(file)], any_is_hidden_};
  }

 private:
  void look() {
    looked_at_ = Instant::clock::now();
    holders_.clear();
    any_is_hidden_ = false;
    std::error_code gone;
    for (fs::directory_iterator entry("/proc", gone), end; entry != end; entry.increment(gone)) {
      const auto process = static_cast<int>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
      if (process == 0 || process == ::getpid()) continue;
      const Openings openings = openings_of(process, folder_);
      any_is_hidden_ |= openings.is_hidden;
      for (const auto& [key, link] : openings.for_writing) holders_[key].insert(process);
    }
  }

  std::string_view folder_;
  std::mutex mutex_;
  std::optional<Instant> looked_at_;
  std::map<FileKey, std::set<int>> holders_;
  bool any_is_hidden_ = false;
};

// As a splitter and its successor do.
bool shares_the_lock(const fs::path& link) {
  std::string facts;
  std::getline(std::ifstream(link.parent_path().parent_path() / "fdinfo" / link.filename()), facts, '\0');
  return facts.find("OFDLCK") != std::string::npos;
}

}  // namespace

bool holds_for_writing(int process, const Descriptor& file) {
  const auto openings = openings_of(process, "fd").for_writing;
  for (auto [opening, end] = openings.equal_range(key_of(file)); opening != end; ++opening) {
    std::error_code gone;
    if (!shares_the_lock(opening->second) && fs::is_symlink(opening->second, gone)) return true;
  }
  return false;
}

std::vector<int> writers_of(const Descriptor& file, Instant asked_at) {
  static Search search("fd");
  std::vector<int> writers;
  for (const int process : search.holders_of(file, asked_at).first) {
    if (holds_for_writing(process, file)) writers.push_back(process);
  }
  return writers;
}

std::optional<std::set<int>> mappers_of(const Descriptor& file, Instant asked_at) {
  static Search search("map_files");
  const auto [holders, any_is_hidden] = search.holders_of(file, asked_at);
  return holders.empty() && (any_is_hidden || ::geteuid() != 0) ? std::nullopt : std::optional(holders);
}

}  // namespace varve
