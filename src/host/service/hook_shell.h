#pragma once

#include "host/splitter/freezer.h"

namespace varve::service {

// The splitter::Shell of a real host, which is /bin/sh.
Task<> run_in_shell(splitter::ShellCommand command);

}  // namespace varve::service
