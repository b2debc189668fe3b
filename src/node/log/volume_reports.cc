#include "node/log/volume_reports.h"

#include <algorithm>

namespace varve {

const VolumeState& VolumeReports::find_volume(const GroupState& state, const Identity& caller,
                                              VolumeId id) const {
  const auto found = state.volumes.find(id);
  if (found == state.volumes.end())
    throw Error(ErrorCode::kFailed, "a volume has left {} meanwhile", leader_->group().name);
  if (caller.role == Role::kHost && found->second.host != caller.name)
    throw Error(ErrorCode::kDenied, "host {} may speak only for its own volumes", caller.name);
  return found->second;
}

const VolumeState& VolumeReports::find_attached(const Identity& caller, VolumeId id, Session session) const {
  const VolumeState& volume = find_volume(leader_->head(), caller, id);
  if (volume.session != session)
    throw Error(ErrorCode::kUnavailable, "{} has been attached again meanwhile", volume.name);
  return volume;
}

Task<Done> VolumeReports::commit(RecordKind kind, VolumeId volume, Bytes payload) {
  Record record = make_record(kind, std::move(payload));
  record.volume = volume;
  co_await leader_->wait_until_committed(leader_->append(std::move(record)));
  co_return Done{};
}

// A splitter gives its promise up once a committed record is past the deadline, or withdraws it. So no such
// record may precede this one.
std::optional<std::string_view> VolumeReports::object_to(const BeginRollbackRequest& request) const {
  const auto has_withdrawn = [&](VolumeId id) {
    return leader_->head().volumes.at(id).withdrawn_until >= request.deadline;
  };
  if (leader_->head().time > request.deadline || std::ranges::any_of(request.rollback.volumes, has_withdrawn))
    return "its splitters took too long to promise it";
  if (leader_->head().last_rollback != request.follows) return "another rollback has begun meanwhile";
  if (request.rollback.volumes.empty() || request.rollback.target > leader_->head().position)
    return "it names no volume, or no point of this log";
  return std::nullopt;
}

Task<Done> VolumeReports::handle(Identity caller, BeginRollbackRequest request) {
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  if (leader_->head().last_rollback == request.rollback.token) co_return co_await commit(RecordKind::kTick);
  for (const VolumeId id : request.rollback.volumes) find_volume(leader_->head(), caller, id);
  if (const auto objection = object_to(request)) {
    co_await commit(RecordKind::kTick);  // Or else a successor may have begun it.
    throw Error(ErrorCode::kFailed, "the rollback of {} has not begun: {}", leader_->group().name,
                *objection);
  }
  co_return co_await commit(RecordKind::kRollBack, {}, encode(request.rollback));
}

Task<RollbackView> VolumeReports::handle(Identity caller, DescribeRollbackRequest request) {
  if (!request.quick) co_await leader_->tick();
  const GroupState& state = leader_->committed();
  const VolumeState& volume = find_volume(state, caller, request.volume);
  const Timestamp target = volume.rollback ? volume.rollback->target_time : Timestamp{};
  const bool is_target_lost =
      target != Timestamp{} &&
      (target < state.first_point.value_or(Timestamp::max()) || find_outage(state.gaps, target) != nullptr);
  co_return RollbackView{
      leader_->group().id,    state.time,    volume.rollback, state.last_rollback, state.is_rolling_back(),
      volume.withdrawn_until, is_target_lost};
}

Task<Done> VolumeReports::handle(Identity caller, RolledBackRequest request) {
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  const auto& part = find_attached(caller, request.volume, request.session).rollback;
  if (!part || part->token != request.token || part->is_done) co_return co_await commit(RecordKind::kTick);
  co_return co_await commit(RecordKind::kRolledBack, request.volume);
}

Task<Done> VolumeReports::handle(Identity caller, ReportComparedRequest request) {
  co_await leader_->wait_for_room(now() + Leader::kLongestWait);
  find_attached(caller, request.volume, request.session);
  co_return co_await commit(RecordKind::kCompared, request.volume, encode(request.compared));
}

}  // namespace varve
