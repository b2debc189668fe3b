// Makes the scheduled bookmarks of the groups that a node leads.
#pragma once

#include "node/log/group_log.h"
#include "protocol/cluster_client.h"

namespace varve {

struct ScheduleNews {
  std::optional<Timestamp> failing_since;  // Set until a bookmark is made and none is skipped,
  std::string error;                       // with why the last was not.
};

// A new leader knows of no failure until its own first try, which it makes at once.
struct ScheduleNewsRequest {
  static constexpr std::string_view kMethod = "hosts.schedule_news";
  using Reply = ScheduleNews;
  GroupId group;
};

// Makes one in each period, late if it must.
class BookmarkSchedule {
 public:
  BookmarkSchedule(LedLogs& logs, ClusterClient& cluster, RpcServer& server);

 private:
  struct Progress {
    Timestamp period;  // The last one that was begun.
    bool busy = false;
    ScheduleNews news;
  };

  Task<> run();
  Task<> make(GroupInfo group, Progress& progress);
  void note_failure(Progress& progress, std::string error);
  Task<ScheduleNews> news(GroupId group);

  LedLogs& logs_;
  ClusterClient& cluster_;
  std::map<GroupId, Progress> groups_;
  Scope tasks_;
};

}  // namespace varve
