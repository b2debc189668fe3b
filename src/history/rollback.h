// Takes a group's live volumes back to a moment, in a way that can be undone.
#pragma once

#include "history/undo_check.h"
#include "protocol/rollback.h"

namespace varve {

struct RollbackScope {
  std::vector<std::string> volumes;  // Those that the group has now, and had then. They go back.
  std::vector<std::string> added;    // Since then. They stay as they are,
  std::vector<std::string> retired;  // and so do these.
};

// Throws unless the volumes of the moment that the group still has can all go back.
Task<RollbackScope> scope_of_rollback(Moment& moment);

struct RolledBack {
  Bookmark undo;  // Pins the state before.
  uint64_t bytes = 0;
};

struct RollbackWatchers {
  OrderProgress on_comparing;                      // As in rehearse_rollback().
  std::function<void(const Bookmark&)> on_marked;  // With the undo bookmark, before anything changes.
  OrderProgress on_progress;
};

// The caller holds the moment. Without a `check`, nothing shows that the undo bookmark can be restored. That
// bookmark has the token of the `terms`, and is made through the moment's source, since it needs no right of
// its own.
Task<RolledBack> roll_group_back(ClusterClient& cluster, Moment& moment, RollbackScope scope,
                                 UndoCheck* check, RollbackWatchers watchers = {}, RollbackTerms terms = {});

}  // namespace varve
