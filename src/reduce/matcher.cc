#include "reduce/matcher.h"

#include <cstring>

namespace varve {
namespace {

// Chunks average 4 KiB.
bool is_cut(const Anchor& anchor) { return anchor.key % 16 == 0; }

}  // namespace

bool Matcher::try_chunk(ByteView content, Match chunk) {
  CachedFrame* frame = chunk.origin.frame;
  const int64_t from = chunk.origin.offset + chunk.begin;
  const uint32_t size = chunk.end - chunk.begin;
  if (frame == nullptr || size == 0 || from < 0 || from + size > frame->frame.length()) return false;
  const uint8_t* theirs = cache_.read(*frame, from, size, scratch_.data());
  if (theirs == nullptr || std::memcmp(theirs, &content[chunk.begin], size) != 0) return false;
  chosen_.push_back(chunk);
  return true;
}

// A chunk is looked for after the one before it, and then by any anchor at its edges.
std::span<const Match> Matcher::match(const Block& block) {
  chosen_.clear();
  const auto origin_by = [&](const Anchor& anchor) {
    const Place place = cache_.find(cache_.anchors(), anchor.key);
    return Place{place.frame, place.offset - anchor.offset};
  };
  const auto size = static_cast<uint32_t>(block.content.size());
  uint32_t begin = 0;
  Place by_anchor = block.anchors.empty() ? Place{} : origin_by(block.anchors.front());
  const auto end_chunk = [&](uint32_t end) {
    if (!try_chunk(block.content, {begin, end, carried_})) {
      carried_ = try_chunk(block.content, {begin, end, by_anchor}) ? by_anchor : Place{};
    }
    begin = end;
  };
  for (const Anchor& anchor : block.anchors) {
    if (!is_cut(anchor) || anchor.offset < begin + kKiB) continue;
    end_chunk(anchor.offset);
    by_anchor = origin_by(anchor);
  }
  end_chunk(size);
  carried_.offset += size;
  return chosen_;
}

void Matcher::remember(const Block& block, Place place) {
  for (const Anchor& anchor : block.anchors) {
    cache_.anchors().put(anchor.key, {place.frame, place.offset + anchor.offset});
  }
}

}  // namespace varve
