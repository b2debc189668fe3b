#include "node/reduce/stand_ins.h"

#include "node/reduce/block.h"

namespace varve {

void give_stand_ins(std::span<Block* const> blocks) {
  struct Entry {
    uint32_t block = 0;
    uint16_t offset = 0;
    uint16_t check = 0;  // Odd, unless it is empty.
  };
  static_assert(kMaxBlock - 1 <= UINT16_MAX);
  size_t anchors = 0;
  for (const Block* block : blocks) anchors += block->anchors.size();
  std::vector<Entry> table((4 * anchors) + 1);
  const auto entry_of = [&](uint64_t key) -> Entry& { return table[(key >> 32) * table.size() >> 32]; };
  const auto check_of = [](uint64_t key) { return static_cast<uint16_t>((key >> 16) | 1); };

  for (uint32_t index = 0; index < blocks.size(); ++index) {
    Block& block = *blocks[index];
    for (const Anchor& anchor : block.anchors) __builtin_prefetch(&entry_of(anchor.key));
    StandIn& own = *(block.stand_in = std::make_shared<StandIn>());
    own.lane = CachedFrame::kStandIn;
    own.inputs.push_back({0, block.content});
    own.frame.steps.push_back({.length = static_cast<uint32_t>(block.content.size())});
    own.earlier.reserve(block.anchors.size());
    for (const Anchor& anchor : block.anchors) {
      const Entry last = entry_of(anchor.key);
      own.earlier.push_back(last.check == check_of(anchor.key)
                                ? Place{blocks[last.block]->stand_in.get(), last.offset}
                                : Place{});
    }
    for (const Anchor& anchor : block.anchors)
      entry_of(anchor.key) = {index, static_cast<uint16_t>(anchor.offset), check_of(anchor.key)};
  }
}

}  // namespace varve
