// The bypasses that are not over, or that the audit log has yet to hear of.
#pragma once

#include <set>

#include "base/io/disk.h"
#include "host/splitter/boot_marks.h"
#include "protocol/bypass_messages.h"
#include "protocol/cluster_client.h"

namespace varve::splitter {

struct UnreportedBypass {
  Timestamp at = Timestamp::max();  // As Lapse::bypassed_at. Of several in a row, the first.
  uint64_t id = 0;                  // Of the last.
};

struct StoredBypasses {
  uint64_t state_id = 0;                               // Not used.
  std::map<std::string, UnreportedBypass> unreported;  // By group.
  std::vector<BypassAct> unaudited;
};

class BypassFile {
 public:
  BypassFile(Disk& disk, ClusterClient& cluster) : disk_(disk), cluster_(cluster) {}

  // Await it before any other call.
  Task<> open();

  // Names this process to the logs. Whatever is stored, a copy of the state directory would have too.
  uint64_t process_id() const { return process_id_; }

  // Until one of the group's volumes has told the log of it and found room there, none may log a write.
  std::optional<UnreportedBypass> unreported(const std::string& group) const;
  Task<> note_reported(std::string group, uint64_t id);

  // Once it is durable, `begin` is called for each group. It shows in unreported() from then, if that agrees.
  Task<> record(BypassAct act, std::map<std::string, Timestamp> log_times,
                std::function<bool(const std::string&)> begin);

  std::shared_ptr<BootMarks> marks;    // See bypass_marks.h.
  std::multiset<std::string> ordered;  // Groups that an order may yet bypass. Their checks promise nothing.

 private:
  Task<> save(const StoredBypasses& content);
  Task<> keep_auditing();

  Disk& disk_;
  ClusterClient& cluster_;
  uint64_t process_id_ = runtime().random() | 1;
  bool is_open_ = false;
  StoredBypasses stored_;
  Semaphore turn_{1};
  Signal recorded_;
  Scope auditing_;
};

}  // namespace varve::splitter
