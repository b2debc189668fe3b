#include "host/splitter/session_opener.h"

#include "base/util/units.h"
#include "host/splitter/bypass_marks.h"
#include "protocol/attachment.h"
#include "protocol/orders.h"

namespace varve::splitter {
namespace {

constexpr size_t kSessionsKept = 16;

// Tells the log how far it was acknowledged, as a running splitter does with each frame. The leader then
// opens a gap from before the missing writes. A lapse would begin it only now.
Task<> report_lost_writes(ClusterClient& cluster, VolumeView view, WriteId acknowledged, Duration patience) {
  view.state.last_write = acknowledged;
  Attachment last(cluster, view);
  try {
    co_await with_timeout(patience, "reporting lost writes", last.wait_until_saved(acknowledged + 1));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInGap) throw;
  }
}

// Its state directory had failed, so the note cannot tell this host from a clone.
bool lacks_a_reported_write(const Note& note, const VolumeView& view) {
  return note.is_written_through && view.state.unacknowledged.reported.write > note.acknowledged;
}

Task<> begin_recheck(Replica& replica, const char* reason) {
  replica.ask_for_comparison(reason);
  std::optional<Recheck>& recheck = replica.ledger.note().recheck;
  recheck = Recheck{.found_difference = recheck && recheck->found_difference,
                    .has_every_sum = !recheck || recheck->has_every_sum};
  replica.has_compared_all = false;
  return replica.ledger.save();
}

// A point that the log refuses to go back to needs no pin.
Task<VolumeView> ask_to_attach(Replica& replica, AttachRequest request, Duration patience) {
  ClusterClient& cluster = replica.host.cluster;
  std::exception_ptr refusal;
  try {
    co_return co_await cluster.call_leader(replica.name.group, request, patience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUsage || !request.origin_change) throw;
    refusal = std::current_exception();
  }
  const OriginNote& origin = replica.ledger.note().origin;
  if (const UnpinOriginRequest unpin{origin.point, Unpinning::kUnused};
      origin.is_new && !origin.point.bookmark.empty())
    co_await deliver(cluster.call_any(unpin, patience), Promise<Done>());
  std::rethrow_exception(refusal);
}

}  // namespace

Task<VolumeView> SessionOpener::attach(bool knows_last_write, bool is_served, Duration patience) {
  ClusterClient& cluster = replica_.host.cluster;
  const VolumeName& name = replica_.name;
  const bool returns = session_ != Session{};
  if (returns) co_await cluster.locate(name.group, patience, {{volume_, session_, note_.acknowledged}});
  VolumeView view =
      co_await cluster.call_leader(name.group, DescribeVolumeRequest{.volume = name.volume}, patience);
  if (view.state.session != Session{} && log_ends_with_ours(note_, view) &&
      view.state.last_write < note_.acknowledged) {
    co_await report_lost_writes(cluster, view, note_.acknowledged, patience);
    view = co_await cluster.call_leader(name.group, DescribeVolumeRequest{.volume = name.volume}, patience);
  }
  const Session current = view.state.session;
  // Only a new start adds a volume anew. A log that has not retired this one has lost it instead.
  if (returns && view.id == VolumeId{} && view.group.id == note_.group && view.retired_at > attached_at_)
    throw Error(ErrorCode::kFenced, "the volume has been retired");
  // One that began before ours shows that the log has lost our attachment.
  const bool is_earlier = view.group.id == note_.group && view.state.session_began < began_;
  if (returns && current != Session{} && !note_.is_ours(current) && !is_earlier)
    throw Error(ErrorCode::kFenced, "another splitter has taken the volume over");
  // A session that the note knows may be that of a host of which this one is a clone.
  if (!returns && view.state.attached && current != next_session_ && !replica_.is_last_splitter_dead(view))
    co_await refuse_to_fence_a_live_splitter(view.state.last_write, patience);
  const uint64_t lineage = note_.lineage;
  if (!returns || !is_served || view.state.clean_at > attached_at_)
    co_await lineage_.claim(view, is_served, patience);
  const bool is_same_lineage = note_.lineage == lineage && note_.group == view.group.id;
  const bool is_same_volume = is_same_lineage && (returns || view.retired_at == Timestamp{});
  if (!is_same_lineage) note_.recount = {};
  const WriteId counted = note_.acknowledged;
  co_await judge(view, knows_last_write);
  // A deposed leader may have described the volume, and the true log would find a lower count behind. So the
  // count goes back only once the attachment holds.
  const WriteId recounted = note_.acknowledged;
  const bool goes_back = is_same_volume && recounted < counted;
  if (goes_back) note_.acknowledged = counted;
  if (next_session_ == Session{}) draw_session(current);
  co_await replica_.ledger.save();

  // The verdict on the disk is void once another has written, be it the original of this clone.
  const bool takes_over = !returns || note_.lineage != view.state.lineage;
  const LastSplitter last = is_served ? LastSplitter::kAsNoted : recall_last_splitter(replica_);
  AttachRequest request{
      .volume = name.volume,
      .size = replica_.primary.size(),
      .session = next_session_,
      .replaces = current,
      .lineage = note_.lineage,
      .last_write = takes_over ? std::optional(view.state.last_write) : std::nullopt,
      .last_seen = last == LastSplitter::kMayHaveBeenBypassed ? Timestamp{} : note_.clean.in_log,
      .state_id = replica_.host.bypasses.process_id(),
      .origin_change = replica_.origin_change,
      .was_not_bypassed = last == LastSplitter::kNotBypassed && note_.is_ours(current)};
  for (const std::string& other : view.named_with) {
    if (std::ranges::count(replica_.host.named, VolumeName{name.group, other}) == 0)
      request.no_longer_named.push_back(other);
  }
  replica_.asked_at = runtime().wall_time();
  view = co_await ask_to_attach(replica_, request, patience);
  if (std::exchange(replica_.origin_change, std::nullopt)) replica_.began_origin_change = true;
  if (goes_back) note_.acknowledged = std::max(recounted, std::min(counted, view.state.noted));
  // A log that has gone back with etcd may use positions again, and this session has the present numbering.
  note_.recount.position = std::min(note_.recount.position, view.state.session_began);
  // The log may have been through a recovery in between.
  co_await judge(view, knows_last_write);
  if (is_same_lineage && note_.acknowledged < counted)
    note_.recount = {view.state.session_began, std::max(counted, note_.recount.write)};
  replica_.hear_time(view.time);
  remember({{view.state.last_write, view.state.write_hash}});
  volume_ = view.id;
  session_ = next_session_;
  began_ = view.state.session_began;
  attached_at_ = view.time;
  co_return view;
}

Task<> SessionOpener::judge(const VolumeView& view, bool knows_last_write) {
  const auto objection = object_to_log(note_, view, knows_last_write);
  if (objection) own_writes_.clear();  // All of it is copied again, whatever the log has.
  if (has_other_writes(view.state, own_writes_)) {
    note_.lineage = 0;  // Its next start must not pass for one after a crash.
    co_await replica_.ledger.save();
    throw Error(ErrorCode::kUsage,
                "the volume has writes that this splitter never made: its host has gone back to a snapshot, "
                "or is a clone.\nTo go on from this disk, restart with `--supersede {}`: earlier points stay",
                format_time(view.time));
  }
  if (objection) {
    // An earlier loss is told again until the log has a record from after it.
    if (view.group.id == note_.group && view.state.last_write < note_.acknowledged &&
        lost_by_ <= view.state.clean_at)
      lost_by_ = answered_at_;
    replica_.distrust(*objection);
    note_.acknowledged = view.state.noted;  // Less would pass for a snapshot at the next attempt.
  } else if (view.state.doubt != Doubt::kNone && !knows_last_write && !replica_.ledger.dirty().all()) {
    co_await begin_recheck(replica_, "it stopped together with its nodes");
  } else if (lacks_a_reported_write(note_, view) && !knows_last_write && !replica_.ledger.dirty().all()) {
    co_await begin_recheck(replica_, "its state directory lacks a write that was acknowledged");
  }
  note_.group = view.group.id;
  note_.has_ended = false;
  if (Origin& origin = note_.origin.point; !origin.grant.empty() && origin.host.empty()) {  // From 0.4.0.
    origin.host = view.state.host;
    origin.user = replica_.name.text();
  }
}

Task<bool> SessionOpener::was_left_to_us(Error error, Duration patience) {
  ClusterClient& cluster = replica_.host.cluster;
  if (error.code() == ErrorCode::kNotFound && note_.group != GroupId{})
    co_return co_await cluster.call_any(WasGroupDeletedRequest{note_.group, replica_.name.volume}, patience);
  if (error.code() == ErrorCode::kFenced && session_ != Session{})
    co_return co_await cluster.call_leader(replica_.name.group, WasVolumeRetiredRequest{.session = session_},
                                           patience);
  co_return false;
}

// A second start by mistake must not take a running application's volume away. Silence counts only under one
// leader, and the log may still take a dead splitter's last records once.
Task<> SessionOpener::refuse_to_fence_a_live_splitter(WriteId last_write, Duration patience) {
  ClusterClient& cluster = replica_.host.cluster;
  const VolumeName& name = replica_.name;
  Epoch epoch = (co_await cluster.locate(name.group, patience)).epoch;
  for (bool has_written = false; !co_await answers_an_order();) {
    const VolumeView view =
        co_await cluster.call_leader(name.group, DescribeVolumeRequest{.volume = name.volume}, patience);
    const Epoch later = (co_await cluster.locate(name.group, patience)).epoch;
    const bool is_heard = std::exchange(last_write, view.state.last_write) != view.state.last_write;
    const bool is_same_leader = std::exchange(epoch, later) == later;
    if (!view.state.attached || (is_same_leader && !is_heard)) co_return;
    if (is_heard && std::exchange(has_written, true)) break;
  }
  throw Error(ErrorCode::kDenied, "another splitter is serving it: stop that one first");
}

Task<bool> SessionOpener::answers_an_order() {
  try {
    co_await give_order(replica_.host.cluster, replica_.name.group, replica_.name.volume, {},
                        kOrderPollLasts);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
    co_return false;
  }
  co_return true;
}

void SessionOpener::draw_session(Session current) {
  std::vector<Session>& sessions = note_.sessions;
  if (sessions.size() >= kSessionsKept)
    sessions.erase(sessions.begin() + (sessions.front() == current ? 1 : 0));
  next_session_ = sessions.emplace_back(runtime().random() | 1);
}

}  // namespace varve::splitter
