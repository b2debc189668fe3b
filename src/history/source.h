// Where a group's history comes from: the store alone, or the store and the journals of a cluster.
#pragma once

#include <set>

#include "history/archive.h"
#include "protocol/catalogue_messages.h"
#include "protocol/cluster_client.h"
#include "protocol/noted_refusals.h"

namespace varve {

class Source {
 public:
  // Without a `cluster` it reads the store alone.
  Source(Archive& archive, std::string group, ClusterClient* cluster = nullptr)
      : archive_(archive), group_(std::move(group)), cluster_(cluster) {}

  Archive& archive() const { return archive_; }
  const std::string& group() const { return group_; }
  bool has_cluster() const { return cluster_ != nullptr; }

  // From the store alone, and before the first load: reads as if an operator had given these hosts up.
  void give_up(std::vector<std::string> hosts) { given_up_ = std::move(hosts); }

  // From now on a doubtful moment is given, and marked. Only a fixed point can be resolved then.
  void accept_unproven() { accepts_unproven_ = true; }
  bool accepts_unproven() const { return accepts_unproven_; }

  // The view of `state` whose points this source gives: see stored/format/doubts.h.
  GroupState view_of(GroupState state) const;

  // Before the first load: only these volumes will be read, so the first copies of others refuse no moment.
  void judge_only(std::vector<std::string> volumes) { only_ = std::move(volumes); }

  // From now on a gap refuses no moment that is open, or is opened by its position.
  void outlast_gaps() { outlasts_gaps_ = true; }
  bool outlasts_gaps() const { return outlasts_gaps_; }

  // From now on the cluster keeps what each catalogue names, until unpin() or some minutes after the process.
  void pin();
  Task<> unpin();

  // While the pin lives, retention keeps this moment too, even if it is not shipped yet.
  Task<> hold(Timestamp moment);

  // From the store alone, in place of the first load: for a caller that has just found the newest.
  void begin_with(Catalogue catalogue) {
    id_ = catalogue.group.id;
    use(std::move(catalogue));
  }

  // The one that was loaded last, or the newest if there is none yet.
  Task<std::shared_ptr<const Catalogue>> catalogue();

  // Loads the newest. Throws kNotFound if the group has been deleted, also if its name is in use again.
  Task<std::shared_ptr<const Catalogue>> reload();

  // From the store alone: for a moment that has expired. If a mirror has kept a catalogue that retains it,
  // the source stays on that one from now on. Returns the catalogue that it is on.
  Task<std::shared_ptr<const Catalogue>> look_back_for(Timestamp moment);

  // The first load, and then `work`. From the store alone, that begins on the catalogue that is likely to be
  // the newest. If it is not, `work` is cancelled and run again, so it must have no effect but its result.
  Task<> load_for(std::function<Task<>()> work);

  // The newest of the catalogue's state and the leader's last answer. There must be a catalogue.
  const GroupState& newest_state() const;

  // Brings newest_state() up to date, so that it has the gaps that were found since the catalogue was made.
  // Returns false if no leader answered within `patience`.
  Task<bool> ask_leader_for_gaps(Duration patience);

  // The same, cheap enough to call before each read. From the store alone it looks in the background.
  Task<> look_for_new_gaps();

  // The same, but it waits for an answer that is from after the call: for the end of a command.
  Task<> look_once_more();

  // Neither a leader nor etcd has answered any look for gaps, so the newest may be unknown.
  bool may_lack_gaps() const { return has_missed_leader_ && !has_heard_leader_; }

  // The moment is not shipped, etcd could not note it, and some splitter has not spoken since. So nothing
  // shows that the log has not gone back.
  bool lacks_note(Timestamp moment) const { return has_missed_note_ && moment > witnessed_until(); }

  // By the leader's last answer, the store's clock has yet to say whether that time is right.
  bool is_unjudged(Timestamp time) const { return unjudged_after_ && time > *unjudged_after_; }

  // The moment that `latest` last stood for through the cluster, even if it was no point.
  Timestamp present() const { return present_; }
  void set_present(Timestamp time) { present_ = time; }

  // The moment to which `latest` was held back when it was last resolved, and the warning that says why.
  struct HeldBack {
    Timestamp time;
    std::string warning;
  };
  const std::optional<HeldBack>& held_back() const { return held_back_; }
  void set_held_back(std::optional<HeldBack> held_back) { held_back_ = std::move(held_back); }

  // The rest need a cluster, and reach the group's leader.
  ClusterClient& cluster() const { return *cluster_; }
  Task<LogStatus> status();
  Task<std::vector<Record>> read_log(Position from, uint64_t max_bytes, bool without_writes);

  // After read_log() with the writes, it shows that the records were this group's.
  Task<> require_same_group();

 private:
  Timestamp witnessed_until() const { return std::max(noted_until_, catalogue_->state.time); }
  void check_same_group(GroupId id);
  Task<LogStatus> ask_status(LogStatusRequest request);
  Task<Catalogue> ask_and_hold();
  Task<> renew_pin();
  void use(Catalogue catalogue);
  void note(const NewRefusals& refusals);
  void note(LogStatus& status);

  Archive& archive_;
  std::string group_;
  ClusterClient* cluster_;
  GroupId id_;
  std::shared_ptr<const Catalogue> catalogue_;
  std::vector<std::string> given_up_;
  std::vector<std::string> only_;  // Empty for all.
  bool looks_back_ = false;
  bool outlasts_gaps_ = false;
  bool accepts_unproven_ = false;
  std::optional<GroupState> live_;
  std::optional<Timestamp> unjudged_after_;
  bool has_heard_leader_ = false;
  bool has_missed_leader_ = false;
  bool has_missed_note_ = false;
  Timestamp noted_until_;
  Timestamp present_;
  std::optional<HeldBack> held_back_;
  Instant next_look_;
  Semaphore looking_{1};
  PinId pin_;
  std::set<Timestamp> held_;
  bool lacks_pin_ = false;  // The last answer came from the store, for want of etcd, so nothing is held.
  Scope tasks_;
};

// Runs `use` while the source is pinned.
Task<> use_pinned(Source& source, std::function<Task<>(Source&)> use);

}  // namespace varve
