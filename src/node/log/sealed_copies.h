// The copies of an epoch that have answered its seal, and which of them hold the same log.
#pragma once

#include "node/log/context.h"

namespace varve {

class SealedCopies {
 public:
  SealedCopies(LogContext& context, GroupId group, const Placement& placement);

  // One seal ends the epoch, since a commit needs every copy. But that one may have gone back, so the others
  // get a moment to answer too. A live copy that lacks `released` or `noted` has gone back. `own` is this
  // node's tail as the epoch's leader.
  Task<> seal(const GroupState& released, Position noted, const std::optional<LogTail>& own);

  // The furthest end of the log that the live copies hold. Nothing if none is live, or if `note` or a
  // follower's journal is of another log.
  Task<std::optional<LogTail>> find_live_end(LogNote note);

  // Those that hold another log than `note`'s, or than a follower's, count as wiped from now on.
  Task<> drop_other_logs(LogNote note);

  const std::map<NodeName, SealReply>& answers() const { return answers_; }
  const std::map<NodeName, HeardClock>& clocks() const { return clocks_; }
  const LogSpan& open() const { return open_; }  // Without those that were dropped.

 private:
  std::vector<NodeName> followers_first() const;
  Task<std::vector<Record>> fetch(NodeName node, Position from, size_t max_bytes, Duration patience);
  Task<LogMark> mark_at(NodeName node, Position position, Duration patience);
  Task<bool> is_contradicted(const LogTail& tail, NodeName giver, LogNote note);
  Task<> extend(LogTail& tail, NodeName node, Position last);

  LogContext& context_;
  StreamId stream_;
  LogSpan open_;
  bool has_hashes_;
  std::map<NodeName, SealReply> answers_;
  std::map<NodeName, HeardClock> clocks_;
};

}  // namespace varve
