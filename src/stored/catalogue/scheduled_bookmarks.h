// The bookmarks that a group's schedule makes.
#pragma once

#include "stored/catalogue/catalogue.h"

namespace varve {

// Such as auto-20270104T230000Z: the second in which `time` lies.
std::string scheduled_name(Timestamp time);

// The one that was made in the same period as `time`, or in the same second. Otherwise null.
const Bookmark* find_scheduled(const std::vector<Bookmark>& bookmarks, Timestamp time, Duration every);

}  // namespace varve
