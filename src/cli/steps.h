#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>

namespace varve::cli {

// Prints each new step of a long job to standard error.
inline std::function<void(const std::string&)> show_steps() {
  return [last = std::string()](const std::string& step) mutable {
    if (step != last) fmt::print(stderr, "{}...\n", last = step);
  };
}

}  // namespace varve::cli
