// Memory for frames' literals, handed out end to end from huge pages. Frames leave the cache in the order in
// which they came, so slabs fall empty whole, a batch's at a time. They are kept for the next batch, since
// fresh pages would cost more than filling them. Any thread may use it.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/util/bytes.h"
#include "node/reduce/huge_buffer.h"

namespace varve {

class Slabs {
 public:
  static constexpr size_t kSize = 16 * kMiB;

  // The free end of a slab. The slab stays for as long as any pointer into it does.
  struct Room {
    std::shared_ptr<uint8_t> data;
    size_t size = 0;
  };

  // Empty slabs are kept up to `most_spare` bytes, and at least one.
  explicit Slabs(size_t most_spare) : spares_(std::make_shared<Spares>(most_spare / kSize)) {}

  // At least `size` bytes. Frames that grow side by side each have a slab of their own.
  Room take(size_t size) {
    const std::lock_guard lock(mutex_);
    while (!open_.empty()) {
      Room room = std::move(open_.back());
      open_.pop_back();
      if (room.size >= size) return room;
    }
    const std::shared_ptr<HugeBuffer> slab(spares_->take().release(), [spares = spares_](HugeBuffer* empty) {
      spares->keep(std::unique_ptr<HugeBuffer>(empty));
    });
    return {{slab, slab->data()}, kSize};
  }

  // Gives back all but its first `used` bytes.
  void give_back(const Room& room, size_t used) {
    const std::lock_guard lock(mutex_);
    open_.push_back({{room.data, room.data.get() + used}, room.size - used});
  }

 private:
  class Spares {
   public:
    explicit Spares(size_t most) : most_(most) {}

    std::unique_ptr<HugeBuffer> take() {
      const std::lock_guard lock(mutex_);
      if (kept_.empty()) return std::make_unique<HugeBuffer>(kSize);
      std::unique_ptr<HugeBuffer> slab = std::move(kept_.back());
      kept_.pop_back();
      return slab;
    }

    void keep(std::unique_ptr<HugeBuffer> slab) {
      const std::lock_guard lock(mutex_);
      if (kept_.empty() || kept_.size() < most_) kept_.push_back(std::move(slab));
    }

   private:
    const size_t most_;
    std::mutex mutex_;
    std::vector<std::unique_ptr<HugeBuffer>> kept_;
  };

  std::shared_ptr<Spares> spares_;
  std::mutex mutex_;
  std::vector<Room> open_;
};

}  // namespace varve
