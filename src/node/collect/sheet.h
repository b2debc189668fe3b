// A sheet is the stored result of walking some closed spans of a timeline.
//
// It names every piece of the writes in its range that a retained moment shows, and the objects of the spans
// that end there. Retention only shrinks, and no later write names an old piece, so that stays true of every
// later timeline of the group. A sheet that is out of date only keeps more than it must.
#pragma once

#include "node/collect/marks.h"
#include "node/collect/reach.h"
#include "stored/format/bucket.h"
#include "stored/timeline/timeline.h"

namespace varve {

// These two are stored: fields may only be appended.
struct SheetRef {
  std::string key;  // Of its SheetSummary.
  Position after;   // The writes that it covers.
  Position until;
  Reach packs;

  // The rest says when to make it again, and which pins it holds for.
  Timestamp from;  // Of the spans that were walked,
  Timestamp first_change;
  Timestamp to;
  Timestamp all_since;  // and what was retained then.
  uint64_t points = 0;
  uint64_t spans = 0;
  uint64_t pieces = 0;
  std::optional<ObjectId> list_of_points;  // Of the timeline that it was made from.

  // Whether it was made from a timeline that retained all that this one does.
  bool holds_for(const Timeline& timeline) const {
    return all_since < timeline.all_since ||
           (all_since == timeline.all_since && list_of_points == timeline.points);
  }

  std::string cells_key() const { return key + "-cells"; }
};

struct SheetSummary {
  ObjectSet::Encoded objects;
  ObjectSet::Encoded packs;
  std::vector<uint32_t> counts;  // Of each pack's named cells, in order. They only choose work.
};

SheetSummary summarise(const Marks& marks);

enum class Upkeep : uint8_t {
  kNone,
  kLazy,     // Sheets of new spans, and those that retention has changed, but old history only now and then.
  kExact,    // All those.
  kPretend,  // As kExact, but what would be stored goes into the reply.
};

struct Marked {
  EncodedMarks marks;
  std::map<PackId, std::string> lost;  // Each with the reason.
};

struct Sheeted {
  std::vector<SheetRef> sheets;
  Marked rest;  // With those, all that the timeline needs.
};

struct SheetsRequest {
  static constexpr std::string_view kMethod = "collect.sheets";
  using Reply = Sheeted;
  Timeline timeline;
  std::vector<SheetRef> sheets;  // In order, from this timeline or an earlier one.
  Upkeep upkeep = Upkeep::kNone;
  std::string batch;
  uint64_t seed = 0;
  bool scrubs = false;  // The sheets' spans are read whole, to find damage.

  // In place of sheets: the end, and the base of the open span, of an earlier timeline that has been marked.
  Position marked_until;
  Position marked_spans_until;
};

// If it meets a lost object, all of the timeline is in `rest`.
Task<Sheeted> answer_sheets(Bucket bucket, SheetsRequest request);

}  // namespace varve
