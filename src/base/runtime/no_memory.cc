#include "base/runtime/no_memory.h"

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <new>

namespace varve {

void exit_for_want_of_memory() {
  std::fputs("varve: out of memory\n", stderr);
  std::_Exit(1);
}

void exit_on_uncaught_want_of_memory() {
  static const std::terminate_handler kUsual = std::set_terminate([] {
    try {
      if (std::current_exception()) throw;
    } catch (const std::bad_alloc&) {
      exit_for_want_of_memory();
    } catch (...) {  // NOLINT(bugprone-empty-catch): the usual handler names it.
    }
    kUsual();
  });
}

}  // namespace varve
