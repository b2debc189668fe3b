#include "base/io/in_use.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/util/defer.h"
#include "base/util/error.h"
#include "base/util/time.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 1s;
constexpr Duration kPause = 100ms;
constexpr uint64_t kSysfsSector = 512;
constexpr uint64_t kEndless = uint64_t{1} << 62;
constexpr size_t kMostLayers = 16;

std::string line_of(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

uint64_t number_in(const fs::path& path) { return std::strtoull(line_of(path).c_str(), nullptr, 10); }

uint64_t device_named_in(const fs::path& path) {
  const std::string text = line_of(path);
  char* colon = nullptr;
  const uint64_t high = std::strtoul(text.c_str(), &colon, 10);
  return *colon == ':' ? makedev(high, std::strtoul(colon + 1, nullptr, 10)) : 0;
}

// Processes and devices come and go meanwhile, and some may not be looked at.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator next(folder, error), end; !error && next != end; next.increment(error))
    entries.push_back(next->path());
  return entries;
}

enum class Lease : uint8_t { kGranted, kContested, kNotOffered };

// The kernel grants a write lease only if nobody else has the file open, and a read lease if nobody has it
// open for writing. That covers mappings, other users' programs and containers, which /proc may not show.
Lease try_lease(int file, int kind) {
  fcntl(file, F_SETSIG, SIGURG);  // Which is ignored, should somebody open the file just now.
  if (fcntl(file, F_SETLEASE, kind) != 0) return errno == EAGAIN ? Lease::kContested : Lease::kNotOffered;
  fcntl(file, F_SETLEASE, F_UNLCK);
  return Lease::kGranted;
}

// Network file systems also answer "contested" when they hold no delegation from their server.
bool leases_tell_the_truth(int file) {
  struct statfs facts{};
  return ::fstatfs(file, &facts) == 0 && facts.f_type != NFS_SUPER_MAGIC &&
         facts.f_type != SMB2_SUPER_MAGIC && facts.f_type != CIFS_SUPER_MAGIC;
}

// A lookup waits for a server that is gone, unless the kernel has all of the path cached. For a file that is
// open on a local file system it always has.
bool may_wait_for_a_server(const fs::path& path) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  const auto file = static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how));
  if (file < 0) return errno == EAGAIN;
  ::close(file);
  return false;
}

}  // namespace

// It asks no file system for news, as one of them may be hung.
std::optional<UseCheck::Object> UseCheck::object_at(const fs::path& path) {
  struct statx facts{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &facts) != 0) return {};
  if (S_ISBLK(facts.stx_mode)) return Object{makedev(facts.stx_rdev_major, facts.stx_rdev_minor), 0};
  if (S_ISREG(facts.stx_mode))
    return Object{makedev(facts.stx_dev_major, facts.stx_dev_minor), facts.stx_ino};
  return {};
}

UseCheck::Place UseCheck::place_of(Object object) {
  Place place{{object}, {0, kEndless}};
  while (object.inode == 0 && place.layers.size() < kMostLayers) {
    const fs::path about = fmt::format("/sys/dev/block/{}:{}", major(object.device), minor(object.device));
    uint64_t start = 0;
    if (!line_of(about / "partition").empty()) {
      start = number_in(about / "start") * kSysfsSector;
      object = {device_named_in(about / "../dev"), 0};
    } else if (const std::string file = line_of(about / "loop/backing_file"); !file.empty()) {
      const Object named{0, std::hash<std::string>{}(file) | 1};
      const std::optional<Object> backing = may_wait_for_a_server(file) ? named : object_at(file);
      if (!backing) break;
      place.file = file;
      start = number_in(about / "loop/offset");
      object = *backing;
    } else {
      break;
    }
    place.range = place.range.within({0, number_in(about / "size") * kSysfsSector});
    place.range.offset += start;
    place.layers.push_back(object);
  }
  return place;
}

std::vector<UseCheck::User> UseCheck::find_users() {
  std::vector<User> users;
  for (const fs::path& device : entries_of("/sys/block")) {
    if (line_of(device / "loop/backing_file").empty()) continue;
    users.push_back({.name = "the loop device /dev/" + device.filename().string(),
                     .place = place_of({device_named_in(device / "dev"), 0}),
                     .is_loop = true});
  }
  for (const fs::path& process : entries_of("/proc")) {
    const std::string id = process.filename();
    if (std::isdigit(id[0]) == 0) continue;
    const std::string name = fmt::format("process {} ({:?})", id, line_of(process / "comm"));
    for (const fs::path& open : entries_of(process / "fd")) {
      struct stat link{};  // Its permissions are the way in which the file was opened.
      const auto object = object_at(open);
      if (!object || ::lstat(open.c_str(), &link) != 0) continue;
      users.push_back({.name = name, .place = place_of(*object), .writes = (link.st_mode & S_IWUSR) != 0});
      if (std::error_code ignored; object->inode != 0)
        users.back().place.file = fs::read_symlink(open, ignored);
    }
  }
  return users;
}

std::optional<std::string> UseCheck::objection(const fs::path& path, Others others) {
  const auto object = object_at(path);
  if (!object) return {};
  const bool is_device = object->inode == 0;
  std::optional<std::string> unseen;
  if (const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | (is_device ? O_EXCL : 0)); file >= 0) {
    const Defer closing([file] { ::close(file); });
    if (!is_device && leases_tell_the_truth(file)) {
      const Lease alone = try_lease(file, F_WRLCK);
      if (alone == Lease::kGranted) return {};
      if ((others == Others::kMayRead ? try_lease(file, F_RDLCK) : alone) == Lease::kContested)
        unseen = "another program, or the kernel, has it open";
    }
  } else if (errno == EBUSY) {
    unseen = "it or a partition of it is mounted, or belongs to a volume manager or another program";
  }

  if (!users_) users_ = find_users();
  Place place = place_of(*object);
  if (std::error_code ignored; !is_device) place.file = fs::canonical(path, ignored);
  for (const User& user : *users_) {
    const bool is_same = user.place.layers.back() == place.layers.back() ||
                         (!place.file.empty() && user.place.file == place.file);
    if (!is_same || user.place.range.within(place.range).empty()) continue;
    if (user.is_loop) {
      if (std::ranges::count(place.layers, user.place.layers.front()) == 0)
        return user.name + " lies over it. Unmount that, and detach it with `losetup -d`";
    } else if (user.writes || others == Others::kKeepOut) {
      return user.name + " has it open";
    }
  }
  return unseen;
}

// A search may outlast the patience, and its user may leave meanwhile. So a look must begin late to refuse.
void UseCheck::require_unused(const fs::path& path, Others others) {
  for (Instant began = Instant::clock::now(); const auto why = objection(path, others);
       began = Instant::clock::now()) {
    if (!deadline_ || why->find(kFinisherName) != std::string::npos)
      deadline_ = Instant::clock::now() + kPatience;
    if (began > *deadline_) throw Error(ErrorCode::kExists, "{} is in use: {}", path.string(), *why);
    std::this_thread::sleep_for(kPause);
    users_.reset();
  }
}

}  // namespace varve
