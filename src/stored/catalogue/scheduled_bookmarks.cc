#include "stored/catalogue/scheduled_bookmarks.h"

#include <fmt/chrono.h>

#include <algorithm>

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

}  // namespace varve
