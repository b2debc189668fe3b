// Where the extent maps of two moments differ. It reads each block of their timelines about once, however
// many changes lie between them, and no data.
#pragma once

#include "history/moment.h"
#include "stored/timeline/touched.h"

namespace varve {

// The same ranges on both sides, in order. Each lies in one extent of each moment, which may be of zeros.
struct CellPairs {
  Extents older;
  Extents newer;
};

// Where two sorted lists of extents differ, inside the `candidates` and the `window`.
CellPairs compare_maps(const Extents& candidates, const Extents& older, const Extents& newer,
                       SpotRange window);

class Differences {
 public:
  // Gives what was touched between the two moments, from the start of the bounds on. It is used if that is
  // little, and may be empty.
  using FindTouched = std::function<Task<std::shared_ptr<const Touched>>(SpotRange bounds)>;

  Differences(Moment& older, Moment& newer, SpotRange bounds, FindTouched find_touched);

  bool is_done() const { return rest_.empty(); }
  Spot reached() const { return rest_.from; }

  // The next few, and perhaps none.
  Task<CellPairs> next();

 private:
  Task<Scan> find_candidates();
  Task<Scan> find_written();

  Moment& older_;
  Moment& newer_;
  SpotRange rest_;
  FindTouched find_touched_;
  std::optional<bool> are_few_;
  Scan candidates_;  // Nothing else has changed. All three begin at or before `rest_`.
  std::array<Scan, 2> sides_;
};

}  // namespace varve
