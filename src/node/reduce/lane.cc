#include "node/reduce/lane.h"

#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kPackLiterals = 64 * kMiB;

// To spare a lane a wait, it may store again up to this share of its new data.
constexpr size_t kWorthAWait = 32;

// Of a fold's bytes, the share that zstd leaves of them, and of its text if that matches nothing.
struct Sealed {
  double as_it_came = 0;
  double unfolded = 0;
};
constexpr Sealed kSealedEntropyCoded{1, 1};
constexpr Sealed kSealedBlocks{0.85, 0.65};

template <class Item>
size_t count_common(const std::vector<Item>& first, const std::vector<Item>& second) {
  std::vector<Item> common;
  std::ranges::set_intersection(first, second, std::back_inserter(common));
  return common.size();
}

}  // namespace

bool LaneTraits::follows(const LaneTraits& earlier) const {
  return count_common(groups, earlier.groups) > 0 ||
         count_common(hooks, earlier.hooks) > new_hooks / kWorthAWait;
}

BatchLane::BatchLane(Batch& batch, size_t index, const CacheView& view)
    : batch_(batch),
      view_(view.for_next_lane()),
      first_share_(batch.lane_starts_[index]),
      shares_(batch.lane_starts_[index + 1] - first_share_),
      parts_(batch.parts_of(first_share_, shares_)) {
  skip_zeros();
}

BatchLane::~BatchLane() {
  for (const CachedFrame::Base frame : frames_) view_.find(frame)->inputs = std::vector<CachedFrame::Input>();
}

LaneTraits BatchLane::traits() const {
  LaneTraits traits{.hooks = batch_.hooks_of(parts_)};
  for (const Hook hook : traits.hooks)
    traits.new_hooks += view_.find(view_.anchors(), hook).frame == nullptr ? 1 : 0;
  for (const Batch::Part& part : parts_) {
    const GroupId group = batch_.writes_[part.write].group;
    if (traits.groups.empty() || traits.groups.back() != group) traits.groups.push_back(group);
  }
  return traits;
}

void BatchLane::prepare() {
  if (std::ranges::all_of(parts_, [](const Batch::Part& part) { return part.new_folds.empty(); })) return;
  std::vector<Block*> blocks;
  Batch::for_each_block_of(parts_, batch_.folds_, [&](Block& block) { blocks.push_back(&block); });
  give_stand_ins(blocks);
  early_shares_ = shares_;
}

void BatchLane::match_early(size_t share, bool refines) {
  Matcher matcher(view_, refines);
  Batch::for_each_block_of(batch_.parts_of(first_share_ + share, 1), batch_.folds_, [&](Block& block) {
    if (block.is_unfolded || block.content.size() == kMaxBlock) matcher.match_early(block);
  });
}

void BatchLane::skip_zeros() {
  while (!is_built() && parts_[built_].is_zeros()) ++built_;
}

void BatchLane::build_part(Batch::Part& part, FrameBuilder& builder, FrameId frame) {
  const HostWrite& write = batch_.writes_[part.write];
  for (const Batch::PartCover& cover : part.covers) {
    Batch::BatchFold& fold = batch_.folds_[cover.fold];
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
  for (const Batch::PartCover& cover : part.covers) {
    while (block != part.blocks.end() && block->address < write.offset + cover.range.offset)
      builder.add(*block++);
    builder.add_folded(batch_.folds_[cover.fold].from + cover.from,
                       write.content.view().subspan(cover.range.offset, cover.range.length));
  }
  while (block != part.blocks.end()) builder.add(*block++);
}

std::vector<BuiltFrame> BatchLane::build_pack(PackId pack, const FramePlan& plan) {
  std::vector<BuiltFrame> frames;
  uint64_t offset = 0;
  size_t literals = 0;
  while (!is_built() && frames.size() < kMaxFramesInPack && literals < kPackLiterals) {
    const FrameId id{pack, static_cast<uint8_t>(frames.size())};
    FrameBuilder builder(view_, id, offset, plan, parts_[built_].size);
    std::vector<OwnPiece> pieces;
    BlockSums sums;
    for (; !is_built() && builder.has_room_for(parts_[built_].size); ++built_, skip_zeros()) {
      Batch::Part& part = parts_[built_];
      build_part(part, builder, id);
      pieces.push_back(
          {static_cast<uint32_t>(part.piece.offset - offset), part.piece.length, part.piece.checksum});
      sums.add({part.piece.offset, part.piece.length}, part.sums);
    }
    offset = builder.end();
    literals += builder.literal_count();
    frames_.push_back(builder.cached()->self);
    frames.emplace_back(builder.finish()).frame.pieces = std::move(pieces);
    frames.back().sums = std::move(sums);
  }
  return frames;
}

}  // namespace varve
