#include "stored/catalogue/scheduled_bookmarks.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <map>

namespace varve {

std::string scheduled_name(Timestamp time) {
  const std::time_t seconds = std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
  return fmt::format("auto-{:%Y%m%dT%H%M%SZ}", fmt::gmtime(seconds));
}

const Bookmark* find_scheduled(const std::vector<Bookmark>& bookmarks, Timestamp time, Duration every) {
  const auto found = std::ranges::find_if(bookmarks, [&](const Bookmark& bookmark) {
    const auto shares = [&](Duration period) {
      return period > 0s && bookmark.time.time_since_epoch() / period == time.time_since_epoch() / period;
    };
    return bookmark.scheduled && (shares(every) || shares(1s));
  });
  return found == bookmarks.end() ? nullptr : &*found;
}

const Bookmark* find_spare(const std::vector<Bookmark>& bookmarks, const GroupPolicy& policy,
                           const GroupState& state, const Retention& kept, const Calendar& calendar) {
  std::vector<Timestamp> frozen;
  for (const Bookmark& bookmark : bookmarks) {
    if (!bookmark.pinned && !kept.keeps(bookmark.time)) return &bookmark;
    if (bookmark.is_frozen) frozen.push_back(bookmark.time);
  }
  std::map<Timestamp, Duration> stands_for;
  for (const RetentionTier& tier : policy.keep) {
    for (const Timestamp time :
         one_of_each_period(frozen, {.keep = {tier}}, state, kept, state.time, calendar))
      stands_for[time] = std::max(stands_for[time], tier.every);
  }
  const Bookmark* spare = nullptr;
  for (const Bookmark& bookmark : bookmarks) {
    if (bookmark.pinned || !bookmark.scheduled) continue;
    if (spare == nullptr || stands_for[bookmark.time] < stands_for[spare->time]) spare = &bookmark;
  }
  return spare;
}

}  // namespace varve
