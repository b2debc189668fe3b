// The last write that a splitter acknowledged, kept far fresher than its note but never synced. It outlasts
// a kill, so the next start can tell when nodes have come back on old disks. It may lag, and never leads.
#pragma once

#include "base/disk.h"
#include "base/ids.h"
#include "base/scope.h"

namespace varve::splitter {

class Tally {
 public:
  // Returns what was last recorded for `session`, or zero.
  Task<WriteId> open(Disk& disk, std::string name, Session session);

  // Does not wait.
  void record(Session session, WriteId write);

 private:
  using Entry = std::pair<Session, WriteId>;

  Task<> keep_writing();

  std::unique_ptr<File> file_;
  Entry newest_;
  Signal changed_;
  Scope writer_;
};

}  // namespace varve::splitter
