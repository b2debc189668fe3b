// A package replaces the program before the cluster is switched to the new release. A process that restarted
// in between could do no work, so the program that runs is kept in its own directory, and is run again.
#pragma once

#include <filesystem>
#include <vector>

#include "base/io/held_process.h"

namespace varve {

// Copies the program of that process, even if its file has been deleted. It blocks.
void keep_program(const HeldProcess& process, const std::filesystem::path& directory);

// False in a process that is the kept program.
bool has_kept_program(const std::filesystem::path& directory);

std::vector<std::string> own_command_line();

// This process becomes it, with the same arguments. Returns, with a warning, only if it cannot.
void run_kept_program(const std::filesystem::path& directory);

void forget_kept_program(const std::filesystem::path& directory);

}  // namespace varve
