// The writes that the primary may hold though the log has not saved them. A read that overlaps one waits
// once it has its bytes, or an application could act on a write that history never gets.
#pragma once

#include <condition_variable>
#include <map>
#include <optional>

#include "host/splitter/primary.h"

namespace varve::splitter {

// Any thread may call it.
class EarlyWrites {
 public:
  // Batches are named by their places in the line of answers.
  void add(uint64_t batch, std::span<const Edit> edits);
  void remove(uint64_t batch);

  // Those that are left will never be saved.
  void fail(const Error& reason);

  std::vector<uint64_t> batches_in(Range range) const;

  // These two throw if one will never be saved. The second blocks.
  bool has(uint64_t batch) const;
  void wait_for(Range range) const;

 private:
  bool has_with_lock(uint64_t batch) const;

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::multimap<uint64_t, Range> ranges_;
  std::optional<Error> failure_;
};

// Reads `source`, and waits for the writes that it may have seen.
std::shared_ptr<const nbd::Source> only_saved(std::shared_ptr<const nbd::Source> source,
                                              std::shared_ptr<const EarlyWrites> early);

}  // namespace varve::splitter
