// The time that labels records: what most nodes' wall clocks say, carried between readings on the monotonic
// clock. A minority of wrong clocks, this node's included, does not move it.
//
// A few witnesses are read each second, and may only nudge it. It steps once most of all nodes prove that.
//
// The monotonic clock of a machine that is paused stands still. Those of the other nodes show for how long.
// But a clock that has leapt may be the wrong one, so without a majority that is a dispute.
#pragma once

#include "clients/net/rpc.h"
#include "node/log/mistiming.h"
#include "node/log/store_clock.h"
#include "protocol/directory.h"
#include "protocol/health.h"

namespace varve {

class ClusterClock {
 public:
  ClusterClock(NodeName self, Directory& directory, RpcClient& rpc, const ObjectStore* store = nullptr);

  Timestamp time() const { return Timestamp(now().time_since_epoch() + offset_); }

  // Returns once other nodes' clocks have been compared. Until then time() is this node's word alone.
  Task<> wait_until_checked();

  // From the monotonic clock, had that never stood still.
  Duration offset() const { return offset_ - lost_; }

  // For a log whose last record this node made, at `offset`. It brings that up to date.
  ClockReading read_since(Duration& offset) const;

  // For one that it takes over.
  ClockReading read_after(Timestamp last_record) const;

  // If not, this node was down for some of the time since, and may have missed a step.
  bool has_run_since(Timestamp moment) const { return start_time() <= moment; }

  // How far the monotonic clock has gone while this process did not run. A stall and a jump look alike.
  Duration leapt() const;

  // This node's wall clock, less the cluster's. In a dispute, less the one that is furthest from it.
  Duration own_error() const;

 private:
  struct Reading {
    NodeName node;
    Duration offset;
    std::optional<Duration> gain;  // At least, of its monotonic clock on ours, since it was last read.
    Timestamp last_read;
    bool is_leap = false;  // Most of the gain or loss is a leap of the clock that went further.
  };

  // Of another node's monotonic clock.
  struct Lead {
    uint64_t life = 0;
    Duration most{};  // Over ours, had that never stood still.
    Timestamp read_at;
    Duration leapt{};
    Duration own_leapt{};
  };

  Timestamp start_time() const { return time() - (now() - started_) - lost_; }
  Task<> run();
  Task<> watch();
  Task<std::vector<Reading>> read_clocks(std::vector<NodeName> nodes);
  void make_up_for_standstill(const std::vector<Reading>& readings, size_t asked);
  void note_standstill(Timestamp from);
  bool does_store_end_doubt() const;
  ClockReading read() const;
  Task<bool> nudge_by_witnesses();
  Task<> survey();
  void choose_witnesses(std::vector<Reading> readings);
  void move_to(Duration offset);

  NodeName self_;
  Directory& directory_;
  RpcClient& rpc_;
  StoreClock store_clock_;
  Duration offset_;
  Duration surveyed_offset_{};
  Instant started_ = now();
  bool checked_ = false;
  bool backed_by_most_ = false;  // Most of the listed nodes have once agreed with it.
  std::vector<NodeName> witnesses_;
  std::optional<ClockStep> last_step_;  // Of the large ones.
  std::optional<Duration> dispute_;     // See own_error().
  std::map<NodeName, Lead> leads_;
  Duration lost_{};  // By the monotonic clock, in all standstills.
  std::vector<Outage> standstills_;
  Instant last_awake_ = now();
  Duration leapt_{};                       // Until then.
  std::optional<Timestamp> doubted_from_;  // A leap after this began the dispute.
  Instant doubted_at_;                     // When that was found.
  std::optional<Timestamp> store_agreed_at_;
  Signal adjusted_;
  Scope tasks_;
};

}  // namespace varve
