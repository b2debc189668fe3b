// Whether a primary is as its last splitter left it. Every acknowledged write is durable there, so it may
// differ from what that splitter saw only where writes were under way. A verdict opens a gap or starts a
// comparison, and never changes the primary, so a wrong one costs only time.
#pragma once

#include "base/util/range_set.h"
#include "host/splitter/last_look.h"
#include "host/splitter/note.h"

namespace varve::splitter {

// A running splitter looks at its primary's traces this often, unless it has very many volumes.
constexpr Duration kBetweenLooks = 100ms;

// Another's writes cannot be told from saved ones that the log has lost.
constexpr Objection kChanged{"its primary was changed while no splitter ran", true, true};

struct Verdict {
  std::optional<Objection> objection;  // The primary is kept as it is, and copied inside a gap.
  std::string_view unproven;           // If not empty, why it must be compared with history.
};

class Proof {
 public:
  // Reads the evidence, which nothing may have edited since the splitter started. `traces` are as of now.
  static Task<Proof> gather(Primary& primary, Traces traces, const Note& note, const DirtyMap& dirty,
                            LastLook look);

  bool is_same_primary() const { return is_same_primary_; }

  bool is_same_boot() const { return is_same_boot_; }

  // The primary may have writes of ours that the log never got, and their traces.
  void note_early_writes() { has_early_writes_ = true; }

  // The verdict if the log has no say in it.
  std::optional<Verdict> judge_alone() const;

  // After a crash. `view` is of a log whose last records for the volume are this primary's, and `in_doubt`
  // has the ranges of the writes that are not known to be acknowledged.
  Task<Verdict> judge(Primary& primary, const DirtyMap& dirty, const VolumeView& view,
                      const RangeSet& in_doubt) const;

  // The log's time in later views is from between `time` and when they are judged, by the host's clock.
  void note_request(Timestamp time) { asked_at_ = time; }

  // Where a gap must begin if the primary turns out to have been changed. `view` is null until the log has
  // been heard.
  OutsideChange change_while_away(bool is_note_outdated, const VolumeView* view) const;

  // When the known pages were last read. Looks do not read them, so they may have changed at any time since.
  Timestamp pages_read_at() const { return note_.clean.in_log; }

  // Whether the splitter of the log's session cannot be running. If not, it may be the original of this
  // clone.
  bool is_last_splitter_dead(const VolumeView& view) const;

  // The written pages that are still as they were seen.
  const std::vector<Page>& intact_pages() const { return intact_; }

 private:
  Verdict verdict_of(Change change) const;
  Change judge_traces(const VolumeView& view) const;
  bool is_modified_late(const VolumeView& view) const;
  Duration clock_jump(const VolumeView& view) const;
  std::optional<Timestamp> changed_at(bool is_note_outdated, const VolumeView* view) const;

  Note note_;  // As it was loaded.
  CleanCheck clean_;
  Traces traces_;
  bool is_same_primary_ = false;
  bool is_same_size_ = false;
  bool is_same_boot_ = false;
  bool has_early_writes_ = false;
  LastLook look_;  // Empty unless it is newer than the note.
  Timestamp asked_at_;
  std::vector<Range> changed_pages_;
  std::vector<Page> intact_;
};

}  // namespace varve::splitter
