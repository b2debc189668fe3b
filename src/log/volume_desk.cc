#include "log/volume_desk.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/defer.h"
#include "base/names.h"

namespace varve {
namespace {

// A request that has waited this long is dropped, and its splitter sends it again. That bounds the queue.
constexpr Duration kLongestWait = 5s;

// How stale the time in an idle splitter's answer may be, if it vouches by that time.
constexpr Duration kFreshTime = 250ms;

Record about(VolumeId volume, RecordKind kind, Bytes payload = {}) {
  Record record = make_record(kind, std::move(payload));
  record.volume = volume;
  return record;
}

}  // namespace

VolumeDesk::VolumeDesk(LogContext& context, std::shared_ptr<Leader> leader)
    : context_(context), leader_(std::move(leader)) {
  leader_->set_write_limit([this] { return throttle_.limit(); });
}

VolumeView VolumeDesk::view(const GroupState& state, const Identity& caller, const std::string& name) const {
  check_name("volume", name);
  VolumeView result{.group = leader_->group(), .position = state.position, .time = state.time};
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

Task<VolumeView> VolumeDesk::handle(Identity caller, DescribeVolumeRequest request) {
  co_await leader_->tick();
  co_return view(leader_->committed(), caller, request.volume);
}

// Throws unless it may attach now. `added` volumes are about to join the group before it.
VolumeView VolumeDesk::check(const Arrival& arrival, size_t added) const {
  const AttachRequest& request = arrival.request;
  if (request.size > kMaxVolumeSize || request.session == Session{}) {
    throw Error(ErrorCode::kUsage, "{} is over the limit of {} bytes, or has no session", request.volume,
                kMaxVolumeSize);
  }
  VolumeView found = view(leader_->head(), arrival.caller, request.volume);
  if (found.state.session != request.replaces && found.state.session != request.session)
    throw Error(ErrorCode::kExists, "another splitter has attached {} meanwhile", request.volume);
  if (found.id == VolumeId{} && leader_->head().volumes.size() + added >= kMaxVolumesInGroup)
    throw Error(ErrorCode::kUsage, "a group holds at most {} volumes", kMaxVolumesInGroup);
  return found;
}

// Attaches `first`, and with it the others that wait. One that cannot go along is left to its own turn.
Task<> VolumeDesk::attach(std::shared_ptr<Arrival> first) {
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
                     {request.volume, caller.name, request.session, request.size},
                     !found->state.attached && found->state.session != request.session});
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
  co_await leader_->wait_for_room(now() + kLongestWait);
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
}

Task<VolumeView> VolumeDesk::handle(Identity caller, AttachRequest request) {
  const auto arrival = std::make_shared<Arrival>(Arrival{std::move(caller), std::move(request)});
  const Defer leave([this, place = arrivals_.insert(arrivals_.end(), arrival)] { arrivals_.erase(place); });
  const auto turn = co_await membership_turn_.acquire();
  while (!arrival->attached) co_await attach(arrival);
  co_await leader_->wait_until_committed(arrival->attached->position);
  co_return *arrival->attached;
}

Task<Done> VolumeDesk::handle(Identity caller, ReassignVolumeRequest request) {
  if (request.host) check_name("host", *request.host);
  const auto turn = co_await membership_turn_.acquire();
  co_await leader_->wait_for_room(now() + kLongestWait);
  const VolumeId id = view(leader_->head(), caller, request.volume).id;
  if (id == VolumeId{}) {
    co_await leader_->tick();
    throw Error(ErrorCode::kNotFound, "{} has no volume {}", leader_->group().name, request.volume);
  }
  const Record record =
      request.host ? about(id, RecordKind::kAssign, Bytes(*request.host)) : about(id, RecordKind::kRetire);
  co_await leader_->wait_until_committed(leader_->append(record));
  co_return Done{};
}

const VolumeState& VolumeDesk::session_of(const Identity& caller, const WriteRequest& request) const {
  const GroupState& head = leader_->head();
  const auto lost = [] {
    return Error(ErrorCode::kInGap, "the cluster has lost writes that it had acknowledged");
  };
  const auto found = head.volumes.find(request.volume);
  if (found == head.volumes.end()) {
    if (request.volume > head.last_volume) throw lost();
    throw Error(ErrorCode::kFenced, "the volume has been retired");
  }
  const VolumeState& volume = found->second;
  if (volume.host != caller.name) throw Error(ErrorCode::kFenced, "the volume belongs to another host");
  if (volume.session == request.session) {
    if (request.acknowledged > volume.last_write) throw lost();
    return volume;
  }
  if (request.began >= volume.session_began) {
    throw lost();
  }
  throw Error(ErrorCode::kFenced, "another splitter has taken the volume over");
}

// Volumes queue here one request each, so they take turns at the group's limit.
Task<> VolumeDesk::admit(uint64_t bytes, Instant deadline) {
  const auto turn = co_await admission_turn_.acquire();
  while (true) {
    co_await leader_->wait_for_room(deadline);
    const Duration pause = throttle_.admit(bytes, leader_->pressure(), context_.journal.capacity(),
                                           leader_->group().policy.on_overload);
    if (pause == Duration{}) co_return;
    if (now() >= next_warning_) {
      next_warning_ = now() + 1min;
      spdlog::warn("{}: slowing its hosts, as a journal is {:.0f}% full", leader_->group().name,
                   100 * leader_->pressure().fullness);
    }
    if (now() >= deadline)
      throw Error(ErrorCode::kUnavailable, "the journals of {} are full", leader_->group().name);
    co_await sleep_for(pause);
  }
}

// Appends what is new, and returns the answer to give once that is committed.
Task<WriteReply> VolumeDesk::sequence(const Identity& caller, WriteRequest request) {
  const Instant deadline = now() + kLongestWait;
  session_of(caller, request);
  const auto turn = co_await volume_turns_.try_emplace(request.volume, 1).first->second.acquire();

  const bool is_resend = !request.records.empty();
  const WriteId last_write = session_of(caller, request).last_write;
  std::erase_if(request.records, [&](const Record& record) { return record.write <= last_write; });
  uint64_t bytes = 0;
  WriteId expected = last_write;
  for (const Record& record : request.records) {
    if (record.write != ++expected) throw Error(ErrorCode::kUnavailable, "earlier writes have not arrived");
    if (record.changes_content()) bytes += record.footprint();
  }
  if (bytes > kMaxWriteSize + kMiB) throw Error(ErrorCode::kUsage, "a request holds too many bytes");
  co_await (bytes > 0 ? admit(bytes, deadline) : leader_->wait_for_room(deadline));

  const GroupState& head = leader_->head();
  const bool vouches = session_of(caller, request).vouched_until.has_value();
  for (Record& record : request.records) {
    const VolumeState& volume = head.volumes.at(request.volume);
    if (!volume.attached) throw Error(ErrorCode::kFenced, "the volume has been detached");
    check_record(volume, record);
    record.volume = request.volume;
    leader_->append(std::move(record));
  }
  // Every acknowledgement rests on a commit made after its request, so a deposed leader gives none.
  const bool acknowledges = is_resend || last_write > request.acknowledged;
  if (request.records.empty() &&
      (acknowledges || (vouches && context_.clock.time() - head.time > kFreshTime))) {
    leader_->append(make_record(RecordKind::kTick));
  }
  const VolumeState& volume = head.volumes.at(request.volume);
  const GroupPolicy& policy = leader_->group().policy;
  co_return WriteReply{volume.last_write,
                       head.position,
                       head.time,
                       volume.doubt != Doubt::kNone,
                       policy.on_overload,
                       policy.max_stall,
                       leader_->pressure().fullness,
                       leader_->released().position,
                       volume.phase == VolumePhase::kFirstCopy};
}

// The gap must not wait for the splitter to report it: the splitter may die first.
Task<> VolumeDesk::record_lost_writes(VolumeId volume) {
  co_await leader_->wait_for_room(now() + kLongestWait);
  GroupState state = leader_->head();
  const auto known = state.volumes.find(volume);
  if (known == state.volumes.end()) co_return;
  if (known->second.session == Session{} && known->second.phase == VolumePhase::kResync) co_return;
  state.lose_volume(volume);
  state.last_news = state.position + 1;
  leader_->append(make_record(RecordKind::kSnapshot, encode(state)));
}

Task<WriteReply> VolumeDesk::handle(Identity caller, WriteRequest request) {
  const VolumeId volume = request.volume;
  if (request.in_haste) leader_->hasten();
  std::optional<Error> verdict;
  try {
    const WriteReply reply = co_await sequence(caller, std::move(request));
    co_await leader_->wait_until_committed(reply.position);
    co_return reply;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInGap && error.code() != ErrorCode::kFenced) throw;
    verdict = error;
  }
  // A verdict ends the attachment, so only a leader that is still current may give one.
  if (verdict->code() == ErrorCode::kInGap) co_await record_lost_writes(volume);
  co_await leader_->tick();
  throw Error(*verdict);
}

}  // namespace varve
