#pragma once

#include <string>
#include <vector>

namespace varve {

// "; did you mean X?" for the candidate that `typed` is a slip of, or nothing.
std::string suggestion(std::string_view typed, const std::vector<std::string>& candidates);

}  // namespace varve
