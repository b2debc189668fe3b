#pragma once

#include <string>

#include "base/task.h"

namespace varve::splitter {

// The real Shell: /bin/sh, in a process group of its own, with its output on standard error.
Task<> run_in_shell(std::string command);

}  // namespace varve::splitter
