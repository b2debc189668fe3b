// The writes of a captured stream. See bench/streams/README.md.
#pragma once

#include <filesystem>

#include "node/reduce/reducer.h"

namespace varve::bench {

struct Stream {
  std::vector<HostWrite> base;  // As a first copy would send it.
  std::vector<HostWrite> writes;
};

// `name` is a volume of `folder`, or else `name`1 and `name`2 are. `a+b` gives both streams at once.
Stream load_stream(const std::filesystem::path& folder, const std::string& name);

// Cuts each write into writes of at most `size` bytes.
std::vector<HostWrite> split(const std::vector<HostWrite>& writes, size_t size);

// Cuts the writes in time into `parts`, which run at once, as groups of their own.
std::vector<HostWrite> side_by_side(const std::vector<HostWrite>& writes, size_t parts);

}  // namespace varve::bench
