// The root of a group's stored history, and how a reader finds it from the bucket alone.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "stored/catalogue/retention_clock.h"
#include "stored/format/bucket.h"
#include "stored/format/group.h"
#include "stored/format/group_state.h"
#include "stored/timeline/timeline.h"

namespace varve {

struct Bookmark {
  std::string name;
  Timestamp time;          // Under a backlog it may be later than the catalogue that lists it.
  bool pinned = false;     // Retention keeps its point.
  bool scheduled = false;  // Made by the group's schedule, and dropped when its point expires.
  uint64_t token = 0;      // Of the request that made it.
  bool is_frozen = false;  // The application was at rest. Retention keeps the first such one of each period.
  bool operator==(const Bookmark&) const = default;
};

// The last time that history was thinned under one policy.
struct Thinning {
  Duration keep_all{};
  std::vector<RetentionTier> keep;
  Timestamp at;
  Timestamp all_since;  // As it left the timeline.
};

struct Catalogue {
  uint64_t sequence = 0;  // Rises with each commit under the group's name. Zero before the first.
  GroupInfo group;
  bool deleted = false;             // Nothing below is set.
  GroupState state;                 // After the last shipped record.
  Timeline timeline;                // Covers the log up to `state.position`.
  std::vector<Bookmark> bookmarks;  // In order of time.
  std::optional<Timestamp> first_change;
  std::optional<Timestamp> last_change;  // Of the records that change a volume's content.
  RetentionClock clock;
  bool may_lack_bookmarks = false;  // A node read it from the store, for want of etcd.
  bool later_is_damaged = false;    // Or may be lost. Its points are exact all the same.
  std::vector<Outage> spoiled;      // The stretches in which known damage spoils some or all points.
  std::vector<Thinning> thinnings;  // Oldest first. A lost list of points is worked out from them.
  Calendar calendar;                // By which they have parted days, weeks, months and years.

  const Bookmark* find_bookmark(std::string_view name) const;
};

// The newest moment that can be restored from a log that has reached `state`, if there is one.
std::optional<Timestamp> newest_point(const GroupState& state);  // It may be doubtful.
std::optional<Timestamp> newest_exact_point(const GroupState& state);

// The newest catalogue that was published before the call, usually in three round trips. Call it again
// when an object that it names is missing: a collection may have passed. Throws kNotFound for an unknown
// or deleted group, and kFailed with advice for a wrong key, bucket or prefix. `on_likely` may
// get one a round trip earlier, which is usually the same.
Task<Catalogue> find_catalogue(const Bucket& bucket, std::string group,
                               std::function<void(Catalogue)> on_likely = {});

// The same, but that of a deleted group too, and nothing for an unknown one. Both throw kDamaged if the
// roster shows that the group had catalogues, and none can be read.
Task<std::optional<Catalogue>> find_any_catalogue(const Bucket& bucket, std::string group,
                                                  std::function<void(Catalogue)> on_likely = {});

// Every name that a group has had in this bucket, deleted ones too. Throws as find_catalogue().
Task<std::vector<std::string>> find_group_names(const Bucket& bucket);

}  // namespace varve
