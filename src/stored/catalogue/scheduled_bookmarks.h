// The bookmarks that a group's schedule makes.
#pragma once

#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

// Such as auto-20270104T230000Z: the second in which `time` lies.
std::string scheduled_name(Timestamp time);

// The one that was made in the same period as `time`, or in the same second. Otherwise null.
const Bookmark* find_scheduled(const std::vector<Bookmark>& bookmarks, Timestamp time, Duration every);

// The one to drop from a full list: an expired one, or else the oldest scheduled one that no tier needs, or
// else of the finest tier. Null if all are pinned, or a user's.
const Bookmark* find_spare(const std::vector<Bookmark>& bookmarks, const GroupPolicy& policy,
                           const GroupState& state, const Retention& kept, const Calendar& calendar);

}  // namespace varve
