// zstd reports want of memory as it reports bad input.
#pragma once

#include <zstd.h>
#include <zstd_errors.h>

#include <new>

namespace varve {

// Returns `result`, unless it says that memory has run out.
inline size_t unless_out_of_memory(size_t result) {
  if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  return result;
}

// For a context that has just been made.
template <class Context>
Context* unless_out_of_memory(Context* context) {
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

}  // namespace varve
