#pragma once

#include <optional>

#include "node/reduce/stand_ins.h"

namespace varve {

constexpr uint32_t kMaxBlock = 64 * kKiB;

// A piece is verified whole, so a longer one slows a small read. A shorter one enlarges the timeline.
constexpr uint32_t kMaxPiece = 4 * kMaxBlock;

// A piece is about as long as its first fold, within these, since a read needs all of its folds.
constexpr uint32_t kLeastFoldedPiece = 8 * kKiB;
constexpr uint32_t kMaxFoldedPiece = kMaxBlock;

// Of a piece and the contents of its folds together.
constexpr uint32_t kMaxPieceWithFolds = 12 * kMiB;

// A range of a block that an earlier block of its lane holds, or a frame from before the lane.
struct EarlyMatch {
  uint32_t begin = 0;
  uint32_t end = 0;
  const StandIn* block = nullptr;
  CachedFrame::Base frame;
  int64_t offset = 0;  // There, of the block's first byte.
  bool is_fine = false;
};

// A write or a fold's content, or a part of a long one: what is matched at a time.
struct Block {
  uint64_t volume = 0;  // Any number that tells volumes apart. A clash costs bytes only.
  uint64_t address = 0;
  ByteView content;
  std::vector<Anchor> anchors;
  bool may_copy = true;
  bool is_unfolded = false;                              // Then it has no address.
  std::optional<std::vector<EarlyMatch>> early_matches;  // If it has been compared with those.
  std::shared_ptr<StandIn> stand_in;
};

constexpr uint32_t kAddressPage = 4 * kKiB;

// Calls `visit` with the key of each page that the block touches, and where that page begins in the block.
void for_each_page(const Block& block, const auto& visit) {
  if (block.is_unfolded) return;
  for (uint64_t page = block.address / kAddressPage;
       page * kAddressPage < block.address + block.content.size(); ++page) {
    const uint64_t mixed = (block.volume * 0xd6e8feb86659fd93 + page) * 0x9e3779b97f4a7c15;
    visit((mixed ^ mixed >> 32) * 0xd6e8feb86659fd93,
          static_cast<int64_t>(page * kAddressPage - block.address));
  }
}

}  // namespace varve
