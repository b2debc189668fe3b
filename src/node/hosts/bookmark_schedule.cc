#include "node/hosts/bookmark_schedule.h"

#include <spdlog/spdlog.h>

#include "node/log/each_log.h"
#include "protocol/frozen_bookmark.h"
#include "protocol/orders.h"
#include "stored/catalogue/scheduled_bookmarks.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 250ms;

// Each try may freeze the application, so they are few.
constexpr int kTries = 3;
constexpr Duration kLongestPause = 1min;

Timestamp start_of(Timestamp time, Duration every) {
  return Timestamp(time.time_since_epoch() / every * every);
}

}  // namespace

BookmarkSchedule::BookmarkSchedule(LedLogs& logs, ClusterClient& cluster, RpcServer& server)
    : logs_(logs), cluster_(cluster) {
  handle_for_each_log<ScheduleNewsRequest>(server, logs, kViewersAndUp,
                                           [this](auto, auto request) { return news(request.group); });
  tasks_.spawn(run());
}

Task<> BookmarkSchedule::run() {
  while (true) {
    co_await sleep_for(kLookEvery);
    const auto led = logs_.all();
    std::erase_if(groups_, [&](const auto& entry) {
      const auto is_its_log = [&](const auto& log) {
        return log->group().id == entry.first && log->group().policy.bookmark_every > 0s;
      };
      return !entry.second.busy && std::ranges::none_of(led, is_its_log);
    });
    for (const auto& log : led) {
      const Duration every = log->group().policy.bookmark_every;
      if (every == 0s || !log->committed().is_protected()) continue;
      const Timestamp period = start_of(logs_.cluster_time(), every);
      Progress& progress = groups_[log->group().id];
      if (progress.busy && period > progress.period + every && !progress.news.failing_since)
        note_failure(progress, "one is taking longer than --bookmark-every, so the next are skipped");
      if (progress.busy || progress.period == period) continue;
      progress.period = period;
      progress.busy = true;
      tasks_.spawn(make(log->group(), progress));
    }
  }
}

Task<> BookmarkSchedule::make(GroupInfo group, Progress& progress) {
  const CreateBookmarkRequest request{
      .name = scheduled_name(progress.period), .token = runtime().random(), .scheduled = true};
  for (int tries = 0; tries < kTries; ++tries) {
    try {
      const auto made = co_await cluster_.call_leader(group.name, ListBookmarksRequest{}, kOrderPatience);
      const Duration every = group.policy.bookmark_every;
      const Timestamp begun = progress.period;
      if (find_scheduled(made, begun, every) == nullptr) {
        const Bookmark bookmark = co_await (group.policy.bookmark_freezes
                                                ? create_frozen_bookmark(cluster_, group.name, request)
                                                : cluster_.call_leader(group.name, request, kOrderPatience));
        progress.period = start_of(bookmark.time, every);  // A slow one stands for a later period.
      }
      const bool has_skipped_one = logs_.cluster_time() >= begun + 2 * every;
      if (!has_skipped_one) progress.news = {};
      break;
    } catch (const Error& error) {
      spdlog::warn("cannot make the bookmark {}@{}: {}", group.name, request.name, error.what());
      note_failure(progress, error.what());
    }
    co_await sleep_for(std::min(group.policy.bookmark_every / (2 * kTries), kLongestPause));
  }
  progress.busy = false;
}

void BookmarkSchedule::note_failure(Progress& progress, std::string error) {
  progress.news = {progress.news.failing_since.value_or(logs_.cluster_time()), std::move(error)};
}

Task<ScheduleNews> BookmarkSchedule::news(GroupId group) {
  logs_.find(group);  // Throws unless this node leads it.
  co_return groups_.contains(group) ? groups_.at(group).news : ScheduleNews{};
}

}  // namespace varve
