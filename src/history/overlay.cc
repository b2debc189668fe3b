#include "history/overlay.h"

#include <algorithm>

#include "base/runtime/offload.h"

namespace varve {
namespace {

// A file system limits the size of each file.
constexpr uint64_t kPartSize = 1024 * kGiB;

}  // namespace

Overlay::Overlay(const std::filesystem::path& image, uint64_t size)
    : image_(image, std::min(size, kPartSize)) {}

Task<Bytes> Overlay::read(Range range) {
  return offload(Pool::kBlocking, [this, range] {
    Chain parts;
    for_each_part(range, [&](Image& image, Range part, uint64_t at) {
      parts.push_back(image.file().read(at, part.length));
    });
    return flatten(parts);
  });
}

Task<> Overlay::write(uint64_t offset, Bytes content) {
  co_await change({offset, content.size()}, [&](Image& image, Range part, uint64_t at) {
    image.file().write(at, {content.slice(part.offset - offset, part.length)});
  });
}

Task<> Overlay::zero(uint64_t offset, uint64_t length) {
  return change({offset, length}, [](Image& image, Range part, uint64_t at) { image.zero(at, part.length); });
}

Task<> Overlay::change(Range range, UsePart make) {
  const auto turn = co_await changing_.acquire();
  co_await offload(Pool::kBlocking, [&] { for_each_part(range, make); });
  changed_.add(range);
}

void Overlay::for_each_part(Range range, const UsePart& use) {
  for (uint64_t at = range.offset; at < range.end();) {
    const uint64_t number = at / kPartSize;
    const uint64_t offset = at % kPartSize;
    const Range part{at, std::min(range.end() - at, kPartSize - offset)};
    Image* image = &image_;
    if (number > 0) {
      const std::lock_guard lock(making_parts_);
      image = &later_parts_.try_emplace(number, fmt::format("{}.{}", path().string(), number), kPartSize)
                   .first->second;
    }
    use(*image, part, offset);
    at = part.end();
  }
}

}  // namespace varve
