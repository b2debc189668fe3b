// What a splitter's own edits have lately left on the pages that the next start will check. The log explains
// such changes too, unless it has lost them.
#pragma once

#include "host/splitter/known_pages.h"

namespace varve::splitter {

class OwnPages {
 public:
  // Around each batch of edits, one at a time.
  void before_edits(std::span<const Edit> edits);
  void after_edits();

  // Reads those of `known` that were edited since the last call.
  bool has_edits() const { return !edited_.empty(); }
  Task<> read(Primary& primary, std::vector<Range> known);

  // The primary has been synced, so an earlier version would show that it has gone back.
  void forget_versions();

  // A page may be there in several, since any of them can have reached the disk.
  const std::vector<Page>& versions() const { return versions_; }

 private:
  void keep(const Page& version);

  std::vector<Range> editing_;
  std::vector<Range> edited_;
  std::vector<Page> versions_;  // The oldest first.
  uint64_t syncs_ = 0;
};

}  // namespace varve::splitter
