#include "base/io/kept_program.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/io/descriptor.h"
#include "base/util/defer.h"
#include "base/util/error.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFile = "old-program";
constexpr const char* kIsKept = "VARVE_IS_OLD_PROGRAM";

}  // namespace

void keep_program(const HeldProcess& process, const fs::path& directory) {
  const std::shared_ptr<Descriptor> open = process.open_program();
  const fs::path program = fmt::format("/proc/self/fd/{}", open->number());
  const fs::path part = directory / fmt::format("{}.{}", kFile, ::getpid());
  const Defer tidy([&] { ::unlink(part.c_str()); });
  try {
    if (fs::space(directory).available < 2 * fs::file_size(program))
      throw Error(ErrorCode::kNoSpace, "{} has too little room for the running program", directory.string());
    fs::copy_file(program, part, fs::copy_options::overwrite_existing);
    fs::permissions(part, fs::perms::owner_all);
    Descriptor(part, O_RDONLY).sync();
    fs::rename(part, directory / kFile);
  } catch (const fs::filesystem_error& error) {
    throw Error(ErrorCode::kFailed, "cannot keep the running program: {}", error.what());
  }
}

// Whoever else may write the directory must not choose what this user runs.
bool has_kept_program(const fs::path& directory) {
  struct stat facts{};
  return std::getenv(kIsKept) == nullptr &&  // NOLINT(concurrency-mt-unsafe)
         ::lstat((directory / kFile).c_str(), &facts) == 0 && S_ISREG(facts.st_mode) &&
         facts.st_uid == ::geteuid() && (facts.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

std::vector<std::string> own_command_line() {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  return words;
}

void run_kept_program(const fs::path& directory) {
  const fs::path program = directory / kFile;
  std::vector<std::string> words = own_command_line();
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  spdlog::info("the cluster still runs the old release, so this process runs {}", program.string());
  ::setenv(kIsKept, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  ::execv(program.c_str(), arguments.data());
  spdlog::warn("cannot run it: {}", std::generic_category().message(errno));
}

void forget_kept_program(const fs::path& directory) { ::unlink((directory / kFile).c_str()); }

}  // namespace varve
