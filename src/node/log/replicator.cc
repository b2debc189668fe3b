#include "node/log/replicator.h"

#include "protocol/timeouts.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr Duration kRetryPause = 10ms;
constexpr int kFailuresToBeLate = 3;

static_assert(Replicator::kWindow + kMaxWriteSize + kFrameBytes <= kMaxBytesAhead);

constexpr double kSluggishShare = 0.5;

// When no records follow, this is how soon a copy hears that it may forget its tail.
constexpr Duration kIdleNotice = 250ms;

uint64_t unreserved_size(const Record& record) {
  return record.footprint() <= Copies::kLargeRecord ? record.footprint() : 0;
}

}  // namespace

Replicator::Replicator(LogContext& context, StreamId stream, Position opened,
                       const std::map<NodeName, uint64_t>& lives, const RateMeter& rate, Commit commit,
                       IsConfirmed is_confirmed)
    : context_(context),
      stream_(stream),
      rate_(rate),
      commit_(std::move(commit)),
      is_confirmed_(std::move(is_confirmed)),
      committed_(opened) {
  // The other copies have further to go, so they are fed first.
  for (const auto& [node, life] : lives)
    copies_.emplace(node == context.self ? copies_.end() : copies_.begin(), *this, node, life, opened);
  if (Copy& own = copies_.back(); own.node == context.self)
    context.copies.follow(stream, [this, &own](LogMark mark) { note_synced(own, mark); });
  sending_.request();
  tasks_.spawn(repeat("looking after copies", kIdleNotice, [this]() -> Task<> {
    for (Copy& copy : copies_) look_after(copy);
    co_return;
  }));
}

Replicator::~Replicator() {
  context_.copies.follow(stream_, {});
  for (const Record& record : uncommitted_.all()) context_.unreserved_bytes -= unreserved_size(record);
  for (Copy& copy : copies_) {
    if (copy.channel && context_.peers.is_silent(copy.node)) copy.channel->distrust_path();
  }
}

// Its end may be resending an answer ever more slowly, which this end cannot see.
void Replicator::distrust_if_down(Copy& copy) {
  if (copy.channel && context_.peers.is_down(copy.node)) copy.channel->distrust_path();
}

Replicator::Copy::Copy(Replicator& of, NodeName on, uint64_t in_life, Position opened)
    : owner(of),
      node(std::move(on)),
      life(in_life),
      sent(opened),
      synced(opened),
      told_committed(opened),
      allowance(kTimeTolerance),
      next_allowance(kTimeTolerance) {
  sluggish.set(0);
}

void Replicator::Copy::on_answer(const FrameBody& answer) {
  const auto& [through, fullness, group_limit, hash, wall_time, last_held] = std::get<SyncedFrame>(answer);
  const Position received = std::max(through, last_held);
  if (received > owner.end()) return owner.context_.copies.go_back(owner.stream_);
  if (received > synced) owner.hear_clock(*this, received, wall_time);
  held = std::max(held, last_held);
  owner.context_.peers.note_pressure(node, {fullness, group_limit});
  owner.note_synced(*this, {through, hash});
  if (held != Position{} && !owner.context_.copies.has_gone_back(owner.stream_)) owner.advance();
}

// The next record may come a round trip later than this one was answered. So a copy that is far away or busy,
// or whose clock is wrong, holds none while it stays so. Its clock is known only to that round trip, so both
// count against the longest allowance.
void Replicator::hear_clock(Copy& copy, Position received, Timestamp wall_time) {
  const Timestamp label = between(copy.synced, received).back().time;
  context_.clock.hear_copy(copy.node, label, wall_time);
  const Duration round_trip = std::max<Duration>(context_.clock.time() - label, 0s);
  copy.next_allowance =
      wall_time - label + std::min(round_trip, kLongestAllowance - round_trip) + kTimeTolerance;
}

void Replicator::append(Record record) {
  if (uncommitted_.empty()) progressed_ = now();
  context_.unreserved_bytes += unreserved_size(record);
  uncommitted_bytes_ += uncommitted_.push_back(std::move(record)).footprint();
  sending_.request();
}

// Those after `after`, up to `through`.
std::span<const Record> Replicator::between(Position after, Position through) const {
  return uncommitted_.all().subspan(after - committed_, through - after);
}

void Replicator::feed(Copy& copy) {
  if (copy.gone || sealed_at_ || copy.retry) return;
  try {
    if (copy.node != context_.self) {
      if (!copy.channel) copy.channel.emplace(context_.paths, context_.directory.callee(copy.node), copy);
      if (!copy.channel->is_open()) return;
    }
    // What it holds may be confirmed only with a reading that lies beyond the window.
    const auto has_room = [&] { return copy.in_flight < kWindow || copy.held >= copy.sent; };
    while (std::exchange(copy.needs_news, false) || (copy.sent < end() && has_room())) {
      const auto records = first_frame_of(between(copy.sent, end()));
      const AppendFrame head{stream_.group, stream_.epoch,  committed_,
                             rate_.rate(),  copy.allowance, copy.confirmed};
      copy.channel ? copy.channel->send(head, records) : context_.copies.append(head, records);
      copy.told_committed = committed_;
      copy.sent = copy.sent + records.size();
      copy.in_flight += footprint_of(records);
    }
  } catch (const Error& error) {
    note_failure(copy, error);
  }
}

void Replicator::look_after(Copy& copy) {
  distrust_if_down(copy);
  if (copy.synced == end() || copy.retry) {
    copy.waiting_since.reset();
  } else if (!copy.waiting_since) {
    copy.waiting_since = now();
  } else if (copy.channel &&
             now() - std::max(*copy.waiting_since, copy.channel->crawled_at()) >= kAppendTimeout) {
    copy.channel->distrust_path();
    note_failure(copy, Error(ErrorCode::kUnavailable, "{} did not answer in time", copy.node));
  }
  // A frame tells for certain whether a copy that seems to have restarted is still in the epoch.
  const NodeHealth* health = context_.peers.health(copy.node);
  const bool restarted = health != nullptr && health->life != copy.life;
  if (!uncommitted_.empty() || (copy.told_committed == committed_ && !restarted)) return;
  copy.needs_news = true;
  sending_.request();
}

void Replicator::note_failure(Copy& copy, const Error& error) {
  if (error.code() == ErrorCode::kExists) context_.copies.go_back(stream_);
  if (error.code() == ErrorCode::kFenced && !sealed_at_) sealed_at_ = now();
  copy.gone = copy.gone || error.code() == ErrorCode::kNotFound || error.code() == ErrorCode::kFailed;
  copy.failures = std::min(copy.failures + 1, 10);
  copy.sent = copy.synced;
  copy.in_flight = 0;
  copy.needs_news = true;  // Its answer shows whether either end has gone back.
  copy.waiting_since.reset();
  copy.retry = runtime().at(now() + (kRetryPause * copy.failures), [this, &copy] {
    copy.retry.reset();
    sending_.request();
  });
  copy.channel.reset();
}

// A copy has only what this process sent it. So a record that this one lacks shows that it has gone back.
void Replicator::note_synced(Copy& copy, LogMark mark) {
  const Position through = mark.position;
  if (through > end() || (through > committed_ && between(committed_, through).back().mark() != mark))
    context_.copies.go_back(stream_);
  if (context_.copies.has_gone_back(stream_)) return;
  if (through > copy.synced || through == end()) copy.failures = 0;
  if (through <= copy.synced) return;
  copy.in_flight -= footprint_of(between(copy.synced, std::min(through, copy.sent)));
  copy.synced = through;
  copy.sent = std::max(copy.sent, through);
  copy.waiting_since.reset();
  if (copy.sent < end()) sending_.request();
  const Duration behind = copy.behind_since ? now() - *copy.behind_since : Duration{};
  copy.behind_since.reset();
  if (copy.channel) context_.peers.note_wait_for(copy.node, behind);
  if (behind > context_.peers.stretched(kCopyIsSluggish))
    copy.sluggish.add(std::min(behind, kCopyIsLate).count());
  advance();
}

void Replicator::advance() {
  const auto [slowest, fastest] = std::ranges::minmax_element(copies_, {}, &Copy::synced);
  for (Copy& copy : copies_) {
    if (copy.synced < fastest->synced && !copy.behind_since) copy.behind_since = now();
    if (!copy.channel || !is_confirmed_(std::max(copy.synced, copy.held))) continue;
    copy.allowance = copy.next_allowance;
    if (copy.held == Position{}) continue;
    copy.confirmed = std::max(copy.confirmed, std::exchange(copy.held, {}));
    copy.needs_news = true;
    sending_.request();
  }
  const Position agreed = slowest->synced;
  if (agreed == committed_ || !is_confirmed_(agreed)) return;
  for (; committed_ < agreed; ++committed_) {
    uncommitted_bytes_ -= uncommitted_.front().footprint();
    context_.unreserved_bytes -= unreserved_size(uncommitted_.front());
    committing_.push_back(uncommitted_.take_front());
  }
  progressed_ = now();
  commit_(committing_);
  committing_.clear();
}

Replicator::Trouble Replicator::trouble() const {
  Trouble trouble{.sealed_at = sealed_at_};
  if (context_.copies.has_gone_back(stream_)) trouble.gone.insert(context_.self);
  for (const Copy& copy : copies_) {
    const NodeHealth* health = context_.peers.health(copy.node);
    if (copy.gone || context_.peers.is_down(copy.node) || (health != nullptr && health->disk_failed)) {
      trouble.gone.insert(copy.node);
    }
    const bool failing = copy.failures >= kFailuresToBeLate && !uncommitted_.empty();
    const bool sluggish = copy.sluggish.rate() > kSluggishShare * std::nano::den;
    const bool lossy = health != nullptr && health->loses_packets && !context_.peers.self_loses_packets();
    const bool is_full =
        context_.lacks_disk_space(copy.node) || context_.pressure(copy.node).fullness > Copies::kAppendLimit;
    const bool stuck =
        failing || lossy || is_full ||
        (copy.behind_since && now() - *copy.behind_since > context_.peers.stretched(kCopyIsLate));
    if (stuck || sluggish) trouble.late.insert(copy.node);
    if (stuck) trouble.stuck.insert(copy.node);
  }
  return trouble;
}

}  // namespace varve
