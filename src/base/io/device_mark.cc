#include "base/io/device_mark.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <array>
#include <charconv>

#include "base/io/identity.h"

namespace varve {
namespace {

constexpr const char* kAttribute = "trusted.varve.restored";

// A node can outlast its device, as a loop device's does.
std::optional<std::string> prefix_for(const std::filesystem::path& path) {
  std::error_code ignored;
  const std::string identity = std::filesystem::is_block_file(path, ignored) ? identity_of(path) : "";
  return identity.empty() ? std::nullopt : std::optional(identity + " at ");
}

}  // namespace

void mark_device(const std::filesystem::path& path) {
  const std::optional<std::string> prefix = prefix_for(path);
  if (!prefix) return;
  const Duration time = std::chrono::system_clock::now().time_since_epoch();
  const std::string mark = fmt::format("{}{}", *prefix, time.count());
  ::setxattr(path.c_str(), kAttribute, mark.data(), mark.size(), 0);
}

void unmark_device(const std::filesystem::path& path) { ::removexattr(path.c_str(), kAttribute); }

std::optional<Timestamp> device_marked_at(const std::filesystem::path& path) {
  const std::optional<std::string> prefix = prefix_for(path);
  std::array<char, 256> mark{};
  const ssize_t length = ::getxattr(path.c_str(), kAttribute, mark.data(), mark.size());
  if (!prefix || length <= 0 || !std::string_view(mark.data(), length).starts_with(*prefix)) return {};
  int64_t time = 0;
  std::from_chars(mark.data() + prefix->size(), mark.data() + length, time);
  return Timestamp(Duration(time));
}

}  // namespace varve
