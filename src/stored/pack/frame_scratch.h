// Frames in a scratch file, where any byte of them can be read at once.
//
// The pages of a database are deltas against frames from all over its history. Once those outgrow memory, a
// reader would fetch and unpack a whole frame for each page. A frame in strips is kept as it is stored. The
// others are kept open while there is much room, and then in a compact form.
#pragma once

#include <map>

#include "base/io/descriptor.h"
#include "base/runtime/task.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_directory.h"

namespace varve {

// A frame, in one version of its pack. Another version may have other steps, and other bases.
using FrameVersion = std::pair<PackRange, uint32_t>;

class FrameScratch {
 public:
  // It takes at most half of the room that is free there beyond `promised`. Its file has no name, and is
  // made when needed.
  explicit FrameScratch(std::filesystem::path folder, uint64_t promised = 0);

  // From now on it grows by no more than this.
  void take_at_most(uint64_t bytes) { limit_ = std::min(limit_, used_ + bytes); }

  // For readers that take turns at the same frames. Until it holds so many bytes, or half of its room, it
  // keeps a frame the first time that it is given.
  void keep_all_within(uint64_t bytes) { eager_limit_ = bytes; }

  // What these return stays valid while this object lives. The last gives stored bytes of one frame.
  std::optional<FrameView> find(FrameVersion frame) const;
  std::optional<ByteView> find_compact(FrameVersion frame) const;
  std::optional<Bytes> find_stored(PackId pack, uint32_t version, Range range) const;

  bool has_unpacked(FrameVersion frame) const { return find(frame) || find_compact(frame); }

  // Keeps a frame the second time that it is given, or at once if it `is_in_demand`. One that it cannot keep
  // costs only time.
  Task<> offer(const FrameEntry& entry, uint32_t version, Bytes stored, const Frame& frame,
               bool is_in_demand);

  // For a frame that nobody has opened yet. Such frames get half of the room.
  bool has_room_ahead(uint64_t bytes) const { return !has_given_up_ && ahead_ + bytes <= limit_ / 2; }
  Task<> keep_ahead(const FrameEntry& entry, uint32_t version, Bytes stored);

  // For stored bytes that did not open.
  void forget_stored(const FrameEntry& entry, uint32_t version);

 private:
  void open();
  Task<> keep_compact(FrameVersion which, const Frame& frame);
  Task<> keep_stored(const FrameEntry& entry, uint32_t version, Bytes stored);
  Task<const uint8_t*> append(Chain content);  // Null if it has no room.

  std::filesystem::path folder_;
  uint64_t limit_ = 0;
  uint64_t eager_limit_ = 0;
  uint64_t used_ = 0;
  uint64_t ahead_ = 0;
  uint64_t open_ = 0;
  bool has_given_up_ = false;
  std::optional<Descriptor> file_;
  std::shared_ptr<const uint8_t> mapping_;
  std::map<FrameVersion, std::optional<FrameView>> offered_;
  std::map<FrameVersion, ByteView> compact_;
  std::map<std::tuple<PackId, uint32_t, uint64_t>, ByteView> stored_;  // By pack, version and where it ends.
};

}  // namespace varve
