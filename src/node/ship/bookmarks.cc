#include "node/ship/bookmarks.h"

#include "base/util/defer.h"
#include "base/util/names.h"
#include "base/util/units.h"
#include "node/catalogue/stored_points.h"
#include "node/history/origins.h"
#include "node/ship/outage_merge.h"
#include "protocol/directory.h"
#include "stored/catalogue/scheduled_bookmarks.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/doubts.h"

namespace varve {
namespace {

constexpr size_t kDeletionsRemembered = 32;
constexpr size_t kHoldsDroppedAtOnce = 100;
constexpr size_t kBasesRemembered = 64;  // Up to 300 KiB each.

// Splitters that may go on alone vouch twice a second, and all reconnect within ten after a restart.
constexpr Duration kSettlePatience = 12s;

std::vector<Bookmark>::iterator find_named(BookmarkList& list, const GroupInfo& group,
                                           const std::string& name) {
  const auto found = std::ranges::find(list.bookmarks, name, &Bookmark::name);
  if (found == list.bookmarks.end()) {
    throw Error(ErrorCode::kNotFound, "{0} has no bookmark {1}: see `varve bookmark list {0}`", group.name,
                name);
  }
  return found;
}

// Whether the moment needs the word of a host that may never give it. A comparison that runs needs none.
bool lacks_word_of_host(const GroupState& state, Timestamp time) {
  const auto is_silent = [&](const Silence& silence) { return silence.since < time; };
  const auto is_doubted = [&](const auto& entry) {
    return entry.second.doubt != Doubt::kNone && entry.second.doubted_since < time;
  };
  return std::ranges::any_of(silences(state), is_silent) || std::ranges::any_of(state.volumes, is_doubted) ||
         find_outage(unproven_for_good(state), time) != nullptr;
}

// Whoever names a moment has resolved it, and may have asked for an unproven one.
Task<> require_restorable(GroupLog& log, Timestamp time, const CreateBookmarkRequest& request) {
  const std::string name = log.group().name;
  for (const Instant deadline = now() + kSettlePatience;;) {
    GroupState state = log.committed();
    if (request.is_for_origin) {  // Whoever resolved it has judged whether it must wait for a host's word.
      state.judge_only({});
      state.withheld.clear();
      state.volumes.clear();
    }
    if (!state.first_point || time < *state.first_point || find_outage(state.first_copies, time) != nullptr) {
      throw Error(ErrorCode::kNotRetained,
                  "{0} cannot be restored to the present, as a first copy or a rollback has not ended: see "
                  "`varve wait {0} --protected`",
                  name);
    }
    if (state.outage_at(time) != nullptr || (time > state.settled_until() && now() >= deadline)) {
      const auto point = newest_point(state);
      throw Error(ErrorCode::kInGap, "{0} is in a gap{1}: see `varve wait {0} --protected`", name,
                  point ? fmt::format(", and its newest point is {}", format_time(*point)) : "");
    }
    const bool is_unproven = !request.time && lacks_word_of_host(state, time);
    if (time <= state.settled_until() && !is_unproven) co_return;
    if (now() >= deadline) {
      throw Error(ErrorCode::kInGap,
                  "the present of {} is unproven, so no bookmark was made: {}. To name its last exact point, "
                  "add `--at latest`",
                  name, explain_doubt(state, time));
    }
    co_await sleep_for(50ms);
    co_await log.tick();
  }
}

}  // namespace

std::vector<Timestamp> pinned_times(const BookmarkList& list) {
  std::vector<Timestamp> times;
  for (const Bookmark& bookmark : list.bookmarks) {
    if (bookmark.pinned) times.push_back(bookmark.time);
  }
  for (const auto& [pin, time] : list.held) times.push_back(time);
  std::ranges::sort(times);
  return times;
}

// A base never changes under its id, so only the few changes since are read each time.
Task<StoredBookmarks> Bookmarks::load_list(GroupId group) {
  const auto is_its = [&](const auto& entry) { return entry.first == group; };
  const auto known = std::ranges::find_if(bases_, is_its);
  BookmarkBase base = known == bases_.end() ? BookmarkBase{} : known->second;
  StoredBookmarks stored = co_await load_bookmarks(kv_, group, std::move(base));
  bases_.remove_if(is_its);
  if (stored.base.id != 0) bases_.emplace_front(group, stored.base);
  if (bases_.size() > kBasesRemembered) bases_.pop_back();
  co_return stored;
}

Task<> Bookmarks::update(GroupInfo group, bool needs_retention,
                         std::function<void(BookmarkList&, const Retention&)> change,
                         std::function<Task<>()> before_saving, Warrant warrant) {
  Timeline timeline;
  Retention kept;
  while (true) {
    KvTransaction transaction;
    if (needs_retention) {
      const auto record = co_await load<CatalogueRecord>(kv_, catalogue_key(group.name));
      const Timeline& current = record.value.catalogue.timeline;
      if (record.value.catalogue.group.id == group.id &&
          (current.all_since != timeline.all_since || current.points != timeline.points)) {
        timeline = current;
        kept = co_await recall_retention(kv_, bucket_, group.id, timeline);
        continue;
      }
      transaction.expect.emplace_back(catalogue_key(group.name), record.revision);
    }
    const StoredBookmarks stored = co_await load_list(group.id);
    BookmarkList list = stored.value;
    change(list, kept);
    if (list.bookmarks == stored.value.bookmarks && list.held == stored.value.held) co_return;
    if (before_saving) co_await before_saving();
    co_await save_bookmarks(kv_, group, stored, std::move(list), transaction);
    if (co_await commit_under(kv_, warrant, std::move(transaction))) co_return;
  }
}

Task<Bookmark> Bookmarks::create(GroupLog& log, CreateBookmarkRequest request,
                                 std::function<Task<>()> until_name_is_free) {
  check_name("bookmark", request.name);
  if (request.name == "latest")
    throw Error(ErrorCode::kUsage, "`latest` already names a point: choose another name");
  const GroupInfo group = log.group();
  const Defer ended([this, making = being_made_.insert(group.id)] {
    being_made_.erase(making);
    ++made_;
  });
  Bookmark made{request.name, co_await log.tick(), request.pinned, request.scheduled, request.token};
  if (request.time > made.time)
    throw Error(ErrorCode::kNotRetained, "a bookmark cannot name a moment in the future");
  made.time = request.time.value_or(made.time);
  made.is_frozen = request.is_frozen;
  if (made.scheduled) made.name = scheduled_name(made.time);
  co_await require_restorable(log, made.time, request);
  co_await log.note_served(made.time);
  const bool is_full = (co_await list(group.id)).size() >= kMaxBookmarks;
  Calendar calendar;
  if (is_full)
    calendar = (co_await load<CatalogueRecord>(kv_, catalogue_key(group.name))).value.catalogue.calendar;
  Bookmark result;
  co_await update(
      group, request.pinned || request.time || is_full,
      [&](BookmarkList& list, const Retention& kept) {
        auto& bookmarks = list.bookmarks;
        if (const Bookmark* twin = find_scheduled(bookmarks, made.time, group.policy.bookmark_every);
            made.scheduled && twin != nullptr) {
          result = *twin;
          return;
        }
        if (const auto same = std::ranges::find(bookmarks, made.name, &Bookmark::name);
            same != bookmarks.end()) {
          if (same->token != made.token || made.token == 0) {
            throw Error(ErrorCode::kExists, "{} already has a bookmark {}, at {}", group.name, made.name,
                        format_time(same->time));
          }
          result = *same;
          return;
        }
        if (!kept.keeps(made.time))
          throw Error(request.time ? ErrorCode::kNotRetained : ErrorCode::kUnavailable,
                      "the moment expired before it was named");
        const bool is_for_undo = made.name.starts_with(kUndoNameBegins);
        if (bookmarks.size() >= kMaxBookmarks + (is_for_undo ? kMoreForRollbacks : 0)) {
          const Bookmark* spare = find_spare(bookmarks, group.policy, log.committed(), kept, calendar);
          if (spare == nullptr)
            throw Error(ErrorCode::kFailed, "{} has {} bookmarks, which is the limit: delete some",
                        group.name, kMaxBookmarks);
          bookmarks.erase(bookmarks.begin() + (spare - bookmarks.data()));
        }
        result = *bookmarks.insert(std::ranges::upper_bound(bookmarks, made.time, {}, &Bookmark::time), made);
      },
      std::move(until_name_is_free));
  // A later leader knows nothing of this call, and may have merged gaps meanwhile.
  if (has_many_outages(log.committed())) {
    co_await log.tick();
    co_await require_restorable(log, result.time, request);
  }
  co_return result;
}

Task<Bookmark> Bookmarks::pin(GroupInfo group, PinBookmarkRequest request) {
  Bookmark result;
  const auto change = [&](BookmarkList& list, const Retention& kept) {
    Bookmark& bookmark = *find_named(list, group, request.name);
    if (request.pinned && !kept.keeps(bookmark.time)) {
      throw Error(ErrorCode::kNotRetained, "the point of {}, {}, has already expired", bookmark.name,
                  format_time(bookmark.time));
    }
    bookmark.pinned = request.pinned;
    result = bookmark;
  };
  co_await update(group, request.pinned, change, {}, request.warrant);
  co_return result;
}

Task<> Bookmarks::remove(GroupInfo group, DeleteBookmarkRequest request) {
  const auto change = [&](BookmarkList& list, const Retention&) {
    if (request.token != 0 && std::ranges::count(list.deletions, request.token) > 0) return;
    const auto bookmark = find_named(list, group, request.name);
    if (bookmark->pinned) {
      throw Error(ErrorCode::kFailed, "{1} is pinned: run `varve bookmark unpin {0} {1}` first", group.name,
                  request.name);
    }
    list.bookmarks.erase(bookmark);
    if (list.deletions.size() >= kDeletionsRemembered) list.deletions.erase(list.deletions.begin());
    list.deletions.push_back(request.token);
  };
  co_await update(group, false, change, {}, request.warrant);
}

Task<> Bookmarks::drop_dead_holds(GroupInfo group) {
  while (true) {
    const StoredBookmarks stored = co_await load_list(group.id);
    BookmarkList list = stored.value;
    // A reader may make its pin again at any moment, and would take its hold for sound.
    KvTransaction transaction;
    for (const auto& hold : stored.value.held) {
      if (transaction.expect.size() == kHoldsDroppedAtOnce) break;
      if (co_await kv_.get(pin_key(hold.first))) continue;
      transaction.expect.emplace_back(pin_key(hold.first), Revision{});
      list.held.erase(hold);
    }
    if (transaction.expect.empty()) co_return;
    co_await save_bookmarks(kv_, group, stored, std::move(list), transaction);
    co_await kv_.commit(std::move(transaction));
  }
}

Task<> Bookmarks::drop_expired(GroupInfo group) {
  const std::vector<Bookmark> all = co_await list(group.id);
  if (std::ranges::none_of(all, &Bookmark::scheduled)) co_return;
  co_await update(std::move(group), true, [](BookmarkList& list, const Retention& kept) {
    std::erase_if(list.bookmarks,
                  [&](const Bookmark& old) { return old.scheduled && !old.pinned && !kept.keeps(old.time); });
  });
}

Task<> Bookmarks::drop_spent_pins(GroupLog& log) {
  co_await update(log.group(), false, [&](BookmarkList& list, const Retention&) {
    std::erase_if(list.bookmarks, [&](const Bookmark& pin) { return is_spent_pin(pin, log.committed()); });
  });
}

Task<> Bookmarks::expire_alerts(GroupLog& log) {
  if (log.committed().alerts.empty() && log.committed().ways_back.empty()) co_return;
  const auto record = co_await load<CatalogueRecord>(kv_, catalogue_key(log.group().name));
  if (record.value.catalogue.group.id != log.group().id) co_return;
  co_await log.amend(
      [&](GroupState& state) { return state.expire_alerts(record.value.catalogue.clock.now); });
}

Task<> Bookmarks::merge_gaps(GroupLog& log) {
  if (!has_many_outages(log.committed())) co_return;
  const uint64_t made_before = made_;
  Retention kept;
  std::vector<Timestamp> named;
  co_await update(log.group(), true, [&](const BookmarkList& list, const Retention& retained) {
    kept = retained;
    named = with_pins_of_log(pinned_times(list), log.committed());
    for (const Bookmark& bookmark : list.bookmarks) named.push_back(bookmark.time);
  });
  std::ranges::sort(named);
  co_await log.amend([&](GroupState& state) {
    return made_ == made_before && !being_made_.contains(log.group().id) && merge_outages(state, kept, named);
  });
}

Task<std::vector<Bookmark>> Bookmarks::list(GroupId group) {
  co_return (co_await load_list(group)).value.bookmarks;
}

}  // namespace varve
