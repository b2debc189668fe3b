#include "node/log/noted_vouches.h"

#include <spdlog/spdlog.h>

#include "node/log/log_notes.h"
#include "protocol/new_vouches.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr int kMostTries = 5;

bool is_new(const NotedVouch& vouch) { return !vouch.taken_up_at; }

bool is_known_at(const NotedVouch& vouch, Position position) {
  return vouch.taken_up_at && position >= *vouch.taken_up_at;
}

bool allows(const GroupInfo& group, const NoteVouchRequest& request) {
  return group.id == request.group && group.policy.on_overload == OverloadPolicy::kGap &&
         request.waited >= group.policy.max_stall;
}

Task<> require_owner(Kv& kv, std::string host, NoteVouchRequest request, Placement placement) {
  const auto announced = placement.announced.find(request.volume);
  if (announced != placement.announced.end() && announced->second.host == host) co_return;
  const auto volumes = (co_await load<GroupState>(kv, released_key(request.group))).value.volumes;
  if (!volumes.contains(request.volume) || volumes.at(request.volume).host != host)
    throw Error(ErrorCode::kDenied, "{} has no such volume in {}", host, placement.group);
}

Task<NoteVouchRequest::Reply> note_vouch(Kv& kv, std::string host, NoteVouchRequest request) {
  const std::string key = placement_key(request.group);
  for (int tries = 0; tries < kMostTries; ++tries) {
    auto [placement, revision] = co_await load<Placement>(kv, key);
    const GroupInfo group = (co_await load<GroupInfo>(kv, group_key(placement.group))).value;
    if (!allows(group, request)) co_return std::nullopt;
    co_await require_owner(kv, host, request, placement);
    const auto is_same = [&](const NotedVouch& each) {
      return is_new(each) && each.volume == request.volume;
    };
    if (const auto same = std::ranges::find_if(placement.vouches, is_same); same != placement.vouches.end())
      co_return SavedVouch{group.policy.max_stall, same->until};
    // The host has not written alone yet, so it vouches for every moment that was called exact.
    const Versioned<LogNote> note = co_await load_note(kv, group.id, placement);
    placement.vouches.push_back({request.volume, request.session, std::max(request.until, note.value.time),
                                 std::nullopt, note.value.last.position});
    KvTransaction change{.expect = {{key, revision}, {notes_key(placement.leader()), note.revision}},
                         .changes = {{key, encode(placement)}}};
    if (!co_await kv.commit(std::move(change))) continue;
    spdlog::info("{}: etcd has saved the vouch of {}, which may now go on alone", group.name, host);
    co_return SavedVouch{group.policy.max_stall, placement.vouches.back().until};
  }
  throw Error(ErrorCode::kUnavailable, "the placement keeps changing");
}

Task<NewVouchesRequest::Reply> load_new_vouches(Kv& kv, NewVouchesRequest request) {
  const Placement placement = (co_await load<Placement>(kv, placement_key(request.group))).value;
  NewVouchesRequest::Reply found;
  for (const NotedVouch& vouch : placement.vouches) {
    if (!is_known_at(vouch, request.position)) found.try_emplace(vouch.volume, vouch.until);
  }
  co_return found;
}

}  // namespace

void serve_vouches(LogContext& context, RpcServer& server) {
  server.handle<NewVouchesRequest>(kViewersAndUp, [&context](const Identity&, NewVouchesRequest request) {
    return load_new_vouches(context.kv, request);
  });
  server.handle<NoteVouchRequest>(
      {Role::kHost}, [&context](Identity host, NoteVouchRequest request) -> Task<NoteVouchRequest::Reply> {
        // Every stalled volume of a `slow` group keeps asking, which must not load etcd.
        const auto is_allowed = [&](const auto& entry) { return allows(entry.second, request); };
        if (std::ranges::none_of(context.directory.groups().all(), is_allowed)) co_return std::nullopt;
        co_return co_await note_vouch(context.kv, host.name, request);
      });
}

bool has_new_vouches(const Placement& placement) { return std::ranges::any_of(placement.vouches, is_new); }

void add_vouches(GroupState& state, const Placement& placement, Position from) {
  for (const NotedVouch& vouch : placement.vouches) {
    if (is_known_at(vouch, from)) continue;
    const auto found = state.volumes.find(vouch.volume);
    VolumeState* volume = found == state.volumes.end() ? nullptr : &found->second;
    const bool is_last_session = volume != nullptr && volume->session == vouch.session;
    if (volume != nullptr && (volume->attached || is_last_session) &&
        (is_new(vouch) || vouch.until < state.time)) {
      volume->vouched_until = std::min(volume->vouched_until.value_or(state.time), vouch.until);
      volume->may_start_alone |= !volume->attached;
    }
    // The session has ended in an epoch that did not ask whether it had gone alone. It cannot have, if its
    // request was so late that the next session had begun.
    const bool was_late =
        volume != nullptr && volume->session != Session{} && volume->session_began < vouch.noted;
    if (!is_last_session && !was_late && vouch.until + 1ns < state.time)
      insert_stretch(state.gaps, {vouch.until, state.time});
  }
}

void take_up_vouches(Placement& placement, Position released) {
  for (NotedVouch& vouch : placement.vouches)
    vouch.taken_up_at = vouch.taken_up_at.value_or(placement.open.first);
  std::erase_if(placement.vouches, [&](const NotedVouch& vouch) { return vouch.taken_up_at <= released; });
}

}  // namespace varve
