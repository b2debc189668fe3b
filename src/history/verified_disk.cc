#include "history/verified_disk.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <charconv>

#include "base/io/identity.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAttribute = "user.varve.verified";

// The mark is this, and then the position.
std::string describe(const fs::path& image, std::string_view name) {
  std::error_code ignored;
  return fmt::format("{} {} {} ", name, identity_of(image),
                     fs::last_write_time(image, ignored).time_since_epoch().count());
}

}  // namespace

std::optional<Position> read_verified_mark(const fs::path& image, std::string_view name) {
  std::array<char, 512> room{};
  const ssize_t length = ::getxattr(image.c_str(), kAttribute, room.data(), room.size());
  const std::string_view mark(room.data(), std::max<ssize_t>(length, 0));
  const std::string expected = describe(image, name);
  Position position;
  if (!mark.starts_with(expected) ||
      std::from_chars(mark.begin() + expected.size(), mark.end(), position.value).ec != std::errc())
    return std::nullopt;
  return position;
}

void mark_verified(const fs::path& image, std::string_view name, Position position) {
  const std::string mark = describe(image, name) + std::to_string(position.value);
  ::setxattr(image.c_str(), kAttribute, mark.data(), mark.size(), 0);
}

}  // namespace varve
