#include <cstdlib>

#include "cli/command.h"
#include "cli/first_process.h"
#include "host/splitter/finisher.h"

int main(int argc, char** argv) {
  constexpr std::string_view kAsFinisher = "--varve-finisher";
  if (argc == 2 && argv[1] == kAsFinisher) {
    varve::splitter::run_finisher();
    std::_Exit(0);  // It has nothing to flush, and a leak check fails if its splitter is being traced.
  }
  varve::cli::leave_init_as_first_process();
  varve::splitter::use_finisher({"/proc/self/exe", std::string(kAsFinisher)});
  return varve::cli::run_program(argc, argv);
}
