// Sends a small read to the store several times at once, and takes the first answer. Opening a moment is a
// chain of such reads, each of which waits for the slowest of its round, or for a retry.
#pragma once

#include "history/reading_store.h"

namespace varve {

class HedgedStore : public ReadingStore {
 public:
  // The spare copies may ask for `allowance` bytes, which is earned back in half a minute.
  HedgedStore(ObjectStore& store, uint64_t allowance)
      : store_(store), allowance_(static_cast<double>(allowance)) {}

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;

  ObjectStore& store_;
  double allowance_;
  double spent_ = 0;
  Instant counted_at_ = now();
};

}  // namespace varve
