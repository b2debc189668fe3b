// One read: copies ranges of packs into memory, following their steps down to the literals.
#pragma once

#include <set>

#include "base/runtime/scope.h"
#include "stored/pack/frame_source.h"
#include "stored/pack/resolve.h"

namespace varve {

class Gather {
 public:
  using Fragment = FrameFragment;

  Gather(FrameSource& frames, Fetching how) : frames_(frames), how_(how) {}

  // `frame` is a whole frame, of some version of its pack. Work begins at once, and the fragments' memory
  // must outlive this.
  void add(PackRange frame, std::vector<Fragment> fragments);

  // For a piece that will not be compared with its checksum: the read fails unless the frame vouches for it.
  void rely_on(PackRange frame, OwnPiece piece) { relied_on_[frame].push_back(piece); }

  // Returns when every fragment is filled, or throws the first failure.
  Task<> finish();

 private:
  using Fragments = std::vector<std::vector<Fragment>>;

  Task<> visit(PackRange range);
  Task<> visit_frame(PackRange range);
  Task<bool> hand_on(PackRange range);
  Task<bool> visit_in_part(PackRange range);
  Task<> copy_out(const FrameEntry& entry, FrameView frame, Fragments wanted);
  Task<> refold(PackRange frame, FoldedFragments wanted);
  void end_visit();
  Task<> look_ahead(PackRange range);
  Task<> look_up(PackId pack);

  FrameSource& frames_;
  Fetching how_;
  std::map<PackRange, std::vector<OwnPiece>> relied_on_;
  std::map<PackRange, Fragments> waiting_;  // All that arrive while a frame is fetched share its visit.
  std::set<PackId> looked_up_;
  size_t visits_ = 0;
  std::exception_ptr failure_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
