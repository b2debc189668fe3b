#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace varve::cli {

void add_scratch_option(CLI::App& command, std::string& parent);

// A new, private folder that is removed with all that it holds.
class ScratchFolder {
 public:
  // Under `parent`, or else under $TMPDIR or /var/tmp, which unlike /tmp is seldom in memory.
  explicit ScratchFolder(std::filesystem::path parent = {});
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace varve::cli
