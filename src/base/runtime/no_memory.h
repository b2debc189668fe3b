#pragma once

namespace varve {

[[noreturn]] void exit_for_want_of_memory();

// From now on a failed allocation that nothing can catch, as in a library's callback, does that too.
void exit_on_uncaught_want_of_memory();

}  // namespace varve
