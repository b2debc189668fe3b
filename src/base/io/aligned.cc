#include "base/io/aligned.h"

#include "base/io/pages.h"

namespace varve {
namespace {

Buffer allocate_blocks(size_t size) {
  constexpr std::align_val_t kAlignment{kDirectAlignment};
  auto* blocks = static_cast<uint8_t*>(operator new(size, kAlignment));
  return {{blocks, [](uint8_t* unused) { operator delete(unused, kAlignment); }}, size};
}

}  // namespace

// The kernel pins a huge page in one step, and hands it to the device as one piece.
Bytes aligned_copy(const Chain& content) {
  static PageStack stack;
  const size_t size = size_of(content);
  Buffer memory = size < kLargeCopy   ? allocate_blocks(size)
                  : size <= kHugePage ? stack.borrow()
                                      : allocate_pages(size);
  uint8_t* out = memory.data();
  for (const Bytes& piece : content) out = copy_bytes(piece, out);
  return memory.share(0, size);
}

Bytes read_aligned(const Descriptor& file, uint64_t offset, size_t length, size_t unit) {
  const size_t skipped = offset % unit;
  const size_t size = (skipped + length + unit - 1) / unit * unit;
  Buffer buffer(size + kDirectAlignment);
  const size_t start = -reinterpret_cast<uintptr_t>(buffer.data()) % kDirectAlignment;
  const size_t count = file.read_into(buffer.span().subspan(start, size), offset - skipped);
  return buffer.share(start + skipped, std::min(length, count - std::min(count, skipped)));
}

}  // namespace varve
