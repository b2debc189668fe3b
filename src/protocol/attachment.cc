#include "protocol/attachment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/util/defer.h"
#include "protocol/timeouts.h"
#include "stored/format/lz4_record.h"

namespace varve {
namespace {

constexpr Duration kBetweenAttempts = 5ms;  // From start to start, so a log that moves is followed at once.

constexpr size_t kWindow = 4 * kMiB;
static_assert(kWindow + kMaxWriteSize + kFrameBytes <= kMaxBytesAhead);

// A smaller frame goes at once: its time is in round trips, not in bytes.
constexpr size_t kWorthCompressing = 16 * kKiB;

// Threads and links keep their memory, so the rare huge write is neither compressed nor copied.
constexpr size_t kLargestCompressed = 4200 * kKiB;

// The result stays good until this thread's next call.
std::span<const Record> compressed(std::span<const Record> records) {
  thread_local PayloadCompressor compressor;
  return compressor.compress(records);
}

}  // namespace

Attachment::Attachment(ClusterClient& cluster, const VolumeView& attached, Epoch kept,
                       std::function<Task<>(Epoch)> keep)
    : cluster_(cluster),
      group_(attached.group),
      volume_(attached.id),
      volume_name_(attached.state.name),
      epoch_(kept),
      kept_(kept),
      keep_(std::move(keep)),
      session_(attached.state.session),
      progress_{.saved = attached.state.last_write,
                .position = attached.position,
                .time = attached.time,
                .doubted = attached.state.doubt != Doubt::kNone,
                .on_overload = group_.policy.on_overload,
                .max_stall = group_.policy.max_stall,
                .write_hash = attached.state.write_hash,
                .bypass_needs = attached.bypass_needs},
      began_(attached.state.session_began) {
  tasks_.spawn(run());
}

Task<> Attachment::keep_epoch() {
  while (keep_ && kept_ != epoch_) {
    const Epoch epoch = epoch_;
    co_await keep_(epoch);
    kept_ = epoch;
  }
}

WriteId Attachment::append(Record record) {
  record.volume = volume_;
  record.write = last_appended() + 1;
  record.hash =
      write_hash_after(unsaved_.empty() ? progress_.write_hash : unsaved_.all().back().hash, record);
  if (record.kind == RecordKind::kStep) step_ends_ = record.write + record.length;
  if (!awaits_answer()) quiet_since_ = now();
  sending_.request();
  return unsaved_.push_back(std::move(record)).write;
}

OwnWrites Attachment::own_writes() const {
  OwnWrites own{{progress_.saved, progress_.write_hash}};
  for (const Record& record : unsaved_.all()) own.emplace(record.write, record.hash);
  return own;
}

Task<> Attachment::wait_until_saved(WriteId write) {
  while (progress_.saved < write) {
    if (failure_) throw Error(*failure_);
    co_await changed_.wait();
  }
}

Task<> Attachment::run() {
  std::optional<Location> at = cluster_.last_location(group_.name);
  while (!failure_) {
    const Instant next_attempt = now() + kBetweenAttempts;
    witness_.look_at_wall_clock();
    try {
      // No channel is open here, so no acknowledgement can contradict the testimony.
      if (!at)
        at = co_await cluster_.locate(group_.name, kSplitterLocates, {{volume_, session_, progress_.saved}});
      if (at->group.id != group_.id)
        throw Error(ErrorCode::kNotFound, "the group {} was deleted", group_.name);
      // Its copies may have forgotten their seal, and a later leader takes what it has heard as the last
      // word.
      if (at->epoch < epoch_) {
        const DescribeVolumeRequest check{.group = group_.id, .volume = volume_name_, .needs_etcd = true};
        co_await cluster_.rpc().call(at->leader, check, kWriteTimeout);
      }
      epoch_ = at->epoch;
      if (std::ranges::count(unsaved_.all(), RecordKind::kVouch, &Record::kind) > 0) co_await keep_epoch();
      at = co_await stream_to(*at);
      continue;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable && error.code() != ErrorCode::kNotLeader) failure_ = error;
      spdlog::debug("{}: {}", group_.name, error.what());
    }
    at.reset();
    if (!failure_ && now() < next_attempt) co_await sleep_for(next_attempt - now());
  }
  tell_of_change();
}

// Sends records until the channel fails, which it throws, or another node leads, which it returns.
Task<Location> Attachment::stream_to(Location at) {
  ended_ = {};
  sent_ = progress_.saved;
  in_flight_ = 0;
  reported_.reset();
  lead_at_most_ = WritesFrame{}.lead_at_most;  // Another leader's answer says nothing of this one's clock.
  channel_.emplace(cluster_.paths(), at.leader, static_cast<Channel::Listener&>(*this));
  const Defer close([this] { channel_.reset(); });
  ask();
  Scope watching;
  watching.spawn(deliver(watch_for_successor(at), ended_));
  watching.spawn(deliver(keep_asking(at.leader), ended_));
  co_return co_await ended_.get();
}

// Throws once the leader has been silent for too long.
Task<Location> Attachment::keep_asking(Address leader) {
  Scope reporting;
  do {
    witness_.look_at_wall_clock();
    if (reported_ != witness_.version() && reporting.size() == 0) reporting.spawn(report_steps(leader));
    co_await sleep_for(cluster_.beat().until_next(kSplitterHeartbeat));
    if (!awaits_answer()) ask();
  } while (now() - std::max(quiet_since_, channel_->crawled_at()) < kWriteTimeout);
  channel_->distrust_path();
  throw Error(ErrorCode::kUnavailable, "{} did not answer in time", leader);
}

Task<> Attachment::report_steps(Address leader) {
  const uint64_t version = witness_.version();
  const ReportStepsRequest request{witness_.reports()};
  const Instant asked = now();
  try {
    if (!request.reports.empty()) co_await cluster_.rpc().call(leader, request, kWriteTimeout);
    if (survive_delay(request.reports, now() - asked)) reported_ = version;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next heartbeat tries again.
  }
}

void Attachment::ask() {
  must_ask_ = has_asked_ = true;
  quiet_since_ = now();
  sending_.request();
}

Task<Location> Attachment::watch_for_successor(Location at) {
  const auto is_stalled = [&] { return awaits_answer() && now() - quiet_since_ >= kWriteIsSuspicious; };
  while (true) {
    while (!is_stalled()) {
      co_await sleep_for(awaits_answer() ? quiet_since_ + kWriteIsSuspicious - now()
                                         : cluster_.beat().until_next(kWriteIsSuspicious));
    }
    const Promise<Location> successor;
    Scope search;
    search.spawn([&]() -> Task<> {
      co_await deliver(cluster_.await_successor(at), successor);
      changed_.notify();
    });
    while (is_stalled() && !successor.settled()) co_await changed_.wait();
    if (!successor.settled()) continue;
    if (is_stalled()) channel_->distrust_path();  // The far end may be resending its answer ever more slowly.
    co_return co_await successor.get();
  }
}

void Attachment::send_unsent() {
  if (!channel_ || !channel_->is_open()) return;
  const WritesFrame head{group_.id,     volume_, session_, began_, progress_.saved, runtime().wall_time(),
                         lead_at_most_, heard_};
  if (std::exchange(must_ask_, false)) channel_->send(head);
  while (sent_ < last_appended() && (in_flight_ < kWindow || sent_ < step_ends_)) {
    const auto records = first_frame_of(unsaved_.all().subspan(sent_ - progress_.saved));
    const size_t bytes = footprint_of(records);
    sent_ = records.back().write;
    in_flight_ += bytes;
    if (bytes < Channel::kWorthAnotherThread) {
      channel_->send(head, bytes < kWorthCompressing ? records : compressed(records));
    } else if (bytes > kLargestCompressed) {
      channel_->send_shared(head, records.front());  // Such a record has its frame to itself.
    } else {
      runtime().submit(Pool::kUrgent, [head, route = channel_->route_for(bytes),
                                       own = std::vector(records.begin(), records.end())] {
        route.link->send_at_once(lay_out_frame({route.channel, route.is_bulk, head}, compressed(own)));
      });
    }
  }
}

void Attachment::on_answer(const FrameBody& answer) {
  const auto& reply = std::get<WriteReply>(answer);
  lead_at_most_ = runtime().wall_time() - reply.time;
  heard_ = reply.clock;
  witness_.hear({}, reply.clock);
  if (reply.position == Position{})
    return ask();  // It only tells the time, and the leader waits for that bound.
  quiet_since_ = now();
  has_asked_ = false;
  if (reply.saved < progress_.saved ||
      (reply.saved == progress_.saved && reply.position < progress_.position))
    return;
  const uint64_t count = reply.saved - progress_.saved;
  if (count > unsaved_.size() || (count > 0 && unsaved_.all()[count - 1].hash != reply.write_hash))
    return on_failure(Error(ErrorCode::kFenced, "the log holds writes of this session that it never made"));
  while (!unsaved_.empty() && unsaved_.front().write <= reply.saved) {
    const Record saved = unsaved_.take_front();
    in_flight_ -= saved.write <= sent_ ? saved.footprint() : 0;
  }
  sent_ = std::max(sent_, reply.saved);
  progress_ = reply;
  follow_promises();
  if (sent_ < last_appended()) sending_.request();
  tell_of_change();
}

// Behind a long queue every answer is late. Each promise then frees the writes that were waiting for it.
void Attachment::follow_promises() {
  if (progress_.time <= progress_.promised_until) {
    promised_ = progress_.saved;
    late_.reset();
  } else if (!late_ || late_->time <= progress_.promised_until) {
    if (late_) promised_ = late_->saved;
    late_ = progress_;
  }
}

void Attachment::tell_of_change() {
  if (watcher_) watcher_();
  changed_.notify();
}

}  // namespace varve
