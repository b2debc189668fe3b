// A group's volumes as they were at one moment.
//
// Where the bytes are may change while it is open: the tail is shipped and released, and objects are
// replaced and collected. It then opens itself anew. Calls may run side by side. They throw kDamaged for
// what is really missing or damaged, kNotRetained if the moment has been thinned away, and kInGap if it has
// been lost with the journals.
#pragma once

#include "history/source.h"
#include "history/tail_copy.h"
#include "history/tail_map.h"
#include "stored/timeline/fallbacks.h"

namespace varve {

// Verified bytes of a volume.
struct Filled {
  Spot spot;
  Bytes content;
};

class Moment {
 public:
  // Does not ask whether the moment is restorable: see resolve_point(). For a caller that `reads_all` of it,
  // it keeps the unshipped writes in scratch space.
  static Task<std::unique_ptr<Moment>> open(Source& source, Mark mark, bool reads_all = false);

  Source& source() const { return source_; }
  const Mark& mark() const { return mark_; }
  const Shapes& volumes() const { return volumes_; }
  Position position() const { return opened_->view.position; }  // Of its last change.

  // Throws kInGap if a gap has been found around it since it was opened. Call it before bytes leave.
  Task<> confirm();

  // The same by what is known now, however long that takes to learn. Call it before a command succeeds.
  Task<> confirm_at_end();

  // As View::scan(), but all that it leaves out is zeros, and nothing that it gives.
  Task<Scan> scan(SpotRange range);
  Task<> scan_all(SpotRange range, std::function<Task<>(Extents)> use);

  // Extents that cover at least all that changed after `position`, and that say nothing about the bytes.
  // Nothing if anything may have changed. The second gives about how many there are in the store.
  Task<std::optional<Scan>> scan_since(Position position, SpotRange range);
  Task<uint64_t> count_extents_since(Position position);

  // Frees the scratch space that holds unshipped writes. False if there was none. No fetch may be running.
  bool drop_tail_copy() { return std::exchange(tail_copy_, nullptr) != nullptr; }

  // Every byte of extents from scan(), in parts and in any order. Ask for many at once.
  Task<std::vector<Filled>> fetch(Extents extents, Fetching how = Fetching::kWholeFrames);

  // The same for extents of any moment. It throws where their pieces have moved.
  Task<std::vector<Filled>> fetch_once(const Extents& extents, Fetching how);

  // A range inside a volume.
  Task<Bytes> read(VolumeId volume, uint64_t offset, size_t length, Fetching how = Fetching::kWholeFrames);

 private:
  struct Opened {
    View view;  // Its extents are those that are shipped.
    std::shared_ptr<const Catalogue> catalogue;
    bool is_tail_only = false;            // The store is not asked until a range needs it.
    std::shared_ptr<const TailMap> tail;  // It may begin before the catalogue's end.
    std::unique_ptr<Fallbacks> fallbacks;
  };
  using Attempt = std::function<Task<>(Opened&)>;

  Moment(Source& source, Mark mark) : source_(source), mark_(mark) {}

  Task<> retry(Attempt attempt);
  Task<std::shared_ptr<Opened>> open_on(std::shared_ptr<const Catalogue> catalogue);
  Task<std::shared_ptr<const TailMap>> read_tail(const Catalogue& catalogue);
  Task<Scan> scan_in(Opened& opened, SpotRange range);
  Task<> add_shipped(Opened& opened);
  Task<Extents> find_again(Opened& opened, Extents stale, std::vector<Filled>& zeros);

  Source& source_;
  Mark mark_;
  Shapes volumes_;
  bool reads_all_ = false;
  std::unique_ptr<TailCopy> tail_copy_;
  std::shared_ptr<Opened> opened_;
  Semaphore opening_{1};
};

// Runs `attempt` on `catalogue`, and again on a newer one for as long as that may help.
Task<> with_fresh_catalogue(Source& source, std::shared_ptr<const Catalogue> catalogue,
                            std::function<Task<>(std::shared_ptr<const Catalogue>)> attempt);

}  // namespace varve
