// Where a primary may hold writes that the log has not saved yet. No client may see those, or it could act
// on a write that history never gets. A reader asks after its read, since a write may begin during that.
//
// Any thread may call it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "host/splitter/primary.h"

namespace varve::splitter {

class UnsavedRanges {
 public:
  // Before the primary gets that batch. Places only rise.
  void add(uint64_t place, std::span<const Edit> edits);
  void remove(uint64_t place);

  // What is left will never be saved.
  void abandon(const Error& reason);

  // The last batch, up to `newest`, that a read of `range` must wait for. Throws if that is abandoned.
  std::optional<uint64_t> awaited_by(Range range, uint64_t newest = UINT64_MAX) const;

  // It blocks, but for no batch that is added later.
  void wait_out(Range range) const;

 private:
  std::optional<uint64_t> find(Range range, uint64_t newest) const;

  std::atomic<bool> is_empty_ = true;
  mutable std::mutex mutex_;  // Guards all below.
  mutable std::condition_variable changed_;
  std::vector<std::pair<uint64_t, Range>> ranges_;
  std::optional<Error> abandoned_;
};

// Reads as `source` does, but gives no unsaved write.
std::shared_ptr<const nbd::Source> without_unsaved(std::shared_ptr<const nbd::Source> source,
                                                   std::shared_ptr<const UnsavedRanges> unsaved);

}  // namespace varve::splitter
