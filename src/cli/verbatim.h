// Makes CLI11 hand each word to a command as it was typed. Left alone, it reads `[a,b]` as a list of two.
#pragma once

#include <CLI/CLI.hpp>

namespace varve::cli {

// As CLI::App::parse(), with `words` in their order. A value that could have been left out must not be empty:
// that is a shell's unset variable, and would pass for the default.
void parse_verbatim(CLI::App& program, std::vector<std::string> words);

// A word of CLI::App::remaining(), as it was typed.
std::string as_typed(std::string word);

}  // namespace varve::cli
