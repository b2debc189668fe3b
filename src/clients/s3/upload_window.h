// How many bytes may be on their way to the store at once. A proxy allows a request only so long, and uploads
// that share a thin link all take that long together. See journal/long-uploads.md.
#pragma once

#include "base/runtime/sync.h"
#include "base/util/bytes.h"

namespace varve {

class UploadWindow {
 public:
  // One attempt at an upload. It has its place until it is destroyed.
  class Turn {
   public:
    Turn(UploadWindow& window, uint64_t size);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    uint64_t load() const { return load_; }

    // The window becomes what the link carries in a third of the time that ended an upload.
    void arrived();

    // The other end has ended it. The window closes, so the next upload goes alone and measures the link.
    void was_cut();

   private:
    UploadWindow& window_;
    uint64_t size_;
    uint64_t load_;  // With those that were under way as it began.
    Instant began_ = now();
  };

  // S3's least, for all parts but the last.
  static constexpr uint64_t kPart = 5 * kMiB;

  explicit UploadWindow(uint64_t most) : most_(most) {}

  // First come, first served. One that is larger than the window goes alone. A small one needs no turn.
  Task<std::unique_ptr<Turn>> enter(uint64_t size);

  // Whether even alone it might be cut.
  bool needs_parts(uint64_t size) const { return is_narrowed() && size > std::max(limit_, kPart); }

 private:
  bool is_narrowed() const { return now() < narrowed_until_; }

  uint64_t most_;
  uint64_t under_way_ = 0;
  uint64_t limit_ = 0;  // This and the next count only while it is narrowed.
  Duration allowed_{};
  Instant narrowed_until_ = Instant::min();
  Semaphore door_{1};
  Signal changed_;
};

}  // namespace varve
