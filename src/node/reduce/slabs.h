// Memory for frames' literals, handed out end to end from huge pages. Frames leave the cache in the order in
// which they came, so slabs fall empty whole, and one is kept to spare the kernel clearing the next.
// Any thread may use it.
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

  // At least `size` bytes. Frames that grow side by side each have a slab of their own.
  Room take(size_t size) {
    const std::lock_guard lock(mutex_);
    while (!open_.empty()) {
      Room room = std::move(open_.back());
      open_.pop_back();
      if (room.size >= size) return room;
    }
    const std::shared_ptr<HugeBuffer> slab(
        spare_->exchange(nullptr).release(),
        [spare = spare_](HugeBuffer* empty) { spare->exchange(std::unique_ptr<HugeBuffer>(empty)); });
    return {{slab, slab->data()}, kSize};
  }

  // Gives back all but its first `used` bytes.
  void give_back(const Room& room, size_t used) {
    const std::lock_guard lock(mutex_);
    open_.push_back({{room.data, room.data.get() + used}, room.size - used});
  }

 private:
  struct Spare {
    // Never gives null for null.
    std::unique_ptr<HugeBuffer> exchange(std::unique_ptr<HugeBuffer> given) {
      const std::lock_guard lock(mutex);
      if (!given && !slab) return std::make_unique<HugeBuffer>(kSize);
      return std::exchange(slab, std::move(given));
    }

    std::mutex mutex;
    std::unique_ptr<HugeBuffer> slab;
  };

  std::shared_ptr<Spare> spare_ = std::make_shared<Spare>();
  std::mutex mutex_;
  std::vector<Room> open_;
};

}  // namespace varve
