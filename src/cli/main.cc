#include "cli/command.h"
#include "cli/first_process.h"
#include "host/splitter/finisher.h"

int main(int argc, char** argv) {
  constexpr std::string_view kAsFinisher = "--varve-finisher";
  if (argc == 2 && argv[1] == kAsFinisher) {
    varve::splitter::run_finisher();
    return 0;
  }
  varve::cli::leave_init_as_first_process();
  varve::splitter::use_finisher({"/proc/self/exe", std::string(kAsFinisher)});
  return varve::cli::run_program(argc, argv);
}
