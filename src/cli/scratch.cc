#include "cli/scratch.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/io/local_disk.h"
#include "base/util/error.h"

namespace varve::cli {

std::filesystem::path scratch_parent(std::filesystem::path chosen) {
  if (!chosen.empty()) return chosen;
  return secure_getenv("TMPDIR") != nullptr ? secure_getenv("TMPDIR") : "/var/tmp";
}

ScratchFolder::ScratchFolder(std::filesystem::path parent) {
  const bool is_chosen = !parent.empty();
  parent = scratch_parent(std::move(parent));
  if (make_under(parent)) return;
  const std::string why = fmt::format("cannot make a scratch folder in {}: {}", parent.string(),
                                      std::generic_category().message(errno));
  if (is_chosen) throw Error(ErrorCode::kFailed, "{}", why);
  if (!make_under("/tmp") && !make_under("/dev/shm"))
    throw Error(ErrorCode::kFailed, "{}. Name a folder that can be written with --scratch", why);
  spdlog::info("{}. It uses {} instead, and --scratch names another place", why, path_.string());
}

bool ScratchFolder::make_under(const std::filesystem::path& parent) {
  std::string name = std::filesystem::absolute(parent) / "varve-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) return false;
  path_ = name;
  return true;
}

ScratchFolder::~ScratchFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

Task<std::unique_ptr<File>> open_scratch_file(std::filesystem::path parent) {
  const ScratchFolder folder(std::move(parent));
  LocalDisk disk(folder.path());
  co_return co_await disk.open("downloads");
}

}  // namespace varve::cli
