// Whether each of a group's splitters is alive, which the log does not say. Nothing that is restored depends
// on it.
#pragma once

#include "node/log/group_log.h"
#include "protocol/order_messages.h"

namespace varve {

// A splitter asks for orders all the time. One that has not for this long is silent.
constexpr Duration kSplitterSilence = 3 * kOrderPollLasts;

// How long a new leader, or one with a new session, waits to hear before it calls a splitter silent.
constexpr Duration kSplitterFindsLeader = 2 * kOrderPollLasts;

enum class Presence : uint8_t { kLive, kSilent, kStopped, kRevoked };

struct SplitterNews {
  std::string volume;
  std::string host;
  Presence presence = Presence::kLive;
  std::optional<Timestamp> last_heard;  // Not set if this leader has never heard it.
  std::string trouble;                  // What a live one reports.
};

// The volumes that have no live splitter, or one that reports trouble. May wait for kSplitterFindsLeader.
struct SplitterNewsRequest {
  static constexpr std::string_view kMethod = "hosts.news";
  using Reply = std::vector<SplitterNews>;
  GroupId group;
};

class SplitterWatch {
 public:
  using IsRevoked = std::function<bool(const std::string& host)>;

  SplitterWatch(LedLogs& logs, IsRevoked is_revoked, RpcServer& server);

  // The volume's present session has just called.
  void hear(GroupId group, VolumeId volume, std::string_view trouble);

 private:
  struct Contact {
    Session session;
    Instant live_until;
    std::optional<Timestamp> heard;
    std::string trouble;
  };

  struct Term {
    std::weak_ptr<GroupLog> log;
    std::map<VolumeId, Contact> contacts;
  };

  Term& term_of(const std::shared_ptr<GroupLog>& log);
  bool awaits_first_call(const std::shared_ptr<GroupLog>& log);
  Task<std::vector<SplitterNews>> news(GroupId group);

  LedLogs& logs_;
  IsRevoked is_revoked_;
  std::map<GroupId, Term> terms_;
};

}  // namespace varve
