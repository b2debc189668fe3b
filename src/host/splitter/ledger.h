// One volume's note and dirty map, and their way to the disk.
#pragma once

#include "base/runtime/scope.h"
#include "host/splitter/intents.h"
#include "host/splitter/note_file.h"
#include "host/splitter/overwritten.h"
#include "host/splitter/tally.h"

namespace varve::splitter {

// The dirty map is fine in memory, so that little is sent again, and coarse on disk, so that few writes
// wait for a save.
class Ledger {
 public:
  // The host's `volumes` share one allowance for their maps.
  Ledger(Disk& disk, std::string file, size_t volumes);

  // A missing or damaged note counts as an empty one. The dirty map is made for `size`.
  Task<> load(uint64_t size);

  // Changes to it last from the next save().
  Note& note() { return note_; }
  const Note& note() const { return note_; }
  Task<> save();

  // The same, but it returns at a failure too, and once any save has taken kPatienceWithState.
  Task<> try_to_save();

  // How long the save that is under way has taken.
  Duration saving_for() const { return now() - saving_since_.value_or(now()); }

  // Saves it in the background. Pass the result to has_saved().
  uint64_t begin_save();
  bool has_saved(uint64_t version) const { return saved_ >= version; }

  Tally& tally() { return tally_; }
  Intents& intents() { return intents_; }
  Overwritten& overwritten() { return overwritten_; }
  void note_lost_sum();  // The recheck's moments will stay unproven.

  // Any later load() gives at least this `acknowledged`, unless the state directory goes back in time.
  WriteId noted() const;

  const DirtyMap& dirty() const { return dirty_; }
  void mark_dirty(Range range);
  void mark_copied(Range range);
  void resize(uint64_t size);

  // Counts the calls of mark_dirty(). A copy that was read before one must not be reported after it.
  uint64_t generation() const { return generation_; }
  Signal& dirtied() { return dirtied_; }

  // Whether a note that a crash could leave has a `max_stall`.
  bool may_allow_going_alone() const { return saved_max_stall_; }

  // Notes that the primary is about to get changes that the log lacks. Returns once that, and all that has
  // been marked dirty, is on disk.
  Task<> get_ahead();

 private:
  Task<> wait_until_saved(uint64_t version);
  Task<> keep_saving();
  DirtyMap fine_map(uint64_t size) const;

  Disk& disk_;
  std::string file_;
  NoteFile stored_{disk_, file_};
  size_t volumes_;
  Note note_;
  Tally tally_;
  Intents intents_;
  Overwritten overwritten_{disk_, file_ + ".overwritten"};
  DirtyMap dirty_;
  DirtyMap coarse_;  // Covers dirty_.
  bool saved_max_stall_ = false;
  WriteId saved_acknowledged_;
  bool coarse_is_stale_ = false;
  uint64_t generation_ = 0;
  Signal dirtied_;

  uint64_t version_ = 0;  // Of what is in memory.
  uint64_t wanted_ = 0;
  uint64_t saved_ = 0;
  std::optional<Instant> saving_since_;
  uint64_t failures_ = 0;
  std::exception_ptr failure_;
  Signal changed_;
  Scope saver_;  // A cancelled save could land after a later one, so no caller runs its own.
};

}  // namespace varve::splitter
