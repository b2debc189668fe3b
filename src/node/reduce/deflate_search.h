// Finds deflate streams by their gzip, zlib and zip headers, and follows them from write to write, across a
// file's extents, and into later batches.
//
// Following a stream is a guess, and a wrong one costs bytes only: a fold needs nothing outside itself.
#pragma once

#include "node/reduce/deflate_follower.h"

namespace varve {

// What a batch leaves to the next. It holds on to no write.
struct DeflateLeftovers {
  std::vector<DeflateCut> cuts;

  // Parts of a file may come early. They are stored as they came, but its stream leads through them.
  std::vector<Track::Leg> strays;

  bool empty() const { return cuts.empty() && strays.empty(); }
};

struct DeflateFindings {
  std::vector<DeflateSection> sections;
  DeflateLeftovers unfinished;
  uint64_t work = 0;  // As FoldWriter's.
};

// For one volume. `unfinished` are those of its last batch. It stops after `most_text`.
DeflateFindings find_deflate(std::span<const Track> tracks, DeflateLeftovers unfinished, size_t most_text);

std::optional<FoundFold> unfold(const DeflateSection& section, fold::FoldWriter& writer,
                                fold::Expansion& stream);

}  // namespace varve
