// Decides when this node should lead a log, stop leading it, or change its copies.
#pragma once

#include "node/log/change_slots.h"
#include "node/log/etcd_pulse.h"
#include "node/log/outlier_check.h"
#include "node/log/relief.h"
#include "node/log/volume_reports.h"
#include "node/log/volume_roster.h"
#include "node/log/write_admission.h"

namespace varve {

class Supervisor {
 public:
  struct Led {
    std::shared_ptr<Leader> leader;
    std::shared_ptr<WriteAdmission> admission;
    std::shared_ptr<VolumeRoster> roster;
    std::shared_ptr<VolumeReports> reports;
  };

  Supervisor(LogContext& context, const OutlierCheck& outlier_check);
  ~Supervisor();

  // Both pointers are null if this node does not lead the group, where find() throws kNotLeader. So it is
  // while the log can commit nothing and etcd does not answer: another node may have taken it over unseen.
  Led led(GroupId group) const;
  Led find(GroupId group) const;
  std::vector<std::shared_ptr<Leader>> leaders() const;
  size_t groups_led() const { return leaders_.size(); }
  size_t groups_followed() const { return followed_; }

  // More logs wait for a new epoch than it changes at once.
  bool is_recovering() const { return slots_.has_urgent_line(); }

  // From a mirror, or null.
  const Placement* placement(GroupId group) const { return placements_.find(id_text(group)); }
  std::map<GroupId, std::string> deleted_groups() const;

  void hear(GroupId group, const std::string& host, const Testimony& testimony);

  // This node has become a copy of an epoch that may be chosen. It must then watch that epoch's leader.
  void expect_epoch(StreamId stream) { tasks_.spawn(look_for_epoch(stream)); }

  // Begins to take over because `host` cannot reach the leader, if it has a volume in the group.
  void take_over_for(GroupId id, std::string host);

  Task<Done> take_over(TakeOverRequest request);
  Task<Done> end_log(EndLogRequest request);

  // Has `copies`' first node, which may be this one, lead the log on them.
  Task<> move(std::shared_ptr<Leader> leader, std::vector<NodeName> copies, bool is_by_hand = false);

  // Whether an operator chose the copies of the epoch that this node leads.
  bool is_placed_by_hand(GroupId group) const { return groups_.at(group).is_placed_by_hand; }

 private:
  // Why a log should have a new epoch.
  enum class Need : uint8_t { kHalted, kStuckCopy, kImprovement };

  struct Group {
    Led led;
    Testimonies testimonies;
    Semaphore turn{1};               // One change at a time.
    std::vector<NodeName> partners;  // The open epoch's holders, while it is a concern.
    bool is_followed = false;
    bool is_placed_by_hand = false;
    std::pair<Epoch, Need> tried;
    size_t attempts = 0;  // For that, in vain.
    Instant next_attempt;
    Instant next_improvement;
    Instant next_spreading;  // Over more zones, or more nodes.
    Instant calm_until;      // A copy that is only sluggish stays until then.
    Duration calm{};
    std::optional<Instant> orphaned_at;
    std::optional<Instant> halted_since;  // It is led here, and can commit nothing.
    std::set<std::string> complainers;    // Hosts whose complaints are being looked into.
    Instant complained_since;
    Instant complained_at;
    std::string last_complaint;
    Scope repairing;
    Scope finding_successor;

    bool is_quiet() const;
  };

  Task<> run();
  void note_change(GroupId id);
  void follow_changes();
  void follow(GroupId id);
  void watch_partners();
  void review(GroupId id, Group& group);
  Task<> look_into_complaint(GroupId id, std::string host);
  void watch_for_halt(GroupId id, Group& group);
  bool may_be_replaced(const Group& group) const;
  Task<> ask_for_successor(GroupId id, std::shared_ptr<Leader> leader, ChangeSlots::Slot slot);
  Task<> look_for_epoch(StreamId stream);
  Task<> refresh_placement(GroupId id);
  void find_peers_without_etcd();
  void review_led(GroupId id, Group& group);
  void review_followed(GroupId id, Group& group, const Placement& placement);
  void relieve_leader(GroupId id, Group& group, const Placement& placement);
  bool is_slow(const NodeName& node) const;
  bool should_succeed_slow(const NodeHealth& leader, const LogSpan& open) const;
  std::optional<ChangeSlots::Slot> take_slot(GroupId id, Group& group, Epoch from, Need need);
  static Task<> attempt(Group& group, ChangeSlots::Slot slot, Task<> change);
  Task<> lead_next(GroupId id, EpochChange change);
  Task<> pass_on(std::shared_ptr<Leader> leader, std::vector<NodeName> copies, bool is_by_hand = false);
  Task<> pass_on(std::shared_ptr<Leader> leader, TakeOverRequest request, NodeName to);
  Task<> hand_over(std::shared_ptr<Leader> leader, std::set<NodeName> stuck = {});
  Task<> hand_to_fitter(std::shared_ptr<Leader> leader, NodeName fitter);
  bool could_be_in_more_zones(const LogSpan& open) const;
  void stop_leading(Group& group);

  LogContext& context_;
  const OutlierCheck& outlier_check_;
  Mirror<Placement> placements_;
  Relief relief_{context_};
  EtcdPulse etcd_pulse_{context_.kv};
  Signal woken_;
  ChangeSlots slots_{woken_};
  std::map<GroupId, Group> groups_;  // Entries are never erased, so references to them stay good.
  std::map<GroupId, Group*>
      concerns_;  // Those that it leads or holds a copy of, or whose holders cannot take over.
  std::map<GroupId, std::shared_ptr<Leader>> leaders_;
  size_t followed_ = 0;
  std::map<NodeName, size_t> partners_;  // With how many concerns each holds.
  std::set<GroupId> changed_;            // Since follow_changes().
  std::set<NodeName> without_etcd_;
  Instant next_review_;
  Instant next_full_review_;
  Scope tasks_;
};

}  // namespace varve
