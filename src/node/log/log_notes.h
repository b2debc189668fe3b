// etcd's note of a log is the evidence that outlasts old disks and memory snapshots, which no node can tell
// from within. Nothing is called exact, and nothing is shipped, until it is noted. No log ends short of its
// note without a gap, and none that differs from its note is continued (log_end.h).
//
// A node keeps the notes of all the logs that it leads in one key. It writes that up to five times a second,
// and at once when somebody waits. No host's write waits for it.
#pragma once

#include "node/log/context.h"

namespace varve {

class Leader;
class Supervisor;

LogNote make_note(Epoch epoch, const GroupState& committed, const GroupState& released);
NewRefusals refusals_since(const GroupState& released, const GroupState& committed);

// For a log that ends short of `note`. Its lost records may have taken back moments that it still has.
void add_verdicts(GroupState& state, const LogNote& note, const GroupState& released);

// The newest note of the placement's open epoch, with the revision of its leader's key.
Task<Versioned<LogNote>> load_note(Kv& kv, GroupId group, Placement placement);

class LogNotes {
 public:
  LogNotes(LogContext& context, const Supervisor& supervisor);

  // Returns once etcd has noted the log up to `time`, in an epoch that is still open. Throws kNotLeader, or
  // kUnavailable if etcd does not answer.
  Task<> cover(const Leader& leader, Timestamp time);

  // Whether this process remembers making it. If so it is of the log that this process has.
  bool has_made(GroupId group, const LogNote& note) const;

  // A log has committed a change, or begun an epoch. Until one does, none is looked at.
  void hear_of_news() { has_news_ = true; }

 private:
  using Notes = std::map<GroupId, LogNote>;

  Task<> run();
  Task<> rest(Duration last_write);
  Task<> reload();
  bool may_note(const Leader& leader) const;
  bool is_due(const Leader& leader, bool only_if_urgent) const;
  bool is_any_due(bool only_if_urgent) const;
  Notes draft() const;

  LogContext& context_;
  const Supervisor& supervisor_;
  Notes stored_;
  std::optional<Revision> revision_;  // Of `stored_`, unless the key must be read again.
  std::optional<Notes> sent_;  // It may land at any time while that revision lasts, so no other is sent.
  std::map<GroupId, Timestamp> wanted_;
  bool has_news_ = false;
  Signal asked_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
