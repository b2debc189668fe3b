// The state directory's id, and the bypasses that the cluster has yet to hear of.
#pragma once

#include "base/io/disk.h"
#include "protocol/bypass_messages.h"
#include "protocol/cluster_client.h"

namespace varve::splitter {

struct UnreportedBypass {
  Timestamp at = Timestamp::max();  // As Lapse::bypassed_at. Of several in a row, the first.
  uint64_t id = 0;                  // Of the last.
};

struct StoredBypasses {
  uint64_t state_id = 0;                               // As in Attach.
  std::map<std::string, UnreportedBypass> unreported;  // By group.
  std::vector<BypassAct> unaudited;
};

class BypassFile {
 public:
  BypassFile(Disk& disk, ClusterClient& cluster) : disk_(disk), cluster_(cluster) {}

  // Await it before any other call. With a missing or damaged file, the logs take this for another splitter.
  Task<> open();

  uint64_t state_id() const { return stored_.state_id; }

  // Until one of the group's volumes has told the log of it, none may log a write.
  std::optional<UnreportedBypass> unreported(const std::string& group) const;
  Task<> note_reported(std::string group, uint64_t id);

  // Once it is durable, `begin` is called for each group. It shows in unreported() from then, if that agrees.
  Task<> record(BypassAct act, std::map<std::string, Timestamp> log_times,
                std::function<bool(const std::string&)> begin);

 private:
  Task<> save(const StoredBypasses& content);
  Task<> keep_auditing();

  Disk& disk_;
  ClusterClient& cluster_;
  StoredBypasses stored_;
  Semaphore turn_{1};
  Signal recorded_;
  Scope auditing_;
};

}  // namespace varve::splitter
