#include "stored/catalogue/catalogue.h"

#include <algorithm>
#include <set>

#include "base/util/names.h"
#include "stored/catalogue/layout.h"
#include "stored/format/doubts.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

Task<> require_our_bucket(const Bucket& bucket) {
  if (!co_await read_label(bucket, 0)) {
    throw Error(ErrorCode::kFailed,
                "the store holds no Varve history here: check the bucket and the prefix in its address");
  }
}

// Each catalogue has its group's name, so a listing makes up for a roster that is lost.
Task<> add_listed(const Bucket& bucket, std::set<std::string>& names) {
  std::set<std::string> folders;
  for (const ListedObject& object : co_await bucket.store.list(std::string(kCataloguesFolder)))
    folders.insert(object.key.substr(0, object.key.rfind('/') + 1));
  folders.erase(roster_series(bucket).folder());
  for (const std::string& name : names) folders.erase(catalogue_series(bucket, name).folder());
  for (const std::string& folder : folders) {
    const Series series(bucket, folder);
    if (const auto newest = co_await series.newest())
      names.insert(decode<Catalogue>(newest->content).group.name);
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

std::optional<Timestamp> newest_exact_point(const GroupState& state) {
  return newest_point(exact_view(state));
}

Task<std::optional<Catalogue>> find_any_catalogue(const Bucket& bucket, std::string group,
                                                  std::function<void(Catalogue)> on_likely) {
  const Series series = catalogue_series(bucket, group);
  auto newest = co_await series.newest([&](const Series::Version& likely) {
    if (on_likely) on_likely(decode<Catalogue>(likely.content));
  });
  // A group's first catalogue may be on its way until the roster says otherwise.
  if (!newest && std::ranges::binary_search((co_await read_roster(bucket)).begun, group)) {
    newest = co_await series.newest();
    if (!newest) {
      throw Error(ErrorCode::kDamaged, "the catalogues of {}, in {}, are missing from the store", group,
                  series.folder());
    }
  }
  if (!newest) co_return std::nullopt;
  auto catalogue = decode<Catalogue>(newest->content);
  catalogue.later_is_damaged = newest->later != Series::Later::kNone;
  co_return catalogue;
}

Task<Catalogue> find_catalogue(const Bucket& bucket, std::string group,
                               std::function<void(Catalogue)> on_likely) {
  check_name("group", group);
  std::optional<Catalogue> catalogue = co_await find_any_catalogue(bucket, group, std::move(on_likely));
  if (!catalogue) {
    co_await require_our_bucket(bucket);
    throw Error(ErrorCode::kNotFound, "the store has no group {}: see `varve group list --from-store KIT`",
                group);
  }
  if (catalogue->deleted && catalogue->later_is_damaged)
    throw Error(ErrorCode::kDamaged, "the newest catalogue of {} is damaged or missing", group);
  if (catalogue->deleted) throw Error(ErrorCode::kNotFound, "the group {} was deleted", group);
  co_return *std::move(catalogue);
}

Task<std::vector<std::string>> find_group_names(const Bucket& bucket) {
  const Series series = roster_series(bucket);
  const auto roster = co_await series.survey();
  std::set<std::string> names;
  if (roster.readable) {
    for (std::string& name : decode<Roster>(roster.readable->content).names) names.insert(std::move(name));
  } else {
    co_await read_label(bucket, 0);  // It tells a wrong key from damage.
  }
  if (!roster.readable || roster.readable->later != Series::Later::kNone) co_await add_listed(bucket, names);
  if (!roster.readable && names.empty()) co_await require_our_bucket(bucket);
  co_return std::vector(names.begin(), names.end());
}

}  // namespace varve
