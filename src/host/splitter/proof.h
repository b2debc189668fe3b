// Whether a primary is still history's own when a splitter starts. The rule is that every difference from
// what the last splitter saw must be one that the log explains.
#pragma once

#include <functional>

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
  bool lacks_changes = false;          // The log may have changes that the primary does not.
};

class Proof {
 public:
  // Reads the evidence, which nothing may have edited since the splitter started. `traces` are as of now.
  static Task<Proof> gather(Primary& primary, Traces traces, const Note& note, const DirtyMap& dirty,
                            LastLook look);

  // The verdict if the log has no say in it.
  std::optional<Verdict> judge_alone() const;

  // Returns whether the log has changed every one of `pages` after `since`.
  using Explainer = std::function<Task<bool>(Position since, std::vector<Range> pages)>;

  // The places in the log from which the primary could be rolled forward, the best first.
  std::vector<Position> starts() const;

  // The primary has durably held every change up to here.
  Position durable_until() const {
    return std::max(note_.synced.position, flush_ ? flush_->sighting.at.position : Position{});
  }

  // `view` is of a log whose last records for the volume are this primary's. It is read only after `start`.
  Task<Verdict> judge(const VolumeView& view, Position start, Explainer is_explained) const;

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
  struct Exhibit {
    Sighting sighting;
    std::vector<Range> changed_pages;
    std::vector<Range> unowned_pages;  // Those of them that hold none of `own_pages_`.
  };

  Task<Exhibit> examine(Primary& primary, Sighting sighting, const DirtyMap& dirty);
  Verdict verdict_of(Change change, bool lacks_changes) const;
  Change judge_traces(const VolumeView& view) const;
  bool is_counted_as_rewritten(const LastLook& look) const;
  bool is_modified_late(const VolumeView& view) const;
  Duration clock_jump(const VolumeView& view) const;
  std::optional<Timestamp> changed_at(bool is_note_outdated, const VolumeView* view) const;

  Note note_;  // As it was loaded.
  CleanCheck clean_;
  Traces traces_;
  bool is_same_primary_ = false;
  bool is_same_size_ = false;
  bool is_same_boot_ = false;
  bool is_restored_ = false;       // Since the checkpoint.
  bool may_be_rewritten_ = false;  // Since the last look.
  Exhibit checkpoint_;
  std::optional<Exhibit> flush_;
  std::optional<Exhibit> cached_;
  std::vector<Page> own_pages_;
  std::vector<Page> intact_;
};

}  // namespace varve::splitter
