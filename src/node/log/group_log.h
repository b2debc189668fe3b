// A group's log, as the other parts of the node that leads it see it.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/runtime/sync.h"
#include "protocol/log_messages.h"

namespace varve {

// One object for each term of leadership. A node may be deposed and not know it yet: what it then reads
// is still a true prefix of the log, but tick() and release() fail.
class GroupLog {
 public:
  virtual ~GroupLog() = default;

  virtual const GroupInfo& group() const = 0;

  // The epoch at which this term began. Every later leader's is higher.
  virtual Epoch term() const = 0;

  // From then on the calls below throw kNotLeader.
  virtual bool deposed() const = 0;

  // As of the last committed record.
  virtual const GroupState& committed() const = 0;

  // As of the last record that has left the journals. The store has at least this much.
  virtual const GroupState& released() const = 0;

  virtual LogStatus status() const = 0;

  // Verified, committed records from `from`: up to about `max_bytes`, and none only if `from` is not
  // committed yet. Where every copy of a range was lost, it skips to the snapshot that records the gap.
  // Throws kNotRetained if `from` is released, and kUnavailable while no copy can be reached.
  virtual Task<std::vector<Record>> read(Position from, size_t max_bytes) = 0;

  // The shipper has what it needs up to `through`, so reading that again may be slower.
  virtual void note_taken(Position through) = 0;

  // Whether a journal that is filling has taken much since this log's last release. One record holds a whole
  // segment, however small it is, so it is then time to ship even a log that has no writes.
  virtual bool holds_old_segments() const = 0;

  // Commits a tick, and returns its time: after every write acknowledged before the call.
  virtual Task<Timestamp> tick() = 0;

  // Commits a snapshot of the newest state as `edit` leaves it, if `edit` returns true.
  virtual Task<> amend(std::function<bool(GroupState&)> edit) = 0;

  // Records in etcd that `time` has been given out as a point. From then on no recovery uses that time again,
  // or ends the log before it without a gap.
  virtual Task<> note_served(Timestamp time) = 0;

  // Commits a gap for what the log has lost of moments that were given without etcd: see store_notes.h.
  virtual Task<> compare_with_store() { co_return; }

  // Adds to a noted state the vouches that reached the log only later: see noted_vouches.h.
  virtual void add_late_vouches(GroupState& /*state*/) const {}

  // The store alone can restore everything up to `shipped.position`, so the journals may free it.
  virtual Task<> release(GroupState shipped) = 0;
};

class LedLogs {
 public:
  virtual ~LedLogs() = default;

  virtual std::vector<std::shared_ptr<GroupLog>> all() const = 0;

  // Throws kNotLeader.
  virtual std::shared_ptr<GroupLog> find(GroupId group) const = 0;

  // The share in use, from 0 to 1, of the fullest journal that holds a log led here. Hosts are slowed
  // from 0.6 upward, so ship sooner and in smaller windows well before that.
  virtual double journal_pressure() const = 0;

  // The cluster's clock, which a minority of wrong clocks cannot move.
  virtual Timestamp cluster_time() const = 0;
};

}  // namespace varve
