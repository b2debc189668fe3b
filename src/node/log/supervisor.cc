#include "node/log/supervisor.h"

#include <spdlog/spdlog.h>

#include "node/log/choose_nodes.h"
#include "node/log/noted_vouches.h"
#include "node/log/span_repair.h"
#include "node/log/unheard_copies.h"
#include "protocol/timeouts.h"

namespace varve {
namespace {

// A node with many logs looks at each less often. A lost node, or a changed placement, is seen to at once.
constexpr Duration kReviewInterval = 20ms;
constexpr Duration kReviewIntervalForEachLog = 200us;
constexpr Duration kLongestReviewInterval = 100ms;

// Less often still if nothing waits for the log.
constexpr Duration kQuietIntervalForEachLog = 1ms;
constexpr Duration kLongestQuietInterval = 400ms;

constexpr size_t kUrgentAttempts = 3;
constexpr Duration kLongestRetryPause = 250ms;
constexpr Duration kRepairInterval = 1s;
constexpr Duration kHearingInterval = 200ms;  // A node's restart must not leave a warning for long.
constexpr Duration kImprovementInterval = 1s;
constexpr Duration kSpreadingInterval = 5s;  // A copy that was stuck may seem well as soon as it is idle.
constexpr Duration kLongestCalm = 1min;
constexpr Duration kFirstLeadersHeadStart = 3s;
constexpr Duration kMirrorIsLate = 50ms;
constexpr Duration kHaltIsSuspicious = 100ms;  // An ordinary change of epoch is over by then.

// A node's partners may all be in one rack. It watches two more nodes, of its own rack if it can, or it could
// not tell that rack's trouble from its own.
constexpr size_t kLeastWatched = Copysets::kPartners + 2;

// An attachment is announced until it is released, so in this order none is missed.
Task<bool> has_volume_in(Kv& kv, GroupId group, std::string host) {
  const auto is_its = [&](const auto& entry) { return entry.second.host == host; };
  if (std::ranges::any_of((co_await load<Placement>(kv, placement_key(group))).value.announced, is_its))
    co_return true;
  co_return std::ranges::any_of((co_await load<GroupState>(kv, released_key(group))).value.volumes, is_its);
}

// A slow node is better than one copy less.
bool has_spare_node(const LogContext& context, const LogSpan& open) {
  return context.directory.nodes().all().size() > open.holders.size();
}

// A dead node's logs queue at its few partners. A rival would need that partner's seal, and only add to its
// work.
bool waits_for_busy_successor(const LogContext& context, const Placement* placement) {
  if (placement == nullptr || placement->open.holders.size() < kLeastCopies) return false;
  const NodeName& next = placement->open.holders[1].node;
  const NodeHealth* health = context.peers.health(next);
  return context.peers.is_down(placement->leader()) && !context.peers.is_down(next) && health != nullptr &&
         health->delays.processor > kLongestReviewInterval;
}

// For a node whose journal has failed. It can still answer a seal.
Task<> find_leader(LogContext& context, TakeOverRequest request) {
  const std::vector<NodeName> chosen = co_await choose_nodes(context, {.count = 1});
  if (chosen.empty()) throw Error(ErrorCode::kUnavailable, "no node can take over");
  co_await context.call(chosen.front(), request, kTakeOverTimeout, Lane::kControl);
}

}  // namespace

Supervisor::Supervisor(LogContext& context, const OutlierCheck& outlier_check)
    : context_(context),
      outlier_check_(outlier_check),
      placements_(context.kv, std::string(kPlacementPrefix)) {
  placements_.on_change([this](const std::string& key) { note_change(id_from(key)); });
  tasks_.spawn([this]() -> Task<> {
    for (;; co_await context_.directory.nodes().changed().wait()) {
      for (const auto& [key, current] : placements_.all()) note_change(id_from(key));
      watch_partners();
    }
  });
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await context_.peers.lost().wait();
      next_review_ = next_full_review_ = now();
      woken_.notify();
    }
  });
  tasks_.spawn(run());
}

Supervisor::~Supervisor() {
  tasks_.cancel();
  for (auto& [id, group] : groups_) {
    group.finding_successor.cancel();
    stop_leading(group);
  }
}

Supervisor::Led Supervisor::led(GroupId group) const {
  const auto found = groups_.find(group);
  return found == groups_.end() || may_be_replaced(found->second) ? Led{} : found->second.led;
}

Supervisor::Led Supervisor::find(GroupId group) const {
  Led found = led(group);
  if (!found.leader) throw Error(ErrorCode::kNotLeader, "{} does not lead the group", context_.self);
  return found;
}

std::vector<std::shared_ptr<Leader>> Supervisor::leaders() const {
  std::vector<std::shared_ptr<Leader>> leaders;
  leaders.reserve(leaders_.size());
  for (const auto& [id, leader] : leaders_) leaders.push_back(leader);
  return leaders;
}

std::map<GroupId, std::string> Supervisor::deleted_groups() const {
  std::map<GroupId, std::string> deleted;
  for (const auto& [key, placement] : placements_.all()) {
    if (placement.deleted) deleted.emplace(id_from(key), placement.group);
  }
  return deleted;
}

void Supervisor::hear(GroupId group, const std::string& host, const Testimony& testimony) {
  auto& heard = groups_[group].testimonies[host];
  if (heard.size() < kMaxVolumesInGroup || heard.contains(testimony.volume))
    heard[testimony.volume] = testimony;
}

Task<> Supervisor::run() {
  co_await context_.directory.wait_until_loaded();
  while (true) {
    if (!changed_.empty()) follow_changes();
    if (now() >= next_review_) {
      const Duration interval = kReviewIntervalForEachLog * static_cast<int64_t>(concerns_.size());
      next_review_ = now() + std::clamp(interval, kReviewInterval, kLongestReviewInterval);
      const bool is_full = now() >= next_full_review_;
      if (is_full)
        next_full_review_ =
            now() + std::min(kQuietIntervalForEachLog * std::ssize(concerns_), kLongestQuietInterval);
      for (const auto& [id, group] : concerns_) {
        if (is_full || !group->is_quiet()) review(id, *group);
      }
      find_peers_without_etcd();
    }
    slots_.serve_lines([&](GroupId id) {
      if (concerns_.contains(id)) review(id, groups_.at(id));
    });
    if (changed_.empty()) co_await woken_.wait_for(next_review_ - now());
  }
}

// Such a node can neither take a log over, nor know which it holds. So those that watch it look after them.
void Supervisor::find_peers_without_etcd() {
  std::set<NodeName> found;
  context_.peers.for_each_up([&](const NodeHealth& peer, const DelayMeter&) {
    if (peer.etcd == Contact::kFails && context_.etcd_contact() == Contact::kWorks) found.insert(peer.name);
  });
  if (std::exchange(without_etcd_, found) == found) return;
  for (const auto& [key, current] : placements_.all()) note_change(id_from(key));
}

bool Supervisor::Group::is_quiet() const {
  if (!led.leader) return !orphaned_at;
  return !halted_since && led.leader->is_idle();
}

void Supervisor::review(GroupId id, Group& group) {
  watch_for_halt(id, group);
  if (group.turn.in_use() > 0) return;
  if (group.led.leader) {
    review_led(id, group);
  } else if (const Placement* current = placement(id); current != nullptr && !current->deleted) {
    review_followed(id, group, *current);
  }
}

void Supervisor::watch_for_halt(GroupId id, Group& group) {
  if (!group.led.leader || group.led.leader->can_commit()) return group.halted_since.reset();
  if (!group.halted_since) group.halted_since = now();
  if (now() - *group.halted_since >= kHaltIsSuspicious) etcd_pulse_.take();
  if (!may_be_replaced(group) || group.finding_successor.size() > 0) return;
  if (auto slot = slots_.take(id, ChangeSlots::Kind::kHearsay))
    group.finding_successor.spawn(ask_for_successor(id, group.led.leader, *std::move(slot)));
}

bool Supervisor::may_be_replaced(const Group& group) const {
  return group.halted_since && now() - *group.halted_since >= kHaltIsSuspicious && etcd_pulse_.is_missing() &&
         group.led.leader && !group.led.leader->can_commit();
}

// It answers pings, so nobody else would try. If they lack etcd too, they fail before they seal anything.
Task<> Supervisor::ask_for_successor(GroupId id, std::shared_ptr<Leader> leader, ChangeSlots::Slot slot) {
  const LogSpan open = leader->placement().open;
  try {
    const ChangeSlots::Slot held = std::move(slot);
    const auto chosen = co_await choose_nodes(context_, {1, {}, open.nodes(), {context_.self}});
    if (!chosen.empty() && chosen.front() != context_.self)
      co_await pass_on(leader, {id, open.epoch, {}, leader->write_rate()}, chosen.front());
  } catch (const Error& error) {
    spdlog::debug("no other node has taken {} over: {}", leader->group().name, error.what());
  }
  co_await sleep_for(kImprovementInterval);
}

void Supervisor::note_change(GroupId id) {
  changed_.insert(id);
  woken_.notify();
}

void Supervisor::follow_changes() {
  const std::set<GroupId> changed = std::exchange(changed_, {});
  for (const GroupId id : changed) follow(id);
  watch_partners();
  for (const GroupId id : changed) {
    if (concerns_.contains(id)) review(id, groups_.at(id));
  }
}

// Works out afresh whether the group concerns this node, and which others it then has to watch.
void Supervisor::follow(GroupId id) {
  const auto is_listed = [&](const Holder& holder) {
    return context_.directory.nodes().find(holder.node) != nullptr;
  };
  const Placement* current = placement(id);
  const bool is_placed_here =
      current != nullptr && !current->deleted &&
      (current->open.is_held_by(context_.self) || std::ranges::none_of(current->open.holders, is_listed));
  const bool is_led = leaders_.contains(id);
  const auto lacks_etcd = [&](const Holder& holder) { return without_etcd_.contains(holder.node); };
  const bool is_watched = is_placed_here || (current != nullptr && !current->deleted &&
                                             std::ranges::any_of(current->open.holders, lacks_etcd));
  if (concerns_.erase(id) == 0 && !is_watched && !is_led) return;

  Group& group = groups_[id];
  for (const NodeName& node : std::exchange(group.partners, {})) {
    if (--partners_.at(node) == 0) partners_.erase(node);
  }
  if (is_watched) group.partners = current->open.nodes();
  if (is_led)
    std::ranges::copy(group.led.leader->placement().open.nodes(), std::back_inserter(group.partners));
  for (const NodeName& node : group.partners) ++partners_[node];
  if (std::exchange(group.is_followed, is_placed_here && !is_led)) --followed_;
  if (group.is_followed) ++followed_;
  if (is_watched || is_led) concerns_[id] = &group;
}

void Supervisor::watch_partners() {
  std::set<NodeName> partners;
  for (const auto& [node, concerns] : partners_) partners.insert(node);
  partners.erase(context_.self);
  const auto& nodes = context_.directory.nodes().all();
  auto next = nodes.upper_bound(context_.self);
  const std::string zone = context_.zone_of(context_.self);
  for (const bool of_any_zone : {false, true}) {
    for (size_t left = nodes.size(); left > 0 && partners.size() < kLeastWatched; --left, ++next) {
      if (next == nodes.end()) next = nodes.begin();
      if (next->first != context_.self && (of_any_zone || next->second.zone == zone))
        partners.insert(next->first);
    }
  }
  context_.peers.watch(partners);
}

Task<> Supervisor::look_for_epoch(StreamId stream) {
  const Instant deadline = now() + kTakeOverTimeout;
  for (Duration pause = kMirrorIsLate; now() < deadline; pause += kMirrorIsLate) {
    co_await sleep_for(pause);
    const Placement* known = placement(stream.group);
    if (known != nullptr && epoch_count(known->open.epoch) >= epoch_count(stream.epoch)) break;
    co_await refresh_placement(stream.group);
  }
}

Task<> Supervisor::refresh_placement(GroupId id) {
  try {
    co_await placements_.refresh(id_text(id));
  } catch (const Error&) {  // The mirror's watch will bring it.
  }
}

void Supervisor::review_led(GroupId id, Group& group) {
  const std::shared_ptr<Leader> leader = group.led.leader;
  const LogSpan& open = leader->placement().open;
  if (const Placement* current = placement(id); current != nullptr) {
    if (current->deleted || epoch_count(current->open.epoch) > epoch_count(open.epoch))
      return stop_leading(group);
  }
  if (const GroupInfo* info = context_.directory.groups().find(leader->group().name);
      info != nullptr && info->id == id) {
    leader->set_policy(info->policy);
  }
  leader->look_at_journals();
  if (now() < group.next_attempt) return;

  const std::optional<Replicator::Trouble> trouble = leader->trouble();
  if (context_.journal.failed()) {
    if (auto slot = take_slot(id, group, open.epoch, Need::kHalted))
      tasks_.spawn(attempt(group, *std::move(slot), hand_over(leader)));
    return;
  }
  if (trouble && trouble->sealed_at && now() - *trouble->sealed_at < kRivalsHeadStart) return;
  EpochChange change{.from = open.epoch, .loss = leader->loss()};
  if (trouble) std::tie(change.avoid, change.stuck) = std::tie(trouble->late, trouble->stuck);
  const bool lacks_vouches =
      placement(id) != nullptr && placement(id)->open.epoch == open.epoch && has_new_vouches(*placement(id));
  if (!trouble || trouble->sealed_at || !trouble->gone.empty() || change.loss || lacks_vouches) {
    if (auto slot = take_slot(id, group, open.epoch, Need::kHalted))
      tasks_.spawn(attempt(group, *std::move(slot), lead_next(id, std::move(change))));
    return;
  }

  if (now() < group.next_improvement) return;
  if (change.stuck.empty() && now() < group.calm_until) change.avoid.clear();
  const bool leaving = context_.is_draining(context_.self) || change.avoid.contains(context_.self);
  const bool has_slow_follower =
      has_spare_node(context_, open) && std::any_of(open.holders.begin() + 1, open.holders.end(),
                                                    [&](const Holder& h) { return is_slow(h.node); });
  const bool misplaced =
      has_slow_follower || !change.avoid.empty() || open.holders.size() > leader->group().policy.copies ||
      std::ranges::any_of(open.holders, [&](const Holder& h) { return context_.is_draining(h.node); });
  const std::optional<NodeName> fitter = relief_.find(open.nodes());
  const bool lacks_copies = open.holders.size() < leader->group().policy.copies;
  if (!change.stuck.empty()) group.next_spreading = now() + kSpreadingInterval;
  if (!leaving && !misplaced && !fitter) {
    if (now() < group.next_spreading) return;
    change.is_for_zones = !lacks_copies;
    if (change.is_for_zones && !could_be_in_more_zones(open)) {
      group.next_spreading = now() + kSpreadingInterval;
      return;
    }
  }
  const bool writes_wait = has_slow_follower || !change.stuck.empty();
  auto slot = take_slot(id, group, open.epoch, writes_wait ? Need::kStuckCopy : Need::kImprovement);
  if (!slot) return;
  if (change.stuck.empty() && !change.avoid.empty()) {
    // If the last move did not help, all nodes may be as busy, and each move adds to their work.
    const bool helped = now() > group.calm_until + kLongestCalm / 4;
    group.calm = helped ? 4 * kImprovementInterval : std::min(2 * group.calm, kLongestCalm);
    group.calm_until = now() + group.calm;
  }
  if (change.is_for_zones) group.next_spreading = now() + kSpreadingInterval;
  group.next_improvement = now() + kImprovementInterval;
  change.optional = true;
  tasks_.spawn(attempt(group, *std::move(slot),
                       fitter    ? hand_to_fitter(leader, *fitter)
                       : leaving ? hand_over(leader, change.stuck)
                                 : lead_next(id, std::move(change))));
}

bool Supervisor::could_be_in_more_zones(const LogSpan& open) const {
  const std::set<std::string> zones = context_.zones_of(open.nodes());
  return zones.size() < open.holders.size() && std::ranges::any_of(
                                                   context_.directory.nodes().all(),
                                                   [&](const auto& entry) {
                                                     const auto& [name, node] = entry;
                                                     return !node.draining && !context_.peers.is_down(name) &&
                                                            !zones.contains(context_.zone_of(name));
                                                   });
}

void Supervisor::review_followed(GroupId id, Group& group, const Placement& placement) {
  const bool orphaned = placement.leader() == context_.self || context_.peers.is_down(placement.leader());
  if (!orphaned && placement.open.epoch != Epoch{}) {
    group.orphaned_at.reset();
    return relieve_leader(id, group, placement);
  }
  if (!group.orphaned_at) group.orphaned_at = now();
  // A new group's leader may have lost etcd, and never hear of it.
  if (!orphaned && now() - *group.orphaned_at < kFirstLeadersHeadStart) return;
  const auto place = std::ranges::find(placement.open.holders, context_.self, &Holder::node) -
                     placement.open.holders.begin();
  if (now() < group.next_attempt || (place > 1 && now() - *group.orphaned_at < kRivalsHeadStart)) return;
  const Epoch from = placement.open.epoch;
  if (auto slot = take_slot(id, group, from, Need::kHalted)) {
    tasks_.spawn(attempt(
        group, *std::move(slot),
        context_.journal.failed() ? find_leader(context_, {id, from}) : lead_next(id, {.from = from})));
  }
}

bool Supervisor::is_slow(const NodeName& node) const {
  if (node == context_.self) return outlier_check_.slow_part().has_value();
  const NodeHealth* health = context_.peers.health(node);
  return health != nullptr && health->slow_part;
}

// The first copy that is not slow does, unless it could not ship what the leader can.
bool Supervisor::should_succeed_slow(const NodeHealth& leader, const LogSpan& open) const {
  const auto first = std::ranges::find_if(open.holders, [&](const Holder& h) { return !is_slow(h.node); });
  return has_spare_node(context_, open) && first != open.holders.end() && first->node == context_.self &&
         (context_.store_contact() != Contact::kFails || leader.store == Contact::kFails);
}

// The leader's own calls to hand over would be lost, or slow, as well.
void Supervisor::relieve_leader(GroupId id, Group& group, const Placement& placement) {
  const NodeHealth* leader = context_.peers.health(placement.leader());
  if (leader == nullptr || context_.journal.failed() || now() < group.next_improvement) return;
  const bool is_lossy = leader->loses_packets && !context_.peers.self_loses_packets();
  if (!is_lossy && !(leader->slow_part && should_succeed_slow(*leader, placement.open))) return;
  auto slot = take_slot(id, group, placement.open.epoch, Need::kStuckCopy);
  if (!slot) return;
  group.next_improvement = now() + kImprovementInterval;
  EpochChange change{.from = placement.open.epoch, .optional = true};
  if (is_lossy) change.avoid = change.stuck = {leader->name};
  tasks_.spawn(attempt(group, *std::move(slot), lead_next(id, std::move(change))));
}

// The host has waited for kLeaderIsSilent, and cannot know that all nodes are slow.
void Supervisor::take_over_for(GroupId id, std::string host) {
  Group& group = groups_[id];
  if (now() - std::exchange(group.complained_at, now()) > kSplitterLocates) group.complained_since = now();
  const Duration patience =
      waits_for_busy_successor(context_, placement(id)) ? kTakeOverTimeout : kLeaderIsSilent;
  if (now() - group.complained_since + kLeaderIsSilent < context_.peers.stretched(patience)) return;
  if (group.complainers.insert(host).second) tasks_.spawn(look_into_complaint(id, std::move(host)));
}

Task<> Supervisor::look_into_complaint(GroupId id, std::string host) {
  Group& group = groups_.at(id);
  const auto may_try = [&] {
    return group.turn.in_use() == 0 && now() >= group.next_attempt && !context_.journal.failed();
  };
  try {
    const Placement* current = placement(id);
    const Epoch from = current == nullptr ? Epoch{} : current->open.epoch;
    const std::string name = current == nullptr ? "" : current->group;
    auto slot = current != nullptr && may_try() ? slots_.take(id, ChangeSlots::Kind::kHearsay) : std::nullopt;
    if (slot && co_await has_volume_in(context_.kv, id, host) && may_try()) {
      spdlog::info("{} cannot reach the leader of {}, so this node tries to take over", host, name);
      tasks_.spawn(attempt(group, *std::move(slot), lead_next(id, {.from = from})));
    }
  } catch (const Error&) {  // It will complain again.
  }
  group.complainers.erase(host);
}

std::optional<ChangeSlots::Slot> Supervisor::take_slot(GroupId id, Group& group, Epoch from, Need need) {
  using enum ChangeSlots::Kind;
  if (std::exchange(group.tried, {from, need}) != std::pair(from, need)) group.attempts = 0;
  if (need == Need::kImprovement) return slots_.take(id, kOptional);
  return slots_.take(id, group.attempts < kUrgentAttempts ? kUrgent : kRetry);
}

// After several attempts in vain the slot is kept for a while, so the rate of retries has a bound that
// is the same for any number of groups.
Task<> Supervisor::attempt(Group& group, ChangeSlots::Slot slot, Task<> change) {
  const auto epoch_led = [&] {
    return group.led.leader ? group.led.leader->placement().open.epoch : Epoch{};
  };
  const Epoch before = epoch_led();
  const Duration longest = std::min<Duration>(10ms * ++group.attempts, kLongestRetryPause);
  const Duration pause = (longest / 2) + Duration(runtime().random() % longest.count());
  try {
    const auto turn = co_await group.turn.acquire();
    co_await change;
    group.last_complaint.clear();
    if (epoch_led() != before) {
      group.attempts = 0;
      slot.note_success();
    }
  } catch (const Error& error) {
    const bool is_news = std::exchange(group.last_complaint, error.what()) != error.what();
    if (is_news && error.code() != ErrorCode::kNotLeader)
      spdlog::warn("cannot open a new epoch: {}", error.what());
    group.next_attempt = now() + pause;
  }
  if (group.attempts > kUrgentAttempts) co_await sleep_for(kLongestRetryPause);
}

Task<> Supervisor::lead_next(GroupId id, EpochChange change) {
  Group& group = groups_.at(id);
  const auto name = placement(id) != nullptr
                        ? placement(id)->group
                        : (co_await load<Placement>(context_.kv, placement_key(id))).value.group;
  const GroupInfo* known = context_.directory.groups().find(name);
  const GroupInfo info =
      known != nullptr && known->id == id ? *known : co_await context_.directory.find_group(name);
  if (info.id != id) throw Error(ErrorCode::kNotLeader, "the group was deleted");

  const std::shared_ptr<Leader> incumbent = group.led.leader;
  const bool leads = incumbent && incumbent->placement().open.epoch == change.from;
  if (leads) change.stop_leading = [&] { return incumbent->stop(); };
  if (leads) change.term = incumbent->term();
  change.testimonies = group.testimonies;
  std::optional<NewEpoch> next;
  try {
    next = co_await change_epoch(context_, info, std::move(change));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotLeader) throw;
    if (leads) stop_leading(group);
    tasks_.spawn(refresh_placement(id));
    throw;
  }
  if (!next) co_return;
  group.testimonies.clear();
  group.is_placed_by_hand = false;
  group.orphaned_at.reset();
  note_change(id);
  if (next->continues) co_return incumbent->resume(*next);

  stop_leading(group);
  const auto leader = std::make_shared<Leader>(context_, info, *next);
  const auto admission = std::make_shared<WriteAdmission>(context_, leader);
  group.led = {leader, admission, std::make_shared<VolumeRoster>(leader),
               std::make_shared<VolumeReports>(leader)};
  leaders_[id] = leader;
  group.repairing.spawn(repeat("restoring the copies of " + name, kRepairInterval,
                               [this, leader] { return repair_spans(context_, *leader); }));
  group.repairing.spawn(
      repeat("hearing the late copies of " + name, kHearingInterval,
             [this, leader, admission] { return hear_late_copies(context_, *leader, *admission); }));
}

Task<> Supervisor::pass_on(std::shared_ptr<Leader> leader, std::vector<NodeName> copies, bool is_by_hand) {
  co_await leader->look_for_standstill();
  const TakeOverRequest request{leader->group().id, leader->placement().open.epoch, copies,
                                leader->write_rate(), is_by_hand};
  // The successor seals this epoch first, so writes would wait for as long as the next cannot be opened.
  for (const NodeHealth& health : co_await context_.peers.probe(copies, copies.size(), 2 * kPingInterval)) {
    if (health.delays.disk > std::max(kCopyIsLate, 2 * outlier_check_.delays().disk) &&
        !context_.journal.failed())
      throw Error(ErrorCode::kUnavailable, "{} cannot take {}: its disk stalls", health.name,
                  leader->group().name);
  }
  co_await pass_on(std::move(leader), request, copies.front());
}

// Without etcd, the answer is the only news that this node gets of its successor.
Task<> Supervisor::pass_on(std::shared_ptr<Leader> leader, TakeOverRequest request, NodeName to) {
  const auto step_down = [&] {
    Group& group = groups_.at(request.group);
    if (to != context_.self && group.led.leader == leader && leader->placement().open.epoch == request.from) {
      stop_leading(group);
    }
  };
  try {
    co_await context_.call(to, request, kTakeOverTimeout, Lane::kControl);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kNotLeader) step_down();
    throw;
  }
  step_down();
}

Task<> Supervisor::hand_over(std::shared_ptr<Leader> leader, std::set<NodeName> stuck) {
  const NodeWishes wishes{.count = leader->group().policy.copies,
                          .current = leader->placement().open.nodes(),
                          .avoid = {context_.self},
                          .stuck = std::move(stuck)};
  std::vector<NodeName> copies = co_await choose_nodes(context_, wishes);
  if (context_.journal.failed()) std::erase(copies, context_.self);
  if (copies.size() < kLeastCopies || std::ranges::find(copies, context_.self) != copies.end()) {
    throw Error(ErrorCode::kUnavailable, "too few other nodes can take {}", leader->group().name);
  }
  co_await pass_on(leader, copies);
  stop_leading(groups_.at(leader->group().id));
}

// This node may well stay a copy: that takes neither etcd nor the store.
Task<> Supervisor::hand_to_fitter(std::shared_ptr<Leader> leader, NodeName fitter) {
  const std::vector<NodeName> copies = co_await choose_nodes(
      context_, {leader->group().policy.copies, {fitter}, leader->placement().open.nodes(), {context_.self}});
  if (copies.size() < kLeastCopies) throw Error(ErrorCode::kUnavailable, "no second node can take a copy");
  co_await pass_on(leader, copies);
  stop_leading(groups_.at(leader->group().id));
}

Task<Done> Supervisor::take_over(TakeOverRequest request) {
  if (!request.copies.empty() && request.copies.front() != context_.self) {
    throw Error(ErrorCode::kUsage, "the first copy must be the node that takes over");
  }
  const auto turn = co_await groups_[request.group].turn.acquire();
  co_await lead_next(request.group, {.from = request.from, .copies = std::move(request.copies)});
  find(request.group).leader->inherit_write_rate(request.rate);
  groups_.at(request.group).is_placed_by_hand = request.is_by_hand;
  co_return Done{};
}

Task<Done> Supervisor::end_log(EndLogRequest request) {
  co_await context_.copies.handle(SealRequest{request.open});
  Group& group = groups_[request.open.group];
  const auto turn = co_await group.turn.acquire();
  stop_leading(group);
  co_return Done{};
}

Task<> Supervisor::move(std::shared_ptr<Leader> leader, std::vector<NodeName> copies, bool is_by_hand) {
  const size_t wanted = leader->group().policy.copies;
  if (copies.size() != wanted || std::set(copies.begin(), copies.end()).size() != wanted) {
    throw Error(ErrorCode::kUsage, "{} needs {} different nodes", leader->group().name, wanted);
  }
  if (copies == leader->placement().open.nodes()) co_return;
  if ((co_await context_.peers.probe(copies, wanted)).size() < wanted) {
    throw Error(ErrorCode::kUnavailable, "not all of {} answer", fmt::join(copies, ", "));
  }
  co_await pass_on(leader, copies, is_by_hand);
}

void Supervisor::stop_leading(Group& group) {
  if (!group.led.leader) return;
  const GroupId id = group.led.leader->group().id;
  note_change(id);  // It may have been a concern only because it was led here.
  leaders_.erase(id);
  group.repairing.cancel();
  group.led.leader->depose();
  group.led = {};
}

}  // namespace varve
