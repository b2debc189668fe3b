#include "base/aligned.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>

namespace varve {
namespace {

// The kernel pins a huge page in one step, and hands it to the device as one piece.
constexpr size_t kHugePage = 2 * kMiB;
constexpr size_t kMaxKeptPages = 8;

struct FreePages {
  void operator()(uint8_t* pages) const { operator delete(pages, std::align_val_t(kHugePage)); }
};
using Pages = std::unique_ptr<uint8_t, FreePages>;

Pages allocate(size_t size) {
  Pages pages(static_cast<uint8_t*>(operator new(size, std::align_val_t(kHugePage))));
  madvise(pages.get(), size, MADV_HUGEPAGE);
  return pages;
}

class PageStack {
 public:
  std::shared_ptr<uint8_t> borrow() {
    return {take().release(), [this](uint8_t* page) { give_back(Pages(page)); }};
  }

 private:
  Pages take() {
    const std::lock_guard lock(mutex_);
    if (kept_.empty()) return allocate(kHugePage);
    Pages page = std::move(kept_.back());
    kept_.pop_back();
    return page;
  }

  void give_back(Pages page) {
    const std::lock_guard lock(mutex_);
    if (kept_.size() < kMaxKeptPages) kept_.push_back(std::move(page));
  }

  std::mutex mutex_;
  std::vector<Pages> kept_;
};

}  // namespace

Bytes aligned_copy(const Chain& content) {
  static PageStack stack;
  const size_t size = size_of(content);
  const std::shared_ptr<uint8_t> memory = size <= kHugePage ? stack.borrow() : allocate(size);
  uint8_t* out = memory.get();
  for (const Bytes& piece : content) out = std::copy_n(piece.data(), piece.size(), out);
  return {memory, {memory.get(), size}};
}

Bytes read_aligned(const Descriptor& file, uint64_t offset, size_t length) {
  const size_t skipped = offset % kDirectAlignment;
  const size_t size = (skipped + length + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
  Buffer buffer(size + kDirectAlignment);
  const size_t start = -reinterpret_cast<uintptr_t>(buffer.data()) % kDirectAlignment;
  const size_t count = file.read_into(buffer.span().subspan(start, size), offset - skipped);
  return buffer.share(start + skipped, std::min(length, count - std::min(count, skipped)));
}

}  // namespace varve
