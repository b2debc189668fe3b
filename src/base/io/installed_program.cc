#include "base/io/installed_program.h"

#include <sys/auxv.h>

namespace varve {

std::filesystem::path installed_program() {
  return reinterpret_cast<const char*>(::getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
}

bool is_still_installed() {
  std::error_code missing;
  return std::filesystem::equivalent(installed_program(), "/proc/self/exe", missing);
}

}  // namespace varve
