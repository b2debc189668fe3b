#pragma once

#include <CLI/App.hpp>

namespace varve::lab {

// up, status, start, store, down, add-node and credentials.
void add_estate_commands(CLI::App& app);

}  // namespace varve::lab
