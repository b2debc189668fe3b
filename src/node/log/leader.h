// The sequencer of one group's log, for as long as this node leads it.
#pragma once

#include "base/runtime/rate_meter.h"
#include "node/log/epoch_change.h"
#include "node/log/expanding_reader.h"
#include "node/log/group_log.h"
#include "node/log/replicator.h"
#include "node/log/store_notes.h"
#include "node/log/texture_meter.h"
#include "protocol/timeouts.h"

namespace varve {

class Leader : public GroupLog {
 public:
  // Records that have waited this long are dropped, and their splitter sends them again.
  static constexpr Duration kLongestWait = kLeaderHoldsWrite;

  Leader(LogContext& context, GroupInfo group, const NewEpoch& first);

  const GroupInfo& group() const override { return group_; }
  Epoch term() const override { return term_; }
  bool deposed() const override { return deposed_; }
  const GroupState& committed() const override { return committed_; }
  const GroupState& released() const override { return released_; }
  LogStatus status() const override;
  Task<std::vector<Record>> read(Position from, size_t max_bytes) override;

  void note_taken(Position through) override { context_.recent.trim(group_.id, through); }
  bool holds_old_segments() const override;
  Task<Timestamp> tick() override;
  Task<> amend(std::function<bool(GroupState&)> edit) override;
  Task<> release(GroupState shipped) override;

  // As of the last record appended, committed or not.
  const GroupState& head() const { return head_; }

  // append() may be called once has_room(), or from the return of wait_for_room(), until the caller next
  // waits. Both waits throw kNotLeader, and the first throws kUnavailable at `deadline`.
  bool has_room() const;
  // No record waits for its copies, and none for room.
  bool is_idle() const { return head_.position == committed_.position && !is_out_of_room_; }
  Task<> wait_for_room(Instant deadline);
  Position append(Record record, bool is_in_step = false);
  Task<> wait_until_committed(Position position);

  // `watcher` is called after each commit, when a new epoch opens, and for the last time once it is deposed.
  void on_progress(std::function<void()> watcher) { watcher_ = std::move(watcher); }

  // It is the next two in turn.
  Task<> note_served(Timestamp time) override;

  // If another machine shows that this one stood still or went back before it gave `label`, commits what
  // follows from that.
  Task<> look_for_standstill(Timestamp label = Timestamp::max());
  Task<> note_in_etcd(Timestamp time);

  Task<> compare_with_store() override { return store_notes_.compare(); }
  Task<> note_in_store() { return store_notes_.note(); }

  // No later record has a time before this one.
  Task<> skip_to(Timestamp time);

  void add_late_vouches(GroupState& state) const override;

  // Returns only if no other node had taken over when it was called. It needs every copy, or etcd, but no
  // disk.
  Task<> confirm_leading();

  // Changes the placement in etcd, if this node still leads. `edit` returns whether there is a change.
  Task<> update_placement(std::function<bool(Placement&)> edit, KvTransaction also = {});

  const Placement& placement() const { return placement_; }
  Pressure pressure() const;

  // Whether it has a large backlog, and has shipped nothing for a while in which other logs on its journals
  // have. Ask again and again.
  bool is_left_behind();

  double write_rate() const { return written_.rate(); }
  double recent_write_rate() const { return just_written_.rate(); }
  void inherit_write_rate(double rate) { written_.set(rate); }
  Duration epoch_age() const { return now() - epoch_began_; }

  void set_policy(const GroupPolicy& policy) { group_.policy = policy; }
  void set_write_limit(std::function<std::optional<double>()> limit) { write_limit_ = std::move(limit); }
  // The epoch in which every closed span was last seen to have all its copies, or none.
  void set_whole_in(Epoch epoch) { whole_in_ = epoch; }

  // For the supervisor. Once stopped, it commits nothing until it resumes in a new epoch.
  std::optional<Replicator::Trouble> trouble() const;  // Not set while it is stopped.
  const std::optional<LostTail>& loss() const { return loss_; }
  bool can_commit() const;
  void look_at_journals();
  LogTail stop();
  void resume(const NewEpoch& next);
  void depose();

 private:
  Task<bool> is_open_on_every_copy();
  bool has_room_within(uint64_t bytes) const;
  Timestamp next_time(Timestamp clock) const;
  void sequence(Record record, Timestamp clock);
  Timestamp read_clock();
  bool is_confirmed(Position through) const;
  Task<> follow_clock();
  void note_progress();
  void require_leading() const;
  void require_unreleased(Position position) const;
  Task<> reload_released();
  bool lacks_unreleased_span(const Placement& stored) const;
  std::vector<LogSpan> committed_spans() const;
  Task<> note_loss(Position first);
  bool has_unreleased_spans() const;
  Task<> send_trim(NodeName node, Position released);

  LogContext& context_;
  GroupInfo group_;
  Epoch term_;
  Placement placement_;  // Its spans have every record after `released_`, so a hole in them is a jump.
  GroupState head_;
  GroupState committed_;
  GroupState released_;
  ExpandingReader reader_{context_, group_.id};
  StoreNotes store_notes_{context_, *this};
  std::map<NodeName, double> laps_at_release_;  // Of the open epoch's journals.
  Instant released_at_ = now();
  std::optional<Instant> passed_at_;  // The first release of another log that was seen well after that.
  Timestamp served_until_;
  Position last_verdict_;  // The last reading that changed which times are refused.
  bool deposed_ = false;
  bool is_out_of_room_ = false;
  Epoch whole_in_;
  std::optional<LostTail> loss_;
  std::vector<Record> stopped_tail_;
  std::map<VolumeId, TextureMeter> textures_;
  std::map<VolumeId, uint32_t> routine_runs_;  // At least so many of each one's last records are routine.
  uint64_t since_snapshot_ = 0;
  Instant epoch_began_;
  RateMeter written_{10s};
  RateMeter just_written_{2s};
  std::function<std::optional<double>()> write_limit_;
  Semaphore placement_turn_{1};
  Signal progress_;
  std::function<void()> watcher_;
  std::unique_ptr<Replicator> replicator_;
  Scope tasks_;
};

}  // namespace varve
