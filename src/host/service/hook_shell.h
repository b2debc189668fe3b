#pragma once

#include <filesystem>

#include "host/splitter/freezer.h"

namespace varve::service {

// The splitter::Shell of a real host, which is /bin/sh. `state` is the splitter's state directory.
Task<> run_in_shell(std::filesystem::path state, splitter::ShellCommand command);

}  // namespace varve::service
