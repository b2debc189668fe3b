#include "node/reduce/batch.h"

#include <numeric>

#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kShareSize = 4 * kMiB;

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
Batch::Batch(std::vector<HostWrite> writes, std::vector<FoundFold> folds, size_t lanes, size_t least_lane)
    : writes_(std::move(writes)) {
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
  cut_into_lanes(std::max(size_ / lanes, 2 * least_lane));
}

// No lane has less than half of the usual size, since each costs a pack.
void Batch::cut_into_lanes(size_t usual_size) {
  const auto group_of = [&](size_t part) { return writes_[parts_[part].write].group; };
  const auto size_of = [&](size_t part) { return parts_[part].piece.length + parts_[part].unfolded; };
  std::map<GroupId, size_t> groups;
  for (size_t part = 0; part < parts_.size(); ++part) groups[group_of(part)] += size_of(part);
  size_t done = 0;
  size_t before_share = 0;
  size_t before_lane = 0;
  for (size_t next = 1; next <= parts_.size(); ++next) {
    done += size_of(next - 1);
    const size_t lane = done - before_lane;
    const bool ends_lane = next == parts_.size() || (group_of(next) != group_of(next - 1) &&
                                                     lane + groups[group_of(next)] > usual_size &&
                                                     std::min(lane, size_ - done) >= usual_size / 2);
    if (!ends_lane && done - before_share < kShareSize) continue;
    share_starts_.push_back(next);
    before_share = done;
    if (!ends_lane) continue;
    lane_starts_.push_back(shares());
    before_lane = done;
  }
}

std::span<Batch::Part> Batch::parts_of(size_t first_share, size_t shares) {
  return std::span(parts_).first(share_starts_[first_share + shares]).subspan(share_starts_[first_share]);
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
    part.unfolded += content;
  }
}

void Batch::scan(size_t share, uint64_t thinning) {
  for (Part& part : parts_of(share, 1)) {
    const HostWrite& write = writes_[part.write];
    const ByteView content = write.content.view().subspan(part.offset, part.piece.length);
    if (part.covers.empty() && is_all_zero(content)) continue;
    part.sums =
        PieceSums::of(content, content.size() > kSumBlock && (write.offset + part.offset) % kSumBlock == 0);
    part.piece.checksum = static_cast<uint32_t>(part.sums.whole);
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

bool Batch::is_much_unfolded(std::span<const Part> parts) {
  size_t written = 0;
  size_t unfolded = 0;
  for (const Part& part : parts) {
    written += part.piece.length;
    unfolded += part.unfolded;
  }
  return unfolded > (written + unfolded) / 16;
}

std::vector<Hook> Batch::hooks_of(std::span<const Part> parts) const {
  std::vector<Hook> hooks;
  for_each_block_of(parts, folds_, [&](const Block& block) {
    for (const Anchor& anchor : block.anchors) {
      if (is_hook(anchor.key) && block.may_copy) hooks.push_back(anchor.key);
    }
  });
  std::ranges::sort(hooks);
  hooks.erase(std::unique(hooks.begin(), hooks.end()), hooks.end());
  return hooks;
}

std::vector<Recipe> Batch::recipes() const {
  std::vector<Recipe> recipes(writes_.size());
  for (const Part& part : parts_) recipes[part.write].push_back(part.piece);
  return recipes;
}

fold::ProvedFolds Batch::proved_folds() const {
  fold::ProvedFolds proved;
  for (const BatchFold& fold : folds_) proved.add(fold.unfolded);
  return proved;
}

}  // namespace varve
