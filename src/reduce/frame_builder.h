// Turns blocks into the steps of one frame, and keeps every byte cheap to read back.
#pragma once

#include <unordered_map>

#include "reduce/matcher.h"

namespace varve {

struct BuiltFrame {
  std::shared_ptr<CachedFrame> cached;
  std::vector<PackRange> bases;
  std::vector<Hook> hooks;  // Of its literals: another node can use nothing else without fetching the bases.
};

class FrameBuilder {
 public:
  // The frame enters the cache at once, so that its blocks can match each other.
  FrameBuilder(FrameCache& cache, FrameId id, uint64_t offset, size_t literal_limit);

  bool has_room_for_piece() const;
  uint64_t end() const { return built_->content().end(); }

  // The block's content must stay until the frame's `inputs` are cleared.
  void add(const Block& block);

  BuiltFrame finish();

 private:
  void add_copy(CachedFrame& source, uint32_t from, ByteView content);
  void add_step(CachedFrame& source, Step step, ByteView content);
  void add_new(ByteView content);
  void add_literal(ByteView content);
  void append(Step step);
  void note_hooks(const Block& block, uint32_t start);

  FrameCache& cache_;
  Matcher matcher_;
  size_t literal_limit_;
  std::shared_ptr<HugeBuffer> literals_;
  std::shared_ptr<CachedFrame> built_ = std::make_shared<CachedFrame>();
  std::vector<PackRange> bases_;
  std::vector<Hook> hooks_;
  std::unordered_map<const CachedFrame*, uint16_t> sources_;
  std::vector<const CachedFrame*> block_sources_;
  size_t block_source_limit_ = 0;
  std::vector<Step> parts_;  // A stack, for add_copy().
};

}  // namespace varve
