#include "node/log/write_admission.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "node/log/gap_reach.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"
#include "stored/format/write_chain.h"

namespace varve {
namespace {

// How stale the time in an idle splitter's answer may be, if it vouches by that time.
constexpr Duration kFreshTime = 250ms;

// While feeds wait for anything but the throttle, this is how soon their patience is checked.
constexpr Duration kLookEvery = 100ms;

constexpr size_t kMaxVerdicts = 4 * kMaxVolumesInGroup;

uint64_t content_bytes(std::span<const Record> records) {
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += record.changes_content() ? record.footprint() : 0;
  return bytes;
}

bool holds_session(const GroupState& state, const std::string& host, const WritesFrame& frame) {
  const auto found = state.volumes.find(frame.volume);
  return found != state.volumes.end() && found->second.host == host && frame.session != Session{} &&
         found->second.session == frame.session;
}

void send(const ReturnPath& back, WriteReply reply, ClusterClock& clock) {
  reply.clock = clock.sample();
  back.answer(reply);
}

}  // namespace

WriteAdmission::WriteAdmission(LogContext& context, std::shared_ptr<Leader> leader)
    : context_(context), leader_(std::move(leader)) {
  leader_->set_write_limit([this] { return throttle_.limit(); });
  leader_->on_progress([this] { follow_log(); });
}

const VolumeState& WriteAdmission::session_of(const std::string& host, const WritesFrame& frame) const {
  const GroupState& head = leader_->head();
  const auto lost = [] {
    return Error(ErrorCode::kInGap, "the cluster has lost writes that it had acknowledged");
  };
  const auto found = head.volumes.find(frame.volume);
  if (found == head.volumes.end()) {
    if (frame.volume > head.last_volume) throw lost();
    throw Error(ErrorCode::kFenced, "the volume has been retired");
  }
  const VolumeState& volume = found->second;
  if (volume.host != host) throw Error(ErrorCode::kFenced, "the volume belongs to another host");
  if (volume.session == frame.session) {
    if (frame.acknowledged > volume.last_write) throw lost();
    return volume;
  }
  if (frame.began >= volume.session_began) {
    throw lost();
  }
  throw Error(ErrorCode::kFenced, "another splitter has taken the volume over");
}

void WriteAdmission::receive(WireLink& link, const WireFrame& frame, std::span<Record> records) {
  const auto& head = std::get<WritesFrame>(frame.body);
  // It comes before the verdict, since a log that has gone back may lack what the host has had acknowledged.
  if (holds_session(leader_->head(), link.peer().name, head))
    context_.clock.hear_echo(head.heard.run.life, head.heard.steady_time);
  WriteId last_write;
  try {
    last_write = session_of(link.peer().name, head).last_write;
  } catch (const Error& verdict) {
    return refuse({link, frame}, head.volume, verdict);
  }

  Feed& feed = feeds_[head.volume];
  if (head.session != feed.head.session || frame.channel > feed.back.channel()) {
    if (head.session != feed.head.session)
      feed.back.refuse(Error(ErrorCode::kUnavailable, "the session has changed"));
    feed = {
        .back = {link, frame}, .host = link.peer().name, .head = head, .waiting_since = feed.waiting_since};
    if (feed.waiting_since) feed.waiting_since = now();
  }
  if (frame.channel < feed.back.channel() || feed.is_refused) return;
  feed.back.update(link, frame);
  feed.is_timed = feed.is_timed || head.lead_at_most != WritesFrame{}.lead_at_most ||
                  head.wall_time >= context_.clock.time() - kTimeTolerance;
  if (feed.is_timed) {
    context_.clock.hear(link.peer().name, head.wall_time, head.lead_at_most);
  } else {
    // A late frame looks the same as nodes that are fast. The host's next one tells which it is.
    send(feed.back, {.time = context_.clock.time()}, context_.clock);
  }
  feed.head.acknowledged = std::max(feed.head.acknowledged, head.acknowledged);
  const bool has_old = feed.records.add(records, last_write);
  feed.has_resent |= has_old;
  feed.has_asked |= has_old || records.empty();
  if (feed.records.bytes() > kMaxBytesAhead)
    return refuse(feed, Error(ErrorCode::kUsage, "a splitter has sent too much ahead of its answers"));

  if (feed.waiting_since) return;
  while (feed.has_work() && admit(feed, waiting_.empty())) {
  }
  if (!feed.has_work()) return;
  feed.waiting_since = now();
  waiting_.push_back(&feed);
  if (!next_look_) admit_waiting();
}

void WriteAdmission::drop_waiting(const std::string& host, const std::string& volume) {
  const auto found = feeds_.find(leader_->head().find_volume(volume).value_or(VolumeId{}));
  if (found != feeds_.end() && found->second.host == host && found->second.has_work())
    refuse(found->second, Error(ErrorCode::kUnavailable, "a splitter is about to attach the volume"));
}

void WriteAdmission::ask_to_resend(VolumeId volume) {
  if (const auto feed = feeds_.find(volume); feed != feeds_.end())
    refuse(feed->second, Error(ErrorCode::kUnavailable, "the log has found more of the volume's records"));
}

void WriteAdmission::admit_waiting() {
  for (size_t passed = 0; passed < waiting_.size();) {
    Feed& feed = *waiting_.take_front();
    if (feed.has_work() && admit(feed, passed == 0)) {
      feed.waiting_since = now();
    } else if (feed.has_work() && now() - feed.waiting_since.value() < Leader::kLongestWait) {
      ++passed;
    } else if (feed.has_work()) {
      const char* why = leader_->has_room() ? "journals of {} are full" : "log of {} is stalled";
      refuse(feed,
             Error(ErrorCode::kUnavailable, "the {}", fmt::format(fmt::runtime(why), leader_->group().name)));
    }
    if (feed.has_work()) {
      waiting_.push_back(&feed);
    } else {
      feed.waiting_since.reset();
    }
  }
  next_look_.reset();
  if (waiting_.empty()) return;
  next_look_ =
      runtime().at(slowed_until_ > now() ? slowed_until_ : now() + kLookEvery, [this] { admit_waiting(); });
}

// Returns false if it must wait. Records that change no content need no turn, and the throttle never holds
// them.
bool WriteAdmission::admit(Feed& feed, bool is_groups_turn) {
  if (!leader_->has_room()) return false;
  const auto records = next_to_append(feed.records.ready());
  if (const uint64_t bytes = content_bytes(records); bytes > 0) {
    if (!is_groups_turn) return false;
    feed.has_paid = feed.has_paid || may_append(bytes);
    if (!feed.has_paid || !room_.take(bytes)) return false;
    feed.has_paid = false;
  }
  try {
    append(feed, records.size());
  } catch (const Error& error) {
    refuse(feed, error);
  }
  return true;
}

bool WriteAdmission::may_append(uint64_t bytes) {
  const Pressure pressure = leader_->pressure();
  const Duration pause =
      throttle_.admit(bytes, pressure, context_.journal.capacity(), leader_->group().policy.on_overload,
                      pressure.fullness > Intake::kSlowFrom / 2 && leader_->is_left_behind());
  if (pause == Duration{}) return true;
  slowed_until_ = now() + pause;
  if (now() >= next_warning_) {
    next_warning_ = now() + 1min;
    spdlog::warn("{}: slowing its hosts, as a journal is {:.0f}% full", leader_->group().name,
                 100 * pressure.fullness);
  }
  return false;
}

// Appends the first `count` of its records, and keeps the answer to give once they are committed.
void WriteAdmission::append(Feed& feed, size_t count) {
  const GroupState& head = leader_->head();
  const VolumeId id = feed.head.volume;
  const VolumeState& before = session_of(feed.host, feed.head);
  const bool acknowledges = feed.has_resent || before.last_write > feed.head.acknowledged;
  const bool needs_time = before.vouched_until && context_.clock.time() - head.time > kFreshTime;
  if (count == 0 && (acknowledges || needs_time)) leader_->append(make_record(RecordKind::kTick));
  for (bool is_in_step = false; count > 0; --count) {
    Record record = feed.records.take_ready();
    is_in_step = is_in_step || record.kind == RecordKind::kStep;
    const VolumeState& volume = head.volumes.at(id);
    if (!volume.attached) throw Error(ErrorCode::kFenced, "the volume has been detached");
    invariant(record.write == volume.last_write + 1, "only its feed adds to a volume");
    if (!may_follow(volume, record))
      throw Error(ErrorCode::kFenced, "the log holds writes of this session that it never made");
    check_record(volume, record);
    limit_reach(head, volume, record);
    record.volume = id;
    const bool follows_at_once = is_in_step && record.changes_content();
    leader_->append(std::move(record), follows_at_once);
  }
  feed.has_asked = feed.has_resent = false;

  const VolumeState& volume = head.volumes.at(id);
  const GroupPolicy& policy = leader_->group().policy;
  const bool owes_withdrawal = volume.vouched_until && policy.on_overload == OverloadPolicy::kSlow;
  const WriteReply reply{volume.last_write,
                         head.position,
                         head.time,
                         volume.doubt != Doubt::kNone || owes_withdrawal,
                         policy.on_overload,
                         policy.max_stall,
                         leader_->pressure().fullness,
                         leader_->released().position,
                         volume.phase == VolumePhase::kFirstCopy,
                         volume.write_hash,
                         bypass_needs(head),
                         may_acknowledge_until(head, volume)};
  if (reply.position <= leader_->committed().position) return send(feed.back, reply, context_.clock);
  if (std::exchange(feed.last_answer, reply.position) != reply.position)
    answers_.push_back({&feed, feed.head.session, feed.back.channel(), reply});
}

void WriteAdmission::follow_log() {
  if (leader_->deposed()) {
    const Error moved(ErrorCode::kNotLeader, "{} no longer leads {}", context_.self, leader_->group().name);
    for (auto& [id, feed] : feeds_) refuse(feed, moved);
    for (const ReturnPath& back : awaiting_verdicts_) back.refuse(moved);
    return;
  }
  const auto all = answers_.all();
  const Position committed = leader_->committed().position;
  const auto due = std::span(all.begin(), std::ranges::partition_point(all, [&](const Answer& answer) {
                               return answer.reply.position <= committed;
                             }));
  // A feed's last answer says all that its earlier ones do.
  for (const Answer& answer : due) answer.feed->due = &answer;
  for (const Answer& answer : due) {
    const Feed& feed = *answer.feed;
    if (feed.due == &answer && answer.session == feed.head.session && answer.channel == feed.back.channel())
      send(feed.back, answer.reply, context_.clock);
  }
  for (size_t count = due.size(); count > 0; --count) answers_.take_front();
  if (!waiting_.empty() && now() >= slowed_until_) admit_waiting();
}

// The splitter sends again what has been dropped, on a new channel.
void WriteAdmission::refuse(Feed& feed, const Error& error) {
  if (std::exchange(feed.is_refused, true)) return;
  feed.records = {};
  feed.has_asked = false;
  refuse(feed.back, feed.head.volume, error);
}

void WriteAdmission::refuse(const ReturnPath& back, VolumeId volume, const Error& error) {
  if (error.code() != ErrorCode::kInGap && error.code() != ErrorCode::kFenced) return back.refuse(error);
  if (verdicts_.size() >= kMaxVerdicts)
    return back.refuse(Error(ErrorCode::kUnavailable, "the leader is busy"));
  verdicts_.spawn(give_verdict(back, volume, error));
}

// A verdict ends the attachment, so only a leader that is still current may give one.
Task<> WriteAdmission::give_verdict(ReturnPath back, VolumeId volume, Error verdict) {
  const Defer given([this, place = awaiting_verdicts_.insert(awaiting_verdicts_.end(), back)] {
    awaiting_verdicts_.erase(place);
  });
  try {
    if (verdict.code() == ErrorCode::kInGap) co_await record_lost_writes(volume);
    co_await leader_->tick();
    back.refuse(verdict);
  } catch (const Error& error) {
    back.refuse(error);
  }
}

// The gap must not wait for the splitter to report it: the splitter may die first.
Task<> WriteAdmission::record_lost_writes(VolumeId volume) {
  return leader_->amend([volume](GroupState& state) {
    const auto known = state.volumes.find(volume);
    if (known == state.volumes.end()) return false;
    if (known->second.session == Session{} && known->second.phase == VolumePhase::kResync) return false;
    const Timestamp earliest = earliest_gap(state, known->second);
    // The lost writes lie anywhere after the splitter's last record, wherever a recovery put the log's end.
    if (known->second.phase != VolumePhase::kFirstCopy && known->second.clean_at != Timestamp{})
      insert_stretch(state.gaps, {.from = std::max(earliest, known->second.clean_at)});
    state.lose_volume(volume, earliest);
    return true;
  });
}

}  // namespace varve
