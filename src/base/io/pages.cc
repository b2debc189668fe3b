#include "base/io/pages.h"

#include <sys/mman.h>

namespace varve {
namespace {

constexpr size_t kSmallPage = 4 * kKiB;
constexpr Duration kKeptFor = 20s;

}  // namespace

Buffer allocate_pages(size_t size) {
  constexpr std::align_val_t kAlignment{kHugePage};
  auto* pages = static_cast<uint8_t*>(operator new(size, kAlignment));
  madvise(pages, size, MADV_HUGEPAGE);
  return {{pages, [](uint8_t* unused) { operator delete(unused, kAlignment); }}, size};
}

Buffer PageStack::borrow() {
  Buffer page = take();
  return {{page.data(), [this, page](uint8_t* /*data*/) { give_back(page); }}, kHugePage};
}

Buffer PageStack::take() {
  if (const std::lock_guard lock(mutex_); !kept_.empty()) {
    Buffer page = std::move(kept_.back().page);
    kept_.pop_back();
    return page;
  }
  Buffer page = allocate_pages(kHugePage);
  for (size_t at = 0; at < kHugePage; at += kSmallPage) page.data()[at] = 0;
  return page;
}

void PageStack::give_back(Buffer page) {
  free_unused();
  const std::lock_guard lock(mutex_);
  kept_.push_back({std::move(page), Instant::clock::now()});
}

void PageStack::free_unused() {
  const Instant time = Instant::clock::now();
  std::vector<Kept> unused;  // Freed after the lock.
  const std::lock_guard lock(mutex_);
  for (; !kept_.empty() && time - kept_.front().since > kKeptFor; kept_.pop_front())
    unused.push_back(std::move(kept_.front()));
}

PageStack& PageStack::for_shipping() {
  static PageStack stack;
  return stack;
}

Buffer short_lived_buffer(size_t size) {
  if (size > kHugePage / 2) return Buffer(size);
  thread_local Buffer rest(0);
  if (rest.size() < size) rest = PageStack::for_shipping().borrow();
  return rest.cut_front(size);
}

}  // namespace varve
