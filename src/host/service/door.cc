#include "host/service/door.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/runtime/background.h"
#include "base/runtime/runtime.h"
#include "base/util/error.h"

namespace varve::service {
namespace {

constexpr size_t kTokenSize = 16;

std::string draw_token() { return fmt::format("{:0{}x}", runtime().random(), kTokenSize); }

// A copy of the directory has another.
std::string name_of(const std::filesystem::path& directory, std::string_view token) {
  struct stat facts{};
  if (::stat(directory.c_str(), &facts) != 0) throw_errno("cannot inspect " + directory.string());
  return fmt::format("varve-protect:{}:{}:{}", facts.st_dev, facts.st_ino, token);
}

}  // namespace

Task<std::shared_ptr<Descriptor>> open_door(Disk& state, std::filesystem::path directory, const char* file) {
  std::string token = draw_token();
  std::shared_ptr<Descriptor> door = LocalLink::listen(name_of(directory, token));
  co_await state.overwrite(file, Bytes(std::move(token)));  // That works on a full disk too.
  co_return door;
}

Task<std::shared_ptr<Descriptor>> open_door_unlocked(std::filesystem::path directory, const char* file) {
  auto open = [directory, file, token = draw_token()] {
    std::shared_ptr<Descriptor> door = LocalLink::listen(name_of(directory, token));
    Descriptor(directory / file, O_WRONLY | O_CREAT | O_NOFOLLOW).write_from(as_view(token), 0);
    return door;
  };
  co_return co_await in_background(std::move(open));
}

std::unique_ptr<LocalLink> knock(const std::filesystem::path& directory, const char* file) {
  try {
    const Bytes token = Descriptor(directory / file, O_RDONLY).read(0, kTokenSize);
    return LocalLink::connect(name_of(directory, token.text()));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return nullptr;
  }
}

}  // namespace varve::service
