#include "node/log/supervisor.h"

#include <spdlog/spdlog.h>

#include "node/log/choose_nodes.h"
#include "node/log/span_repair.h"
#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kReviewInterval = 20ms;
constexpr Duration kRepairInterval = 1s;
constexpr Duration kImprovementInterval = 1s;
constexpr Duration kSpreadingInterval = 5s;  // A copy that was stuck may seem well as soon as it is idle.
constexpr Duration kLongestCalm = 1min;
constexpr Duration kFirstLeadersHeadStart = 3s;
constexpr Duration kMirrorIsLate = 50ms;
constexpr Duration kHaltIsSuspicious = 100ms;  // An ordinary change of epoch is over by then.

// With fewer, a node could not tell at which end a link is bad.
constexpr size_t kLeastWatched = 3;

// An attachment is announced until it is released, so in this order none is missed.
Task<bool> has_volume_in(Kv& kv, GroupId group, std::string host) {
  const auto is_its = [&](const auto& entry) { return entry.second.host == host; };
  if (std::ranges::any_of((co_await load<Placement>(kv, placement_key(group))).value.announced, is_its))
    co_return true;
  co_return std::ranges::any_of((co_await load<GroupState>(kv, released_key(group))).value.volumes, is_its);
}

}  // namespace

Supervisor::Supervisor(LogContext& context)
    : context_(context), placements_(context.kv, std::string(kPlacementPrefix)) {
  for (Signal* changed : {&placements_.changed(), &context.directory.nodes().changed()}) {
    tasks_.spawn([this, changed]() -> Task<> {
      while (true) {
        co_await changed->wait();
        placements_changed_ = true;
        woken_.notify();
      }
    });
  }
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
  for (const auto& [id, group] : groups_) {
    if (group.led.leader) leaders.push_back(group.led.leader);
  }
  return leaders;
}

size_t Supervisor::groups_followed() const {
  return std::ranges::count_if(concerns_, [&](GroupId id) { return !groups_.at(id).led.leader; });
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
    if (std::exchange(placements_changed_, false)) follow_placements();
    for (const GroupId id : concerns_) {
      Group& group = groups_.at(id);
      watch_for_halt(id, group);
      if (group.turn.in_use() > 0) continue;
      if (group.led.leader) {
        review_led(id, group);
      } else if (const Placement* current = placement(id); current != nullptr && !current->deleted) {
        review_followed(id, group, *current);
      }
    }
    co_await woken_.wait_for(kReviewInterval);
  }
}

void Supervisor::watch_for_halt(GroupId id, Group& group) {
  if (!group.led.leader || group.led.leader->can_commit()) return group.halted_since.reset();
  if (!group.halted_since) group.halted_since = now();
  if (now() - *group.halted_since >= kHaltIsSuspicious) etcd_pulse_.take();
  if (group.led.leader->has_gone_back()) return;  // A successor would not know to bar it.
  if (may_be_replaced(group) && group.finding_successor.size() == 0)
    group.finding_successor.spawn(ask_for_successor(id, group.led.leader));
}

bool Supervisor::may_be_replaced(const Group& group) const {
  return group.halted_since && now() - *group.halted_since >= kHaltIsSuspicious && etcd_pulse_.is_missing() &&
         group.led.leader && !group.led.leader->can_commit();
}

// It answers pings, so nobody else would try. If they lack etcd too, they fail before they seal anything.
Task<> Supervisor::ask_for_successor(GroupId id, std::shared_ptr<Leader> leader) {
  const LogSpan open = leader->placement().open;
  try {
    const auto chosen = co_await choose_nodes(context_, {1, {}, open.nodes(), {context_.self}});
    if (!chosen.empty() && chosen.front() != context_.self)
      co_await pass_on(leader, {id, open.epoch, {}, leader->write_rate()}, chosen.front());
  } catch (const Error& error) {
    spdlog::debug("no other node has taken {} over: {}", leader->group().name, error.what());
  }
  co_await sleep_for(kImprovementInterval);
}

void Supervisor::follow_placements() {
  concerns_.clear();
  std::set<NodeName> partners;
  const auto add = [&](GroupId id, const LogSpan& open) {
    concerns_.insert(id);
    groups_.try_emplace(id);
    for (const Holder& holder : open.holders) partners.insert(holder.node);
  };
  const auto is_listed = [&](const Holder& holder) {
    return context_.directory.nodes().find(holder.node) != nullptr;
  };
  for (const auto& [key, current] : placements_.all()) {
    if (current.deleted) continue;
    if (current.open.is_held_by(context_.self) || std::ranges::none_of(current.open.holders, is_listed)) {
      add(id_from(key), current.open);
    }
  }
  for (const auto& leader : leaders()) add(leader->group().id, leader->placement().open);
  partners.erase(context_.self);
  const auto& nodes = context_.directory.nodes().all();
  auto next = nodes.upper_bound(context_.self);
  for (size_t left = nodes.size(); left > 0 && partners.size() < kLeastWatched; --left, ++next) {
    if (next == nodes.end()) next = nodes.begin();
    if (next->first != context_.self) partners.insert(next->first);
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
  if (context_.journal.failed()) return attempt(group, hand_over(leader));
  if (trouble && trouble->sealed_at && now() - *trouble->sealed_at < kRivalsHeadStart) return;
  EpochChange change{.from = open.epoch, .loss = leader->loss()};
  if (trouble) std::tie(change.avoid, change.stuck) = std::tie(trouble->late, trouble->stuck);
  if (!trouble || trouble->sealed_at || !trouble->gone.empty() || change.loss) {
    return attempt(group, lead_next(id, std::move(change)));
  }

  if (now() < group.next_improvement) return;
  if (change.stuck.empty() && now() < group.calm_until) change.avoid.clear();
  if (change.stuck.empty() && !change.avoid.empty()) {
    // If the last move did not help, all nodes may be as busy, and each move adds to their work.
    const bool helped = now() > group.calm_until + kLongestCalm / 4;
    group.calm = helped ? 4 * kImprovementInterval : std::min(2 * group.calm, kLongestCalm);
    group.calm_until = now() + group.calm;
  }
  const bool leaving = context_.is_draining(context_.self) || change.avoid.contains(context_.self);
  const bool misplaced =
      !change.avoid.empty() || open.holders.size() > leader->group().policy.copies ||
      std::ranges::any_of(open.holders, [&](const Holder& h) { return context_.is_draining(h.node); });
  const std::optional<NodeName> fitter = relief_.find(open.nodes());
  const bool lacks_copies = open.holders.size() < leader->group().policy.copies;
  if (!change.stuck.empty()) group.next_spreading = now() + kSpreadingInterval;
  if (!leaving && !misplaced && !fitter) {
    if (now() < group.next_spreading) return;
    if (!lacks_copies) group.next_spreading = now() + kSpreadingInterval;
    if (!lacks_copies && !could_be_in_more_zones(open)) return;
    change.is_for_zones = !lacks_copies;
  }
  group.next_improvement = now() + kImprovementInterval;
  change.optional = true;
  if (fitter) return attempt(group, hand_to_fitter(leader, *fitter));
  attempt(group, leaving ? hand_over(leader, change.stuck) : lead_next(id, std::move(change)));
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
    return relieve_lossy_leader(id, group, placement);
  }
  if (!group.orphaned_at) group.orphaned_at = now();
  // A new group's leader may have lost etcd, and never hear of it.
  if (!orphaned && now() - *group.orphaned_at < kFirstLeadersHeadStart) return;
  const auto place = std::ranges::find(placement.open.holders, context_.self, &Holder::node) -
                     placement.open.holders.begin();
  if (now() < group.next_attempt || (place > 1 && now() - *group.orphaned_at < kRivalsHeadStart)) return;
  if (!context_.journal.failed()) return attempt(group, lead_next(id, {.from = placement.open.epoch}));
  // This node can still answer a seal, so it finds one that can lead.
  attempt(group, [](LogContext& context, TakeOverRequest request) -> Task<> {
    const std::vector<NodeName> chosen = co_await choose_nodes(context, {.count = 1});
    if (chosen.empty()) throw Error(ErrorCode::kUnavailable, "no node can take over");
    co_await context.call(chosen.front(), request, kTakeOverTimeout, Lane::kControl);
  }(context_, {id, placement.open.epoch}));
}

// The leader's own calls to hand over would be lost as well.
void Supervisor::relieve_lossy_leader(GroupId id, Group& group, const Placement& placement) {
  const NodeHealth* leader = context_.peers.health(placement.leader());
  if (leader == nullptr || !leader->loses_packets || context_.peers.self_loses_packets() ||
      context_.journal.failed() || now() < group.next_improvement) {
    return;
  }
  group.next_improvement = now() + kImprovementInterval;
  attempt(group, lead_next(id, {.from = placement.open.epoch,
                                .avoid = {leader->name},
                                .stuck = {leader->name},
                                .optional = true}));
}

void Supervisor::take_over_for(GroupId group, std::string host) {
  if (groups_[group].complainers.insert(host).second)
    tasks_.spawn(look_into_complaint(group, std::move(host)));
}

Task<> Supervisor::look_into_complaint(GroupId id, std::string host) {
  Group& group = groups_.at(id);
  const auto may_try = [&] {
    return group.turn.in_use() == 0 && now() >= group.next_attempt && !context_.journal.failed();
  };
  try {
    const Placement* current = placement(id);
    const Epoch from = current == nullptr ? Epoch{} : current->open.epoch;
    if (current != nullptr && may_try() && co_await has_volume_in(context_.kv, id, host) && may_try())
      attempt(group, lead_next(id, {.from = from}));
  } catch (const Error&) {  // It will complain again.
  }
  group.complainers.erase(host);
}

void Supervisor::attempt(Group& group, Task<> change) {
  tasks_.spawn([](Group& of, Task<> task) -> Task<> {
    const auto turn = co_await of.turn.acquire();
    try {
      co_await task;
      of.attempts = 0;
      of.last_complaint.clear();
    } catch (const Error& error) {
      const bool is_news = std::exchange(of.last_complaint, error.what()) != error.what();
      if (is_news && error.code() != ErrorCode::kNotLeader)
        spdlog::warn("cannot open a new epoch: {}", error.what());
      const Duration pause = std::min<Duration>(10ms * ++of.attempts, 250ms);
      of.next_attempt = now() + (pause / 2) + Duration(runtime().random() % pause.count());
    }
  }(group, std::move(change)));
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
  group.orphaned_at.reset();
  placements_changed_ = true;
  woken_.notify();
  if (next->continues) co_return incumbent->resume(*next);

  stop_leading(group);
  const auto leader = std::make_shared<Leader>(context_, info, *next);
  group.led = {leader, std::make_shared<WriteAdmission>(context_, leader),
               std::make_shared<VolumeRoster>(leader), std::make_shared<VolumeReports>(leader),
               std::make_shared<StoreWitness>(context_, leader)};
  group.repairing.spawn(repeat("checking what was read of " + name, kRepairInterval,
                               [witness = group.led.witness] { return witness->check_restarts(); }));
  group.repairing.spawn(repeat("restoring the copies of " + name, kRepairInterval,
                               [this, leader] { return repair_spans(context_, *leader); }));
}

Task<> Supervisor::pass_on(std::shared_ptr<Leader> leader, std::vector<NodeName> copies) {
  const TakeOverRequest request{leader->group().id, leader->placement().open.epoch, copies,
                                leader->write_rate()};
  return pass_on(std::move(leader), request, copies.front());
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
  co_return Done{};
}

Task<Done> Supervisor::end_log(EndLogRequest request) {
  co_await context_.copies.handle(SealRequest{request.open});
  Group& group = groups_[request.open.group];
  const auto turn = co_await group.turn.acquire();
  stop_leading(group);
  co_return Done{};
}

Task<> Supervisor::move(std::shared_ptr<Leader> leader, std::vector<NodeName> copies) {
  const size_t wanted = leader->group().policy.copies;
  if (copies.size() != wanted || std::set(copies.begin(), copies.end()).size() != wanted) {
    throw Error(ErrorCode::kUsage, "{} needs {} different nodes", leader->group().name, wanted);
  }
  if (copies == leader->placement().open.nodes()) co_return;
  if ((co_await context_.peers.probe(copies, wanted)).size() < wanted) {
    throw Error(ErrorCode::kUnavailable, "not all of {} answer", fmt::join(copies, ", "));
  }
  co_await pass_on(leader, copies);
}

void Supervisor::stop_leading(Group& group) {
  placements_changed_ = true;  // It may have been a concern only because it was led here.
  group.repairing.cancel();
  if (group.led.leader) group.led.leader->depose();
  group.led = {};
}

}  // namespace varve
