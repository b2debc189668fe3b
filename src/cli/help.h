// The layout of --help.
#pragma once

#include <CLI/CLI.hpp>

namespace varve::cli {

// Call the first before adding the commands, and the second after.
void use_plain_help(CLI::App& varve);
void sort_into_sections(CLI::App& varve);

}  // namespace varve::cli
