// Has a look download each frame once at most, where the store cannot vouch for its pack.
//
// A database's pieces copy from nearly every older frame, so reading them would fetch those again for each
// batch.
#pragma once

#include <set>

#include "node/collect/sound_packs.h"
#include "stored/pack/frame_source.h"

namespace varve {

class SoundFrames {
 public:
  SoundFrames(Bucket bucket, SoundPacks& packs, size_t memory)
      : packs_(packs), frames_(bucket, memory, Urgency::kBackground) {}

  // Takes out what `packs` does, and each extent whose frame opens, with all that it may copy from. Only
  // reading the rest can tell whether it is damaged.
  Task<> remove_sound(Extents& extents);

 private:
  using Ranges = std::map<PackId, std::set<PackRange>>;
  using Depths = std::map<PackRange, int>;  // Frames, each with the fewest copies that lead to it.

  Task<Ranges> reach(const Ranges& ranges, int depth, Depths& reached);
  Task<> open(PackRange frame);

  SoundPacks& packs_;
  FrameSource frames_;
  Depths tried_;  // So was all that a read may go on to from there.
  std::set<PackId> doubted_;
  std::set<PackId> dead_;
  Semaphore turn_{1};
};

}  // namespace varve
