// Starts the process that tells an upgrade that this node is ready: see node/admin/upgrade_readiness.h.
#pragma once

#include "base/io/installed_program.h"
#include "base/io/kept_program.h"
#include "base/runtime/child.h"

namespace varve::cli {

constexpr const char* kWitnessVariable = "VARVE_IS_WITNESS";

// With `more`, this process's command line must be one of `varve node prepare`.
inline Child start_witness(const std::vector<std::string>& more = {}) {
  std::vector<std::string> words = own_command_line();
  words.at(0) = std::filesystem::absolute(installed_program());
  words.insert(words.end(), more.begin(), more.end());
  // Whoever reads this process's output must not wait for the witness to end.
  return Child(
      std::move(words),
      {.environment = {{kWitnessVariable, "1"}}, .output = "/dev/null", .inherited = own_environment()});
}

}  // namespace varve::cli
