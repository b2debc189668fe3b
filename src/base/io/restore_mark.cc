#include "base/io/restore_mark.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <charconv>
#include <chrono>

#include "base/io/device_mark.h"

namespace varve {
namespace {

using std::chrono::nanoseconds;

constexpr const char* kAttribute = "user.varve.restored";

// Far longer than a change takes to set the file's time, and too short for a handover.
constexpr std::chrono::milliseconds kExtension{500};

std::string mark_for(const struct stat& facts) {
  return fmt::format("{}.{:09}", facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
}

nanoseconds since_1970() { return std::chrono::system_clock::now().time_since_epoch(); }

void set_mark(const std::filesystem::path& path, std::string_view extension) {
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) return;
  const std::string mark = mark_for(facts).append(extension);
  ::setxattr(path.c_str(), kAttribute, mark.data(), mark.size(), 0);
}

}  // namespace

void mark_as_restored(const std::filesystem::path& path) {
  set_mark(path, "");
  mark_device(path);
}

void extend_restore_mark(const std::filesystem::path& path) {
  set_mark(path, fmt::format(" {}", since_1970().count()));
}

bool is_as_restored(const Descriptor& file) {
  struct stat facts{};
  std::array<char, 64> stored{};
  const ssize_t length = ::fgetxattr(file.number(), kAttribute, stored.data(), stored.size());
  if (length <= 0 || ::fstat(file.number(), &facts) != 0) return false;
  const std::string_view mark(stored.data(), length);
  const size_t space = mark.find(' ');
  if (mark.substr(0, space) == mark_for(facts)) return true;
  if (space == std::string_view::npos) return false;
  int64_t extended = 0;
  std::from_chars(stored.data() + space + 1, stored.data() + length, extended);
  const nanoseconds modified =
      std::chrono::seconds(facts.st_mtim.tv_sec) + nanoseconds(facts.st_mtim.tv_nsec);
  return modified - kExtension < nanoseconds(extended) && nanoseconds(extended) < modified + kExtension;
}

}  // namespace varve
