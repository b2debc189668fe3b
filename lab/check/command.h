#pragma once

#include <CLI/App.hpp>

namespace varve::lab {

void add_check_command(CLI::App& app);

}  // namespace varve::lab
