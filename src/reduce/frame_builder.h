// Turns blocks into the steps of one frame, and keeps every byte cheap to read back.
#pragma once

#include <unordered_map>

#include "reduce/matcher.h"

namespace varve {

struct BuiltFrame {
  // In the cache each slice is a source of its own. In the store only whole frames are.
  struct StoredSource {
    uint16_t source = 0;
    uint32_t shift = 0;
  };

  std::shared_ptr<CachedFrame> cached;
  std::vector<PackRange> bases;
  std::vector<Hook> hooks;  // Of its literals: another node can use nothing else without fetching the bases.
  std::vector<StoredSource> sources;  // For each of the cached frame's bases.

  // The frame as it is stored, whose sources are `bases`.
  Frame to_store() const;
};

class FrameBuilder {
 public:
  // The frame enters the cache at once, so that its blocks can match each other.
  FrameBuilder(FrameCache& cache, FrameId id, uint64_t offset, size_t literal_limit);

  bool has_room_for_piece() const;
  uint64_t end() const { return built_->name.content.offset + built_->frame.length(); }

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
  std::map<FrameId, uint16_t> stored_sources_;
  std::vector<BuiltFrame::StoredSource> stored_as_;
  std::vector<FrameId> block_sources_;
  size_t block_source_limit_ = 0;
  std::vector<Step> parts_;  // A stack, for add_copy().
};

}  // namespace varve
