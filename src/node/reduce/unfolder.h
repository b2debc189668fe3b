// Finds the compressed blocks in a node's batches, and unfolds as many as repay the CPU. Heavy work is off
// the loop.
#pragma once

#include <list>

#include "base/util/token_bucket.h"
#include "node/reduce/deflate_search.h"
#include "node/reduce/habits.h"
#include "node/reduce/suspects.h"

namespace varve {

class Unfolder {
 public:
  // A batch's folds hold about `most_content` at most, or three times its bytes if that is more. `disk` is
  // for the suspects. All calls together keep at most `cores` busy.
  explicit Unfolder(size_t most_content, Disk* disk = nullptr, size_t cores = 8)
      : most_content_(most_content), cores_(cores), suspects_(disk) {}

  // Calls may overlap, and are made in the order of their writes. With `cores`, it keeps about so many busy
  // at most, and the volumes that save most for their work are served first. Each fold has been refolded and
  // compared. Two may cover the same bytes. While the cores are the limit, copies keep their deflate streams:
  // data at rest seldom repeats that text, and only a codec that takes more time still would gain by it.
  Task<std::vector<FoundFold>> unfold(std::span<const HostWrite> writes, std::optional<double> cores,
                                      bool cores_are_the_limit = false);

  // What a volume's folds turned out to save.
  void saved(uint64_t volume, size_t bytes) { habits_.of(volume).saved(bytes); }

 private:
  class Pass;

  size_t most_content_;
  size_t cores_;
  Semaphore working_{cores_};
  std::list<Pass*> passes_;  // The oldest first.
  Signal followed_;
  Suspects suspects_;
  Habits habits_;
  std::list<std::pair<uint64_t, DeflateLeftovers>> unfinished_;  // By volume, the latest last.
  TokenBucket spare_work_{0, std::numeric_limits<double>::max()};
};

}  // namespace varve
