#pragma once

#include "base/io/scratch_file.h"
#include "stored/pack/pack_reader.h"
#include "stored/timeline/block_cache.h"

namespace varve {

class LimitedReader;

// A bucket, and the caches that all its readers in one process share. They stay near `memory`.
struct Archive {
  Archive(Bucket stored, size_t memory, Urgency urgency = Urgency::kData)
      : bucket(stored), blocks(stored, memory / 8), packs(stored.store, stored.key, memory, urgency) {}

  // Lets its readers keep files in `folder`, where others have been `promised` some room. Call it before any
  // read.
  void use_scratch(std::filesystem::path folder, uint64_t promised = 0) {
    packs.scratch().emplace(folder, promised);
    make_scratch = [folder = std::move(folder), promised] {
      return std::make_unique<ScratchFile>(folder, promised);
    };
  }

  std::function<std::unique_ptr<ScratchFile>()> make_scratch = [] { return nullptr; };
  Bucket bucket;
  BlockCache blocks;
  PackReader packs;
  LimitedReader* limited = nullptr;  // Set for someone who is limited to groups, and so can open no pack.
};

}  // namespace varve
