// Changes to a group's bookmarks, as messages.h describes them. They need etcd, and never the uplink.
#pragma once

#include <set>

#include "node/catalogue/stored_bookmarks.h"
#include "node/log/group_log.h"
#include "protocol/ship_messages.h"
#include "stored/timeline/retention.h"

namespace varve {

// Each catalogue carries them all. When the list is full, those whose points have expired make room.
constexpr size_t kMaxBookmarks = 4096;
constexpr size_t kMoreForRollbacks = 64;  // So that a full list keeps nobody from going back.

class Bookmarks {
 public:
  Bookmarks(Kv& kv, Bucket bucket) : kv_(kv), bucket_(bucket) {}

  // `until_name_is_free` is awaited while the list lacks the name. Nothing has changed it since, when it is
  // made.
  Task<Bookmark> create(GroupLog& log, CreateBookmarkRequest request,
                        std::function<Task<>()> until_name_is_free);
  Task<Bookmark> pin(GroupInfo group, PinBookmarkRequest request);
  Task<> remove(GroupInfo group, DeleteBookmarkRequest request);
  Task<std::vector<Bookmark>> list(GroupId group);

  // Lets go of the moments that readers held, once their pins are gone.
  Task<> drop_dead_holds(GroupInfo group);

  // Drops the scheduled bookmarks whose points have expired.
  Task<> drop_expired(GroupInfo group);

  // A splitter drops the pin of its ended fill too, but it may never run again.
  Task<> drop_spent_pins(GroupLog& log);

  // Ends the alerts of suspected encryption that are too old, and so unpins their last clean moments.
  Task<> expire_alerts(GroupLog& log);

  // Bounds the number of the group's gaps, and spares every bookmark: see outage_merge.h.
  Task<> merge_gaps(GroupLog& log);

 private:
  Task<StoredBookmarks> load_list(GroupId group);

  // Applies `change` to the newest list. It is also given what the committed catalogue retains, if
  // `needs_retention`, and then takes effect only if no thinning came between.
  Task<> update(GroupInfo group, bool needs_retention,
                std::function<void(BookmarkList&, const Retention&)> change,
                std::function<Task<>()> before_saving = {}, Warrant warrant = {});

  Kv& kv_;
  Bucket bucket_;
  std::multiset<GroupId> being_made_;  // Such a bookmark is in no list yet.
  uint64_t made_ = 0;
  std::list<std::pair<GroupId, BookmarkBase>> bases_;  // Of the lists that were read last, the latest first.
};

std::vector<Timestamp> pinned_times(const BookmarkList& list);

}  // namespace varve
