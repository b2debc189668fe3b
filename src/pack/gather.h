// One read: copies ranges of packs into memory, following their steps down to the literals.
#pragma once

#include <set>

#include "base/scope.h"
#include "pack/frame_source.h"

namespace varve {

class Gather {
 public:
  struct Fragment {
    uint8_t* out = nullptr;
    uint32_t offset = 0;  // In its frame.
    uint32_t length = 0;
    uint8_t depth = 0;
    uint8_t copies = 0;
  };

  explicit Gather(FrameSource& frames) : frames_(frames) {}

  // `frame` is a whole frame. Work begins at once, and the fragments' memory must outlive this.
  void add(PackRange frame, std::vector<Fragment> fragments);

  // Returns when every fragment is filled, or throws the first failure.
  Task<> finish();

 private:
  using Fragments = std::vector<std::vector<Fragment>>;

  Task<> visit(PackRange range);
  Task<> look_ahead(PackRange range);
  Task<> look_up(PackId pack);

  FrameSource& frames_;
  std::map<PackRange, Fragments> waiting_;  // All that arrive while a frame is fetched share its visit.
  std::set<PackId> looked_up_;
  size_t visits_ = 0;
  std::exception_ptr failure_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
