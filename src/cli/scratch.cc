#include "cli/scratch.h"

#include <cstdlib>

#include "base/error.h"

namespace varve::cli {

void add_scratch_option(CLI::App& command, std::string& parent) {
  command.add_option("--scratch", parent, "Where changes to the copies go, if not in $TMPDIR or /var/tmp")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory);
}

ScratchFolder::ScratchFolder(std::filesystem::path parent) {
  if (parent.empty()) parent = secure_getenv("TMPDIR") != nullptr ? secure_getenv("TMPDIR") : "/var/tmp";
  std::string name = std::filesystem::absolute(parent) / "varve-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make a scratch folder in " + parent.string());
  path_ = name;
}

ScratchFolder::~ScratchFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace varve::cli
