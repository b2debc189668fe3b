#include "base/io/restore_mark.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>

namespace varve {
namespace {

constexpr const char* kAttribute = "user.varve.restored";

std::string mark_for(const struct stat& facts) {
  return fmt::format("{}.{:09}", facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
}

}  // namespace

void mark_as_restored(const std::filesystem::path& path) {
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) return;
  const std::string mark = mark_for(facts);
  ::setxattr(path.c_str(), kAttribute, mark.data(), mark.size(), 0);
}

bool is_as_restored(const Descriptor& file) {
  struct stat facts{};
  std::array<char, 32> mark{};
  const ssize_t length = ::fgetxattr(file.number(), kAttribute, mark.data(), mark.size());
  return length > 0 && ::fstat(file.number(), &facts) == 0 &&
         std::string_view(mark.data(), length) == mark_for(facts);
}

}  // namespace varve
