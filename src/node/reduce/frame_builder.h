// Turns blocks into the steps of one frame, and keeps every byte cheap to read back.
#pragma once

#include <unordered_map>

#include "node/reduce/admission.h"
#include "node/reduce/cached_bases.h"
#include "node/reduce/matcher.h"
#include "node/reduce/plain_text.h"
#include "node/reduce/slice.h"
#include "stored/pack/block_sums.h"

namespace varve {

struct BuiltFrame {
  PackRange content;
  Frame frame;  // As it is stored.
  std::vector<PackRange> bases;
  std::vector<Hook> hooks;  // Of its literals: another node can use nothing else without fetching the bases.
  std::unique_ptr<SliceCutter> cutter;  // If the plan has slices. It is of use only until the lane ends.
  BlockSums sums;
  std::optional<CachedBases> cached_bases;
  PageCount pages;
};

struct FramePlan {
  size_t literal_limit = 0;
  Admission& admission;
  bool cuts_slices = false;  // For the disk cache.
  bool refines = false;      // Uses fine anchors.
};

class FrameBuilder {
 public:
  // The frame enters the cache at once, so that its blocks can match each other. Sizes are those of a piece
  // with its folds' contents.
  FrameBuilder(const CacheView& cache, FrameId id, uint64_t offset, const FramePlan& plan, size_t first_size);

  const std::shared_ptr<CachedFrame>& cached() const { return built_; }
  bool has_room_for(size_t size) const;
  uint64_t end() const { return built_->name.content.offset + built_->frame.length(); }

  // The block's content must stay for as long as the lane's view is used.
  void add(const Block& block);

  // The blocks are the fold's content. Returns where its bytes begin among those of the frame's folds.
  uint32_t add_fold(std::span<const Block> blocks, uint32_t text_length, uint32_t length);
  void add_folded(uint32_t from, ByteView content);

  size_t literal_count() const { return built_->frame.literals.size(); }

  BuiltFrame finish();

 private:
  void add_copy(CachedFrame& source, uint32_t from, ByteView content);
  void add_runs(CachedFrame& slice, uint32_t from, ByteView content);
  void add_step(CachedFrame& source, Step step, const FrameName& home, uint32_t shift, ByteView content);
  void add_new(ByteView content);
  void add_literal(ByteView content);
  void add_zeros(uint32_t length);
  void append(const Step& cached, const Step& stored);
  void note_hooks(const Block& block, uint32_t start);
  void cut_slices(const Block& block, uint32_t start, std::span<const Match> matches);

  const CacheView& cache_;
  Matcher matcher_;
  FramePlan plan_;
  size_t literal_room_;
  Slabs::Room literals_;

  // The cached frame copies from a slice where the stored one copies from that slice's homes.
  std::shared_ptr<CachedFrame> built_ = std::make_shared<CachedFrame>();
  std::unordered_map<const CachedFrame*, uint16_t> cached_sources_;
  BuiltFrame stored_;
  std::map<FrameId, uint16_t> stored_sources_;

  std::vector<std::pair<FrameId, uint16_t>> block_sources_;
  size_t block_source_limit_ = 0;
  std::vector<Step> parts_;  // A stack, for add_copy().
};

}  // namespace varve
