#pragma once

#include <CLI/App.hpp>

namespace varve::lab {

void add_load_command(CLI::App& app);

}  // namespace varve::lab
