#include "node/catalogue/stored_bookmarks.h"

#include <map>

namespace varve {
namespace {

// Each change and each commit writes up to so many bookmarks, and a base is written once in so many changes.
constexpr size_t kMostChanges = 32;

// Release 0.1.0 cannot decode one without `whole`, and so cannot take the changes for the list.
struct Head {
  std::optional<std::vector<Bookmark>> whole;
  std::vector<uint64_t> deletions;
  std::set<std::pair<PinId, Timestamp>> held;
  std::optional<BookmarkChanges> changes;
};

std::string base_key(GroupId group, uint64_t id) {
  return fmt::format("{}/{}", bookmarks_key(group), id % 2);
}

std::vector<Bookmark> with_changes(const BookmarkChanges& changes, std::vector<Bookmark> bookmarks) {
  std::erase_if(bookmarks, [&](const Bookmark& old) { return changes.removed.contains(old.name); });
  for (const Bookmark& added : changes.added)
    bookmarks.insert(std::ranges::upper_bound(bookmarks, added.time, {}, &Bookmark::time), added);
  return bookmarks;
}

BookmarkChanges changes_from(const BookmarkBase& base, const std::vector<Bookmark>& bookmarks) {
  BookmarkChanges changes{.base = base.id};
  std::map<std::string_view, const Bookmark*> unmatched;
  for (const Bookmark& old : base.bookmarks) unmatched[old.name] = &old;
  for (const Bookmark& bookmark : bookmarks) {
    const auto old = unmatched.find(bookmark.name);
    if (old != unmatched.end() && *old->second == bookmark) {
      unmatched.erase(old);
    } else {
      changes.added.push_back(bookmark);
    }
  }
  for (const auto& [name, old] : unmatched) changes.removed.emplace(name);
  return changes;
}

// Not set if it has been replaced since `key` was read at `revision`, which named it.
Task<std::optional<BookmarkBase>> load_base(Kv& kv, GroupId group, uint64_t id, std::string key,
                                            Revision revision) {
  BookmarkBase base = (co_await load<BookmarkBase>(kv, base_key(group, id))).value;
  if (base.id == id) co_return base;
  const auto entry = co_await kv.get(key);
  if (entry && entry->revision == revision)
    throw Error(ErrorCode::kDamaged, "etcd lacks the bookmarks that its key {} names", key);
  co_return std::nullopt;
}

// From now on the record can only come to name the list's present base, since a commit expects the list.
Task<bool> is_other_key_free(Kv& kv, const GroupInfo& group, const BookmarkBase& base) {
  const CatalogueRecord record = (co_await load<CatalogueRecord>(kv, catalogue_key(group.name))).value;
  co_return record.catalogue.group.id != group.id || !record.bookmarks || record.bookmarks->base == base.id;
}

}  // namespace

bool StoredBookmarks::is_long_and_whole() const { return !changes && value.bookmarks.size() > kMostChanges; }

Task<StoredBookmarks> load_bookmarks(Kv& kv, GroupId group, BookmarkBase known) {
  while (true) {
    auto [head, revision] = co_await load<Head>(kv, bookmarks_key(group));
    StoredBookmarks stored{{{}, std::move(head.deletions), std::move(head.held)}, revision};
    if (!head.changes) {
      stored.value.bookmarks = std::move(head.whole).value_or(std::vector<Bookmark>());
      co_return stored;
    }
    if (known.id != head.changes->base) {
      auto base = co_await load_base(kv, group, head.changes->base, bookmarks_key(group), revision);
      if (!base) continue;
      known = *std::move(base);
    }
    stored.value.bookmarks = with_changes(*head.changes, known.bookmarks);
    stored.base = std::move(known);
    stored.changes = std::move(head.changes);
    co_return stored;
  }
}

Task<> save_bookmarks(Kv& kv, GroupInfo group, const StoredBookmarks& stored, BookmarkList list,
                      KvTransaction& transaction) {
  Head head{.deletions = std::move(list.deletions), .held = std::move(list.held)};
  BookmarkChanges changes = changes_from(stored.base, list.bookmarks);
  if (changes.added.size() + changes.removed.size() > kMostChanges &&
      co_await is_other_key_free(kv, group, stored.base)) {
    const uint64_t id = ((runtime().random() | 2) & ~uint64_t{1}) | (~stored.base.id & 1);
    transaction.changes.push_back(
        {base_key(group.id, id), encode(BookmarkBase{id, std::move(list.bookmarks)})});
    head.changes = {.base = id};
  } else if (stored.changes) {
    head.changes = std::move(changes);
  } else {
    head.whole = std::move(list.bookmarks);
  }
  transaction.expect.emplace_back(bookmarks_key(group.id), stored.revision);
  transaction.changes.push_back({bookmarks_key(group.id), encode(head)});
}

void erase_bookmarks(GroupId group, KvTransaction& transaction) {
  for (const std::string& key :
       {bookmarks_key(group), base_key(group, 0), base_key(group, 1), points_key(group)})
    transaction.changes.push_back({key, std::nullopt});
}

Task<Versioned<CatalogueRecord>> load_record(Kv& kv, std::string group, BookmarkBase known) {
  while (true) {
    auto record = co_await load<CatalogueRecord>(kv, catalogue_key(group));
    Catalogue& catalogue = record.value.catalogue;
    std::optional<BookmarkChanges>& changes = record.value.bookmarks;
    if (catalogue.deleted) changes.reset();
    if (!changes) co_return record;
    if (known.id != changes->base) {
      auto base =
          co_await load_base(kv, catalogue.group.id, changes->base, catalogue_key(group), record.revision);
      if (!base) continue;
      known = *std::move(base);
    }
    catalogue.bookmarks = with_changes(*changes, std::move(known.bookmarks));
    co_return record;
  }
}

Bytes encode_record(CatalogueRecord record) {
  if (record.bookmarks) record.catalogue.bookmarks.clear();
  return encode(record);
}

}  // namespace varve
