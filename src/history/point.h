// From a POINT as people write it to a moment that can be restored, or to the reason why it cannot.
#pragma once

#include <variant>

#include "history/source.h"
#include "stored/timeline/retention.h"

namespace varve {

struct Latest {};

// What a point was once resolved to. Like a bookmark it names a record, so no step of the clock affects it.
struct Resolved {
  Timestamp time;
};

// What `latest` would be if only the store were left.
struct LatestStored {};

// The newest point, a bookmark's name, a time, a while ago, a position of the log, or one of the two above.
using Point = std::variant<Latest, std::string, Timestamp, Duration, Position, Resolved, LatestStored>;

// The moment of unfinished work.
struct Begun {
  GroupId group;
  Timestamp time;
};

struct GroupPoint {
  std::string group;
  Point point;
};

// Each throws kUsage.
Point parse_point(std::string_view text);
GroupPoint parse_group_point(std::string_view text);  // GROUP@POINT

// Whether it names the same moment whenever it is asked for. The second throws kUsage if not.
bool is_fixed(const Point& point);
void require_fixed_for_unproven(const Point& point);

// Decides for every reader whether a moment is given: only an exact one is, unless the source accepts
// unproven ones. May wait a few seconds for a doubt to be settled. Throws kInGap or kNotRetained, naming the
// nearest points that work, and kNotFound for an unknown group or bookmark. `latest` is the present if that
// is a point, and otherwise the last one before it, unless a first copy hides saved writes from it. Logs the
// warnings.
Task<Timestamp> resolve_point(Source& source, Point point);

// A POINT that names this point: its time, or its position if the clocks cannot place that.
Task<std::string> name_of_point(Source& source, Timestamp time);

// Whether `point` is the time of that work, or a bookmark of it.
Task<bool> names_begun(Source& source, Point point, Begun begun);

// The time that lies so long ago, by the clock that resolve_point() would use. It need not be a point.
Task<Timestamp> time_ago(Source& source, Duration ago);

// For a resolved `time` that came from that, perhaps of another group. Throws kNotRetained if this group's
// clock has stepped since.
Task<> check_counted_back(Source& source, Timestamp time);

// What the user must know of the `time` that `point` was resolved to.
struct Caveats {
  bool is_held_back = false;  // It is `latest`, but later moments are refused.
  bool is_unproven = false;   // It is doubtful, and was given on request.
  std::vector<std::string> warnings;
};
Caveats caveats_of(const Source& source, const Point& point, Timestamp time);

// Throws as resolve_point() unless `time` is restorable. `is_shipped` says that `state` is the store's.
void check_point(std::string_view group, Timestamp time, const GroupState& state, const Retention& kept,
                 bool is_shipped);

// The same for a time that has been resolved, against a catalogue that may be newer or may end before it:
// the moment may have been thinned away since, or lost with the journals.
Task<> check_point_again(Source& source, const Catalogue& catalogue, Timestamp time);

// Throws kInGap if the newest state that `source` has seen puts `time` inside a gap.
Task<> check_no_gap_is_known(Source& source, Timestamp time);

// The same for a doubt that has arisen since `time` was resolved.
Task<> check_no_doubt_is_known(Source& source, Timestamp time);

}  // namespace varve
