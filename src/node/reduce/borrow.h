// Brings frames that the index names from the store into the cache, so that new data can be compared with
// them. Nothing that the index says is trusted.
#pragma once

#include <map>

#include "base/util/token_bucket.h"
#include "node/reduce/frame_cache.h"
#include "stored/format/bucket.h"

namespace varve {

// For each frame, about how many bytes a batch shares with it.
using Evidence = std::map<FrameId, size_t>;

// Old frames have few hooks and some have none, so the neighbours of their hits count too.
Evidence weigh(std::span<const Hit> hits);

// At most `count` of the frames, those that share most first.
std::vector<std::pair<FrameId, size_t>> best_of(const Evidence& evidence, size_t count);

// Downloads cost money and time, so they come out of an allowance that the hosts' bytes earn. Only duplicates
// of what other nodes have stored are exempt, since no cache of this node could have held them.
class Borrower {
 public:
  struct Limits {
    size_t batch_size = 0;
    size_t memory = 0;  // For all the frames.
    size_t room = 0;    // What the caches have free. Frames that fit there need share less.
    Duration lag{};
    bool has_time = true;  // Without it, only what the batch waits for would arrive soon enough.
  };

  explicit Borrower(Bucket bucket);

  void earn(size_t host_bytes);
  void note_own(PackId pack) { own_writer_ = pack.writer; }

  // Fetches the frames that are worth it, best first, and leaves out those that are slow, missing or damaged.
  // A read that the link has no room for (kNoSpace) is tried again, while the lag is short.
  //
  // It returns what it has once `until_needed` ends. Only a batch that is largely other nodes' duplicates
  // waits on, since uploading those would take longer.
  Task<std::vector<OldFrame>> fetch(Evidence evidence, Limits limits, Task<> until_needed);

 private:
  class Round;

  void charge(size_t bytes);

  Bucket bucket_;
  uint64_t own_writer_ = 0;

  // Each download is taken from both, so the frames that share little stop first.
  TokenBucket for_duplicates_;
  TokenBucket for_similar_;
};

}  // namespace varve
