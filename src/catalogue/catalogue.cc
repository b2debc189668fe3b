#include "catalogue/catalogue.h"

#include <algorithm>

#include "base/names.h"
#include "catalogue/layout.h"
#include "timeline/retention.h"

namespace varve {
namespace {

Task<> require_our_bucket(const Bucket& bucket) {
  if (!co_await read_label(bucket, 0)) {
    throw Error(ErrorCode::kFailed,
                "the store holds no Varve history here: check the bucket and the prefix in its address");
  }
}

}  // namespace

const Bookmark* Catalogue::find_bookmark(std::string_view name) const {
  const auto found = std::ranges::find(bookmarks, name, &Bookmark::name);
  return found == bookmarks.end() ? nullptr : &*found;
}

std::optional<Timestamp> newest_point(const GroupState& state) {
  return point_at_or_before(state.settled_until(), state, Retention{});
}

Task<Catalogue> find_catalogue(const Bucket& bucket, std::string group) {
  check_name("group", group);
  const Series series = catalogue_series(bucket, group);
  const auto newest = co_await series.newest();
  if (!newest) {
    co_await require_our_bucket(bucket);
    throw Error(ErrorCode::kNotFound, "the store has no group {}", group);
  }
  auto catalogue = decode<Catalogue>(newest->content);
  catalogue.later_is_damaged = newest->later_is_damaged;
  if (catalogue.deleted && catalogue.later_is_damaged)
    throw Error(ErrorCode::kDamaged, "the catalogue of {} is damaged", group);
  if (catalogue.deleted) throw Error(ErrorCode::kNotFound, "the group {} was deleted", group);
  co_return catalogue;
}

Task<std::vector<std::string>> find_group_names(const Bucket& bucket) {
  co_await require_our_bucket(bucket);
  const Series series = roster_series(bucket);
  const auto newest = co_await series.newest();
  if (newest && newest->later_is_damaged) {
    throw Error(ErrorCode::kDamaged,
                "the newest list of groups, in {}, is damaged, and earlier ones lack groups: put it back",
                series.folder());
  }
  co_return newest ? decode<Roster>(newest->content).names : std::vector<std::string>{};
}

}  // namespace varve
