#include "node/reduce/batch.h"

#include <numeric>

#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kShareSize = 8 * kMiB;
constexpr size_t kPackLiterals = 64 * kMiB;

// Of a fold's bytes, the share that zstd leaves of them, and of its text if that matches nothing.
struct Sealed {
  double as_it_came = 0;
  double unfolded = 0;
};
constexpr Sealed kSealedEntropyCoded{1, 1};
constexpr Sealed kSealedBlocks{0.85, 0.65};

void cut_into_blocks(Block rest, uint64_t thinning, std::vector<Block>& blocks) {
  for (size_t at = 0; at < rest.content.size(); at += kMaxBlock) {
    Block& block = blocks.emplace_back(rest);
    block.address += at;
    block.content = rest.content.subspan(at, std::min<size_t>(kMaxBlock, rest.content.size() - at));
    block.anchors = find_anchors(block.content);
    if (thinning > 1)
      std::erase_if(block.anchors, [&](const Anchor& anchor) { return (anchor.key & (thinning - 1)) != 0; });
  }
}

}  // namespace

// A write that a fold covers moves up behind the fold's first, since each frame that has a part of a fold
// needs all of its content.
Batch::Batch(std::vector<HostWrite> writes, std::vector<FoundFold> folds) : writes_(std::move(writes)) {
  std::vector<size_t> order(writes_.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<std::pair<size_t, size_t>> places(writes_.size());
  for (const size_t index : order) places[index].first = index;
  std::vector<std::vector<PartCover>> covers(writes_.size());
  size_t moves = 0;
  for (FoundFold& found : folds) {
    for (const Cover& cover : found.covers) {
      if (covers[cover.write].empty())
        places[cover.write] = {places[found.covers.front().write].first, ++moves};
      covers[cover.write].push_back({{cover.offset, cover.length}, folds_.size(), cover.from});
    }
    folds_.push_back({std::move(found.unfolded), found.is_entropy_coded});
  }
  std::ranges::sort(order, {}, [&](size_t index) {
    return std::tuple(writes_[index].group, writes_[index].volume, places[index]);
  });
  for (const size_t index : order) {
    std::ranges::stable_sort(covers[index], {}, &PartCover::range);
    std::span<const PartCover> rest = covers[index];
    const Range whole{0, writes_[index].content.size()};
    for (Range range; range.end() < whole.end();) {
      while (!rest.empty() && rest.front().range.end() <= range.end()) rest = rest.subspan(1);
      const bool is_folded = !rest.empty() && rest.front().range.offset < range.end() + kMaxPiece;
      const uint32_t length = is_folded
                                  ? std::clamp(std::bit_floor(folds_[rest.front().fold].unfolded.length),
                                               kLeastFoldedPiece, kMaxFoldedPiece)
                                  : kMaxPiece;
      range = whole.within({range.end(), length});
      add_part(index, range, rest);
    }
  }
  if (share_starts_.back() < parts_.size()) share_starts_.push_back(parts_.size());
}

void Batch::add_part(size_t write, Range left, std::span<const PartCover> covers) {
  Part& part = parts_.emplace_back(
      Part{write, static_cast<uint32_t>(left.offset), {.length = static_cast<uint32_t>(left.length)}});
  size_ += part.size = left.length;
  for (auto cover = covers.begin(); cover != covers.end() && cover->range.offset < left.end(); ++cover) {
    const Range range = cover->range.within(left);
    BatchFold& fold = folds_[cover->fold];
    const size_t content = fold.unfolded.content.size();
    if (range.empty() || part.size + content > kMaxPieceWithFolds) continue;
    part.covers.push_back(
        {range, cover->fold, static_cast<uint32_t>(cover->from + range.offset - cover->range.offset)});
    part.size += content;
    left = Range::between(range.end(), left.end());
    if (std::exchange(fold.is_scheduled, true)) continue;
    part.new_folds.push_back(cover->fold);
    size_ += content;
    unfolded_ += content;
  }
  if (size_ >= share_starts_.size() * kShareSize) share_starts_.push_back(parts_.size());
}

void Batch::scan(size_t share, uint64_t thinning) {
  for (size_t i = share_starts_[share]; i < share_starts_[share + 1]; ++i) {
    Part& part = parts_[i];
    const HostWrite& write = writes_[part.write];
    const ByteView content = write.content.view().subspan(part.offset, part.piece.length);
    if (part.covers.empty() && is_all_zero(content)) continue;
    part.piece.checksum = piece_checksum(content);
    if (content.size() > kSumBlock && (write.offset + part.offset) % kSumBlock == 0)
      append_block_sums(content, part.sums);
    size_t done = part.offset;
    const auto cut_until = [&](size_t end) {
      cut_into_blocks({volume_key(write),
                       write.offset + done,
                       write.content.view().first(end).subspan(done),
                       {},
                       !write.is_refresh},
                      thinning, part.blocks);
    };
    for (const PartCover& cover : part.covers) {
      cut_until(cover.range.offset);
      done = cover.range.end();
    }
    cut_until(part.offset + content.size());
    for (const size_t fold : part.new_folds) {
      cut_into_blocks(
          {.volume = volume_key(write), .content = folds_[fold].unfolded.content, .is_unfolded = true},
          thinning, folds_[fold].blocks);
    }
  }
}

void Batch::prepare_to_match_early() {
  std::vector<Block*> blocks;
  for (Part& part : parts_) {
    for (const size_t fold : part.new_folds) {
      for (Block& block : folds_[fold].blocks) blocks.push_back(&block);
    }
    for (Block& block : part.blocks) blocks.push_back(&block);
  }
  give_stand_ins(blocks);
}

void Batch::match_early(size_t share, FrameCache& cache, bool refines) {
  Matcher matcher(cache, refines);
  for (size_t i = share_starts_[share]; i < share_starts_[share + 1]; ++i) {
    for (const size_t fold : parts_[i].new_folds) {
      for (Block& block : folds_[fold].blocks) matcher.match_early(block);
    }
    for (Block& block : parts_[i].blocks) {
      if (block.content.size() == kMaxBlock) matcher.match_early(block);
    }
  }
}

std::vector<CachedFrame::Base> Batch::early_sources() const {
  std::vector<CachedFrame::Base> sources;
  for (size_t share = 0; share < shares(); ++share) {
    for_each_block(share, [&](const Block& block) {
      if (!block.early_matches) return;
      for (const EarlyMatch& match : *block.early_matches) {
        if (match.block == nullptr && (sources.empty() || sources.back().serial != match.frame.serial))
          sources.push_back(match.frame);
      }
    });
  }
  return sources;
}

std::vector<Hook> Batch::hooks() const {
  std::vector<Hook> hooks;
  for (size_t share = 0; share < shares(); ++share) {
    for_each_block(share, [&](const Block& block) {
      for (const Anchor& anchor : block.anchors) {
        if (is_hook(anchor.key) && block.may_copy) hooks.push_back(anchor.key);
      }
    });
  }
  std::ranges::sort(hooks);
  hooks.erase(std::unique(hooks.begin(), hooks.end()), hooks.end());
  return hooks;
}

void Batch::skip_zeros() {
  while (!is_built() && parts_[built_].is_zeros()) ++built_;
}

void Batch::build_part(Part& part, FrameBuilder& builder, FrameId frame) {
  const HostWrite& write = writes_[part.write];
  for (const PartCover& cover : part.covers) {
    BatchFold& fold = folds_[cover.fold];
    const std::optional<FrameId> before = std::exchange(fold.frame, frame);
    if (before == frame) continue;
    const size_t literals = builder.literal_count();
    fold.from = builder.add_fold(fold.blocks, fold.unfolded.text_length, fold.unfolded.length);
    if (before) continue;
    const double unmatched = static_cast<double>(builder.literal_count() - literals) /
                             static_cast<double>(fold.unfolded.content.size());
    const Sealed sealed = fold.is_entropy_coded ? kSealedEntropyCoded : kSealedBlocks;
    savings_[volume_key(write)] +=
        static_cast<size_t>(fold.unfolded.length * (sealed.as_it_came - (unmatched * sealed.unfolded)));
  }
  part.piece.pack = frame.pack;
  part.piece.offset = builder.end();
  auto block = part.blocks.begin();
  for (const PartCover& cover : part.covers) {
    while (block != part.blocks.end() && block->address < write.offset + cover.range.offset)
      builder.add(*block++);
    builder.add_folded(folds_[cover.fold].from + cover.from,
                       write.content.view().subspan(cover.range.offset, cover.range.length));
  }
  while (block != part.blocks.end()) builder.add(*block++);
}

std::vector<BuiltFrame> Batch::build_pack(FrameCache& cache, PackId pack, const FramePlan& plan,
                                          std::set<PackId>& leans_on) {
  // Beginning a frame pushes old ones out of the cache, and early matches were read through those too.
  if (frames_.empty()) cache.list_packs(early_sources(), leans_on);
  std::vector<BuiltFrame> frames;
  uint64_t offset = 0;
  size_t literals = 0;
  while (!is_built() && frames.size() < kMaxFramesInPack && literals < kPackLiterals) {
    const FrameId id{pack, static_cast<uint8_t>(frames.size())};
    FrameBuilder builder(cache, id, offset, plan, parts_[built_].size);
    std::vector<OwnPiece> pieces;
    BlockSums sums;
    for (; !is_built() && builder.has_room_for(parts_[built_].size); ++built_, skip_zeros()) {
      Part& part = parts_[built_];
      build_part(part, builder, id);
      pieces.push_back(
          {static_cast<uint32_t>(part.piece.offset - offset), part.piece.length, part.piece.checksum});
      if (!part.sums.empty()) sums.add({part.piece.offset, part.piece.length}, part.sums);
    }
    offset = builder.end();
    CachedFrame& frame = *frames_.emplace_back(builder.cached());
    frames.emplace_back(builder.finish()).frame.pieces = std::move(pieces);
    frames.back().sums = std::move(sums);
    cache.list_packs({&frame.self, 1}, leans_on);
    literals += frame.frame.literals.size();
  }
  return frames;
}

void Batch::release_inputs() {
  for (const auto& frame : std::exchange(frames_, {})) frame->inputs = std::vector<CachedFrame::Input>();
}

std::vector<Recipe> Batch::finish() {
  release_inputs();
  folds_.clear();
  std::vector<Recipe> recipes(std::exchange(writes_, {}).size());
  for (const Part& part : std::exchange(parts_, {})) recipes[part.write].push_back(part.piece);
  return recipes;
}

}  // namespace varve
