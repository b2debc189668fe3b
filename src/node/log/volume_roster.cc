#include "node/log/volume_roster.h"

#include <set>

#include "base/util/defer.h"
#include "base/util/names.h"
#include "node/log/log_end.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/left_behind.h"

namespace varve {
namespace {

Record about(VolumeId volume, RecordKind kind, Bytes payload = {}) {
  Record record = make_record(kind, std::move(payload));
  record.volume = volume;
  return record;
}

// One that has just been killed is told from one that runs by whether it is heard again.
Task<> refuse_beside_old_splitters(Leader& leader, Attach attach) {
  constexpr Duration kHeardWithin = 3s;
  const Timestamp asked = leader.head().time;
  for (const Instant deadline = now() + kHeardWithin; now() < deadline; co_await sleep_for(50ms)) {
    bool may_run = false;
    for (const VolumeState* other : volumes_to_follow(leader.head(), attach)) {
      if (!other->attached || other->clean_at < asked - kHeardWithin) continue;
      may_run = true;
      if (other->clean_at <= asked) continue;
      const OriginChange& change = attach.origin_change.value();
      throw Error(
          ErrorCode::kUsage,
          "`--from {0}` speaks of the whole group, but the splitter on {1} still serves {2}, which was "
          "written since\nNothing was changed. Stop that splitter first. Or name each volume that is "
          "to go back without it: `--from {3}/{4}@position:{5}`",
          change.from, other->host, other->name, leader.group().name, attach.volume, change.position.value);
    }
    if (!may_run) co_return;
  }
}

}  // namespace

VolumeView VolumeRoster::view(const GroupState& state, const Identity& caller,
                              const std::string& name) const {
  check_name("volume", name);
  VolumeView result{.group = leader_->group(), .position = state.position, .time = state.time};
  result.bypass_needs = bypass_needs(state);
  result.volumes_in_group = state.volumes.size();
  for (const auto& [other, awaited] : state.awaited_disks) {
    result.awaits_disks = true;
    if (other == name) result.awaited = awaited;
    if (awaited.named_with == name) result.named_with.push_back(other);
    if (awaited.named_with.empty()) result.awaits_other_splitters = true;
  }
  if (const auto retired = state.retired.find(name); retired != state.retired.end())
    result.retired_at = retired->second;
  if (const auto id = state.find_volume(name)) {
    result.id = *id;
    result.state = state.volumes.at(*id);
    if (caller.role == Role::kHost && result.state.host != caller.name) {
      throw Error(ErrorCode::kDenied,
                  "{}/{} belongs to another host: an administrator can `varve volume move` it",
                  result.group.name, name);
    }
  }
  return result;
}

Task<VolumeView> VolumeRoster::handle(Identity caller, DescribeVolumeRequest request) {
  if (request.needs_etcd) co_await leader_->update_placement([](Placement&) { return false; });
  co_await leader_->tick();
  co_return view(leader_->committed(), caller, request.volume);
}

// Throws unless it may attach now. `added` volumes are about to join the group before it.
VolumeView VolumeRoster::check(const Arrival& arrival, size_t added) const {
  const AttachRequest& request = arrival.request;
  if (request.size > kMaxVolumeSize || request.session == Session{}) {
    throw Error(ErrorCode::kUsage, "{} is over the limit of {} bytes, or has no session", request.volume,
                kMaxVolumeSize);
  }
  VolumeView found = view(leader_->head(), arrival.caller, request.volume);
  if (found.state.session != request.replaces && found.state.session != request.session)
    throw Error(ErrorCode::kExists, "another splitter has attached {} meanwhile", request.volume);
  if (found.state.session != request.session && request.last_write &&
      request.last_write != found.state.last_write)
    throw Error(ErrorCode::kExists, "another splitter has written {} meanwhile", request.volume);
  if (found.id == VolumeId{} && leader_->head().volumes.size() + added >= kMaxVolumesInGroup)
    throw Error(ErrorCode::kUsage, "a group holds at most {} volumes", kMaxVolumesInGroup);
  if (request.origin_change) check_origin_change(leader_->head(), *request.origin_change);
  return found;
}

// Attaches `first`, and with it the others that wait. One that cannot go along is left to its own turn.
Task<> VolumeRoster::attach(std::shared_ptr<Arrival> first) {
  struct Step {
    std::shared_ptr<Arrival> arrival;
    VolumeId id;
    Attach details;
    bool is_news;
  };
  const auto check_or_leave = [&](const std::shared_ptr<Arrival>& arrival, size_t added) {
    try {
      return std::optional(check(*arrival, added));
    } catch (const Error&) {
      if (arrival == first) throw;
      return std::optional<VolumeView>();
    }
  };
  std::vector<Step> steps;
  std::set<std::string> names;
  size_t added = 0;
  for (const auto& arrival : arrivals_) {
    const auto& [caller, request, attached] = *arrival;
    const auto found =
        attached || names.contains(request.volume) ? std::nullopt : check_or_leave(arrival, added);
    if (!found) continue;
    names.insert(request.volume);
    added += found->id == VolumeId{} ? 1 : 0;
    steps.push_back({arrival,
                     found->id,
                     {request.volume, caller.name, request.session, request.size, 0, request.lineage,
                      Unused{}, found->id == VolumeId{} ? Timestamp{} : request.last_seen, request.state_id,
                      request.origin_change, request.no_longer_named, true, request.was_not_bypassed},
                     (!may_have_a_splitter(found->state) || found->state.given_up) &&
                         found->state.session != request.session});
  }

  // A recovery from an old disk must know of every splitter that could have been acknowledged.
  if (std::ranges::any_of(steps, &Step::is_news)) {
    co_await leader_->update_placement([&](Placement& placement) {
      for (Step& step : steps) {
        if (!step.is_news) continue;
        step.details.attachments = ++placement.attachments;
        if (step.id == VolumeId{}) step.id = {codec::narrow<uint32_t>(step.details.attachments)};
        placement.announced[step.id] = step.details;
      }
      return true;
    });
  }
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  // A new epoch's snapshot has passed these counts without their attachments, so they must be announced
  // again.
  const auto is_passed = [&](const Step& step) {
    return step.is_news && step.details.attachments <= leader_->head().attachments;
  };
  if (std::ranges::any_of(steps, is_passed)) co_return;
  // In the order of their counts, so that a log that has one count has all before it.
  for (Step& step : steps) {
    const auto found = check_or_leave(step.arrival, 0);
    if (!found) continue;
    step.details.attachments = std::max(step.details.attachments, leader_->head().attachments);
    const bool is_repeat = found->state.session == step.details.session;
    leader_->append(is_repeat ? make_record(RecordKind::kTick)
                              : about(step.id, RecordKind::kAttach, encode(step.details)));
    step.arrival->attached = check(*step.arrival, 0);
  }
  // With one position, those that now read their last writes back share the work.
  for (const Step& step : steps) {
    if (step.arrival->attached) step.arrival->attached = check(*step.arrival, 0);
  }
}

Task<VolumeView> VolumeRoster::handle(Identity caller, AttachRequest request) {
  if (request.origin_change) {
    view(leader_->head(), caller, request.volume);
    check_origin_change(leader_->head(), *request.origin_change);
    co_await refuse_beside_old_splitters(*leader_, {.volume = request.volume,
                                                    .host = caller.name,
                                                    .state_id = request.state_id,
                                                    .origin_change = request.origin_change});
  }
  const auto arrival = std::make_shared<Arrival>(Arrival{std::move(caller), std::move(request)});
  const Defer leave([this, place = arrivals_.insert(arrivals_.end(), arrival)] { arrivals_.erase(place); });
  const auto turn = co_await membership_turn_.acquire();
  while (!arrival->attached) co_await attach(arrival);
  co_await leader_->wait_until_committed(arrival->attached->position);
  co_return *arrival->attached;
}

Task<bool> VolumeRoster::handle(Identity /*caller*/, WasVolumeRetiredRequest request) {
  co_await leader_->tick();
  co_return std::ranges::count(leader_->committed().left_serving, request.session) > 0;
}

Task<Done> VolumeRoster::handle(Identity caller, ReassignVolumeRequest request) {
  if (request.host) check_name("host", *request.host);
  const auto turn = co_await membership_turn_.acquire();
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  const VolumeId id = view(leader_->head(), caller, request.volume).id;
  if (id == VolumeId{}) {
    co_await leader_->tick();
    throw Error(ErrorCode::kNotFound, "{} has no volume {}", leader_->group().name, request.volume);
  }
  const VolumeState& volume = leader_->head().volumes.at(id);
  if (request.session.value_or(volume.session) != volume.session ||
      request.last_write.value_or(volume.last_write) != volume.last_write ||
      (request.session && request.keeps_serving != Session{} && !volume.attached)) {
    throw Error(ErrorCode::kExists, "the splitter of {} has started, stopped or spoken meanwhile",
                request.volume);
  }
  if (request.keeps_serving != Session{} && volume.rollback && !volume.rollback->is_done) {
    throw Error(
        ErrorCode::kFailed,
        "{0}/{1} is not retired, since its primary is half rolled back. Run `varve wait {0} --protected` "
        "first, or stop its splitter to give that disk up",
        leader_->group().name, request.volume);
  }
  const Record record = request.host ? about(id, RecordKind::kAssign, Bytes(*request.host))
                                     : about(id, RecordKind::kRetire, encode(request.keeps_serving));
  co_await leader_->wait_until_committed(leader_->append(record));
  co_return Done{};
}

Task<std::vector<std::string>> VolumeRoster::handle(Identity /*caller*/, GiveUpRequest request) {
  const auto turn = co_await membership_turn_.acquire();
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  std::vector<std::string> names;
  std::vector<VolumeId> awaited;
  for (const auto& [id, volume] : leader_->head().volumes) {
    if (!volume.is_of(request.host)) continue;
    if (volume.is_awaited()) awaited.push_back(id);
    if (volume.is_awaited() || volume.given_up) names.push_back(volume.name);
  }
  for (const VolumeId id : awaited) leader_->append(about(id, RecordKind::kGiveUp));
  co_await leader_->amend([&](GroupState& state) { return state.withheld.erase(request.host) > 0; });
  co_await leader_->tick();
  co_return names;
}

Task<Done> VolumeRoster::handle(Identity /*caller*/, DismissAlertRequest request) {
  check_name("volume", request.volume);
  co_await leader_->amend(
      [&](GroupState& state) { return state.dismiss_alert(request.volume, request.raised); });
  co_await leader_->tick();
  co_return Done{};
}

}  // namespace varve
