// New writes copy from the reducer's cache, which says nothing of what the store now holds. So a base is
// verified when a commit first leans on it, and again every few hours for as long as commits do.
#pragma once

#include "base/runtime/scope.h"
#include "base/util/token_bucket.h"
#include "node/catalogue/condemned.h"
#include "stored/format/bucket.h"

namespace varve {

// Hears of a pack that is damaged, and of a group that was about to lean on it.
using OnRottenBase = std::function<void(const std::string& group, PackId pack)>;

class BaseWatch {
 public:
  // The bucket's reads may throw kNoSpace. Where the store cannot verify in place, only a few are downloaded.
  BaseWatch(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten);

  // Begins on some of those that are due. They must be stored. A damaged one is condemned.
  void begin(const std::string& group, const std::set<PackId>& bases);

  // Until those that have begun have a verdict, or have taken too long.
  Task<> wait_for(const std::set<PackId>& bases);

 private:
  Task<> verify(std::string group, std::vector<PackId> packs);
  Task<> download(const std::string& group, PackId pack);

  Bucket bucket_;
  Condemned& condemned_;
  OnRottenBase on_rotten_;
  std::map<PackId, Instant> due_;
  std::map<PackId, Instant> awaited_until_;  // Those that have begun.
  TokenBucket downloads_;
  Semaphore downloading_{1};
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
