// New writes copy from the reducer's cache, which says nothing of what the store now holds. So the bases of
// commits are verified there, and a damaged one is condemned, which has its commit made again without it.
#pragma once

#include "node/catalogue/condemned.h"
#include "stored/format/bucket.h"

namespace varve {

// Hears of a pack that is damaged, and of a group that was about to lean on it.
using OnRottenBase = std::function<void(const std::string& group, PackId pack)>;

class BaseWatch {
 public:
  struct Commit {
    std::string group;
    std::set<PackId> bases;    // They are stored.
    Instant saved;             // All its writes were, by then.
    bool is_starving = false;  // Its group's leaders may not last long enough to wait.
  };

  virtual ~BaseWatch() = default;

  // A commit is about to lean on these, which are stored.
  virtual void begin(const std::string& /*group*/, const std::set<PackId>& /*bases*/) {}

  // Call it before the commit is decided.
  virtual Task<> wait_for(Commit commit) = 0;
};

// Verifies a base when a commit first leans on it, and again every few hours for as long as commits do. Where
// the store cannot verify in place, only a few are downloaded. The bucket's reads may throw kNoSpace.
std::unique_ptr<BaseWatch> watch_now_and_then(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten);

// A commit waits until each of its bases has been read since its writes were saved. It throws if that fails.
std::unique_ptr<BaseWatch> watch_every_commit(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten);

}  // namespace varve
