#include "node/log/leader.h"

#include <spdlog/spdlog.h>

#include "node/log/epoch_ends.h"
#include "node/log/log_notes.h"
#include "node/log/noted_vouches.h"
#include "node/log/read_span.h"
#include "node/log/standstill.h"
#include "node/log/unheard_copies.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

// Bounds what a failover has to copy while writes wait. More would only queue, as a copy is sent no more
// ahead.
constexpr uint64_t kMaxUncommittedWrites = Replicator::kWindow;

// A log that has committed nothing for this long may be about to fail over, so it takes little more.
constexpr Duration kHalted = 60ms;
constexpr uint64_t kMaxWritesWhenHalted = 128 * kKiB;

// Ticks and news have room beyond that, or a loud group would never leave them any.
constexpr uint64_t kMaxUncommittedBytes = 16 * kMiB;

// Bounds what a recovery from disks has to read.
constexpr uint64_t kSnapshotEveryBytes = 256 * kMiB;

constexpr Duration kTickPatience = 10s;
constexpr Duration kConfirmPatience = 1s;

// Shares of a journal: from this fullness, a log should hold no segment that is further back than that.
constexpr double kFilling = 0.25;
constexpr double kOldSegment = 0.125;

// Nothing is known of the journals that hold only earlier epochs, so those count as old after this long.
constexpr Duration kOldEpoch = 10s;

// A log is left behind once others have been released for this long, beginning that long after it was.
constexpr Duration kLeftBehindAfter = 15s;
constexpr Duration kPassedAfter = 5s;
constexpr Duration kOthersStillShip = 90s;  // An idle group commits every minute.

// A snapshot that changes the state, and follows it in the log.
Record make_news(GroupState state) {
  state.last_news = state.position + 1;
  return make_record(RecordKind::kSnapshot, encode(state));
}

}  // namespace

Leader::Leader(LogContext& context, GroupInfo group, const NewEpoch& first)
    : context_(context), group_(std::move(group)), term_(first.placement.open.epoch) {
  resume(first);
  tasks_.spawn(follow_clock());
}

// An idle log notes a reading too, so that its next leader and the store have it.
Task<> Leader::follow_clock() {
  while (true) {
    co_await context_.clock.compared().wait();
    // Commits wait for the reading, so it cannot wait for the room that they make.
    const bool is_awaited = replicator_ && head_.position > committed_.position;
    if (is_awaited ? context_.clock.is_checked() : has_room_within(kMaxUncommittedBytes)) read_clock();
    if (replicator_) replicator_->advance();
    note_progress();
  }
}

// A label counts once the copies' clocks have borne it out, or with the reading that refuses its time.
bool Leader::is_confirmed(Position through) const {
  return context_.clock.is_checked() && !context_.clock.has_news_for(head_) && through >= last_verdict_;
}

void Leader::resume(const NewEpoch& next) {
  placement_ = next.placement;
  head_ = committed_ = next.state;
  released_ = next.released;
  stopped_tail_.clear();
  loss_.reset();
  last_verdict_ = {};
  laps_at_release_.clear();
  reader_.forget_read_ahead();
  store_notes_.doubt_closed_epochs();
  since_snapshot_ = 0;
  epoch_began_ = now();
  context_.notes->hear_of_news();
  const StreamId stream{group_.id, placement_.open.epoch};
  const auto commit = [this, stream](std::span<const Record> records) {
    const Position last_news = committed_.last_news;
    for (const Record& record : records) committed_.apply(record);
    if (committed_.last_news != last_news) context_.notes->hear_of_news();
    note_progress();
    for (const Record& record : records) context_.recent.add(stream, record);
  };
  is_out_of_room_ = pressure().fullness > Copies::kAppendLimit;
  replicator_.reset();
  replicator_ = std::make_unique<Replicator>(context_, stream, head_.position, next.lives, written_, commit,
                                             std::bind_front(&Leader::is_confirmed, this));
  note_progress();
}

void Leader::note_progress() {
  progress_.notify();
  if (watcher_) watcher_();
}

LogTail Leader::stop() {
  if (replicator_) stopped_tail_.assign(replicator_->uncommitted().begin(), replicator_->uncommitted().end());
  replicator_.reset();
  return LogTail{committed_, stopped_tail_};
}

void Leader::depose() {
  deposed_ = true;
  replicator_.reset();
  write_limit_ = {};
  reader_.forget_read_ahead();
  context_.recent.trim(group_.id, committed_.position);
  tasks_.cancel();
  note_progress();
  watcher_ = {};
}

void Leader::require_leading() const {
  if (deposed_) throw Error(ErrorCode::kNotLeader, "{} no longer leads {}", context_.self, group_.name);
}

std::optional<Replicator::Trouble> Leader::trouble() const {
  return replicator_ ? std::optional(replicator_->trouble()) : std::nullopt;
}

bool Leader::has_room() const {
  return has_room_within(kMaxWritesWhenHalted) ||
         (has_room_within(kMaxUncommittedWrites) && now() - replicator_->progressed() < kHalted);
}

bool Leader::has_room_within(uint64_t bytes) const {
  // What full journals refuse would be copied, as a tail, into the room that opens epochs.
  return replicator_ &&
         replicator_->uncommitted_bytes() <= std::min(bytes, context_.journal.capacity() / 32) &&
         !is_out_of_room_ && context_.clock.is_checked();
}

bool Leader::can_commit() const {
  const auto current = trouble();
  return current && !current->sealed_at && current->gone.empty();
}

void Leader::look_at_journals() {
  const bool was_out = std::exchange(is_out_of_room_, pressure().fullness > Copies::kAppendLimit);
  if (was_out && !is_out_of_room_) note_progress();
}

Task<> Leader::wait_for_room(Instant deadline) {
  while (!has_room_within(kMaxUncommittedBytes)) {
    require_leading();
    if (now() >= deadline) throw Error(ErrorCode::kUnavailable, "the log of {} is stalled", group_.name);
    co_await progress_.wait_for(deadline - now());
  }
}

Timestamp Leader::next_time(Timestamp clock) const {
  // Whole microseconds take fewer bits in a timeline.
  const Timestamp time = std::chrono::floor<std::chrono::microseconds>(clock);
  return std::max(time, head_.time + 1ns);
}

void Leader::sequence(Record record, Timestamp clock) {
  record.position = head_.position + 1;
  record.time = next_time(clock);
  record.uncommitted = static_cast<uint32_t>(head_.position - committed_.position);
  if (record.kind == RecordKind::kWrite)
    record.texture = textures_[record.volume].measure(record, head_.volumes.at(record.volume).size);
  if (record.kind == RecordKind::kRetire) {
    textures_.erase(record.volume);
    routine_runs_.erase(record.volume);
  }
  if (record.write != WriteId{}) {
    uint32_t& run = routine_runs_[record.volume];
    record.routine_hash = run == 0 ? 0 : head_.volumes.at(record.volume).write_hash;
    record.routine_before = std::exchange(run, record.is_routine() ? run + 1 : 0);
  }
  record.hash = record.hash_after(head_.hash);
  head_.apply(record);
  since_snapshot_ += record.footprint();
  written_.add(record.footprint());
  just_written_.add(record.footprint());
  replicator_->append(std::move(record));
}

// A reading comes before the first record that it speaks for, so no log ends between them.
Timestamp Leader::read_clock() {
  invariant(replicator_ != nullptr, "an epoch is open");
  const Timestamp clock = context_.clock.time();
  const bool has_reading = context_.clock.has_news_for(head_);
  const bool is_borne_out = head_.borne_out_until && !context_.clock.overdue_since();
  const std::optional<Timestamp> standstill = context_.clock.standstill_since(head_.time);
  if (!has_reading && context_.clock.unconfirmed_after(head_) == head_.unconfirmed_after && !is_borne_out &&
      !standstill)
    return clock;
  if (standstill) store_notes_.doubt_every_epoch();
  GroupState state = head_;
  const bool casts_doubt = standstill && doubt_standstill(state, *standstill);
  if (is_borne_out) state.borne_out_until.reset();
  if (has_reading) add_reading(state, context_.clock.read_for(state, next_time(clock)));
  state.unconfirmed_after = context_.clock.unconfirmed_after(state);
  const bool is_verdict = unplaced_times(state) != unplaced_times(head_);
  const bool is_news = is_verdict || casts_doubt || (head_.unconfirmed_after && !state.unconfirmed_after);
  sequence(is_news ? make_news(std::move(state)) : make_record(RecordKind::kSnapshot, encode(state)), clock);
  if (is_verdict) last_verdict_ = head_.position;
  return clock;
}

Position Leader::append(Record record, bool is_in_step) {
  const Timestamp time = is_in_step ? head_.time : read_clock();
  // Only writes need it, so idle logs add nothing to the overload that may be its cause.
  const bool writes = !is_in_step && (record.changes_content() || record.kind == RecordKind::kStep);
  if (const auto overdue = writes && !head_.borne_out_until ? context_.clock.overdue_since() : std::nullopt;
      overdue && !context_.are_most_nodes(placement().open.holders.size())) {
    GroupState state = head_;
    state.borne_out_until = overdue;
    sequence(make_record(RecordKind::kSnapshot, encode(state)), time);
  }
  sequence(std::move(record), time);
  if (since_snapshot_ > kSnapshotEveryBytes) {
    since_snapshot_ = 0;
    sequence(make_record(RecordKind::kSnapshot, encode(head_)), time);
  }
  return head_.position;
}

Task<> Leader::wait_until_committed(Position position) {
  while (committed_.position < position) {
    require_leading();
    co_await progress_.wait();
  }
}

Task<Timestamp> Leader::tick() {
  const Instant deadline = now() + kTickPatience;
  while (true) {
    co_await wait_for_room(deadline);
    const Position position = append(make_record(RecordKind::kTick));
    const Timestamp time = head_.time;
    co_await with_timeout(deadline - now(), "committing to the group's log", wait_until_committed(position));
    // If this node has just woken, the copy's answer has put its clock right, and the next label is true.
    const std::vector<Outage> unplaced = unplaced_times(committed_);
    const Outage* error = find_outage(unplaced, time);
    if (error == nullptr || !error->to || *error->to > committed_.time) co_return time;
  }
}

Task<> Leader::skip_to(Timestamp time) {
  co_await wait_for_room(now() + kTickPatience);
  read_clock();
  if (head_.time < time) sequence(make_record(RecordKind::kTick), time + 1us);
}

// A successor seals a copy first. While this node is changing the epoch itself, that may be one of the next.
Task<bool> Leader::is_open_on_every_copy() {
  if (!can_commit()) co_return false;
  const LogSpan open = placement_.open;
  try {
    for (const Holder& holder : open.holders) {
      const IsOpenRequest request{{group_.id, open.epoch}};
      if (!co_await context_.ask(holder.node, request, kCopyIsSluggish, Lane::kControl)) co_return false;
    }
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

Task<> Leader::confirm_leading() {
  if (co_await is_open_on_every_copy()) co_return;
  const auto stored = co_await with_timeout(kConfirmPatience, "asking etcd",
                                            load<Placement>(context_.kv, placement_key(group_.id)));
  if (stored.value.open.epoch != placement_.open.epoch)
    throw Error(ErrorCode::kNotLeader, "the log of {} has moved on", group_.name);
}

Task<> Leader::amend(std::function<bool(GroupState&)> edit) {
  co_await wait_for_room(now() + kTickPatience);
  const Timestamp time = read_clock();
  GroupState state = head_;
  if (!edit(state)) co_return;
  sequence(make_news(std::move(state)), time);
  co_await with_timeout(kTickPatience, "committing to the group's log", wait_until_committed(head_.position));
}

std::vector<LogSpan> Leader::committed_spans() const {
  std::vector<LogSpan> spans = placement_.closed;
  spans.push_back(placement_.open);
  spans.back().last = committed_.position;
  return spans;
}

void Leader::require_unreleased(Position position) const {
  require_leading();
  if (position <= released_.position) {
    throw Error(ErrorCode::kNotRetained, "record {} has left the journals", position);
  }
}

// The answer to a release may have been lost.
Task<> Leader::reload_released() {
  const auto recorded = co_await load<GroupState>(context_.kv, released_key(group_.id));
  if (recorded.value.position > released_.position) released_ = recorded.value;
}

bool Leader::lacks_unreleased_span(const Placement& stored) const {
  const LogSpan* needed = span_reaching(placement_.closed, released_.position + 1);
  return needed != nullptr && (stored.closed.empty() || stored.closed.front().first > needed->first);
}

Task<std::vector<Record>> Leader::read(Position from, size_t max_bytes) {
  require_unreleased(from);
  const std::vector<LogSpan> spans = committed_spans();
  const LogSpan* span = span_reaching(spans, from);
  if (span == nullptr) co_return std::vector<Record>{};
  from = std::max(from, span->first);
  std::vector<Record> records = co_await reader_.read(*span, from, max_bytes);
  if (!records.empty()) co_return records;

  co_await reload_released();  // A release explains a missing record too.
  require_unreleased(from);
  const std::vector<LogSpan> spans_now = committed_spans();
  if (span_reaching(spans_now, from)->nodes() == span->nodes()) co_await note_loss(from);
  throw Error(ErrorCode::kUnavailable, "no copy of record {} of {} can be read", from, group_.name);
}

Task<> Leader::note_loss(Position first) {
  LostTail loss{first, released_.time};
  const std::vector<LogSpan> spans = committed_spans();
  Position before;
  for (const LogSpan& span : spans) {
    if (span.first < first) before = std::min(span.last, first - 1);
  }
  if (before > released_.position) {
    const auto records = co_await read_span(context_, group_.id, *span_reaching(spans, before), before, 1);
    // A reader that began in the middle may have missed an earlier hole. The shipper will meet that one
    // first.
    if (records.empty()) co_return;
    loss.after = records.front().time;
    loss.hash = records.front().hash;
  }
  if (!loss_ || first < loss_->first) loss_ = loss;
}

Task<> Leader::update_placement(std::function<bool(Placement&)> edit, KvTransaction also) {
  const auto turn = co_await placement_turn_.acquire();
  const std::string key = placement_key(group_.id);
  const Instant deadline = now() + kTickPatience;
  while (true) {
    auto stored = co_await load<Placement>(context_.kv, key);
    if (lacks_unreleased_span(stored.value)) co_await reload_released();
    require_leading();
    const Epoch epoch = placement_.open.epoch;
    if (!stored.value.deleted && stored.value.open.epoch == epoch) {
      KvTransaction transaction = also;
      transaction.expect.emplace_back(key, stored.revision);
      if (edit(stored.value)) transaction.changes.push_back({key, encode(stored.value)});
      if (!co_await context_.kv.commit(std::move(transaction))) {
        throw Error(ErrorCode::kUnavailable, "the placement of {} changed meanwhile", group_.name);
      }
      if (epoch == placement_.open.epoch) placement_ = stored.value;
      co_return;
    }
    // The epoch is changing, and this node will either resume or be deposed.
    if (now() >= deadline) throw Error(ErrorCode::kUnavailable, "the log of {} is moving", group_.name);
    co_await progress_.wait_for(100ms);
  }
}

Task<> Leader::release(GroupState shipped) {
  require_leading();
  if (shipped.position <= released_.position) co_return;
  if (shipped.position > committed_.position)
    throw Error(ErrorCode::kUnavailable, "the store has more of {} than this node", group_.name);
  std::set<NodeName> holders;
  for (const LogSpan& span : committed_spans()) {
    for (const Holder& holder : span.holders) holders.insert(holder.node);
  }
  // The expectation keeps an earlier release that lands late from moving the mark back.
  const std::string key = released_key(group_.id);
  const auto recorded = co_await load<GroupState>(context_.kv, key);
  if (recorded.value.position > shipped.position) shipped = recorded.value;
  co_await update_placement(
      [&](Placement& placement) {
        const auto is_unwanted = [&](const LogSpan& span) { return span.last <= shipped.position; };
        const auto is_known = [&](const auto& entry) {
          return entry.second.attachments <= shipped.attachments;
        };
        const auto is_needless = [&](const UnheardCopy&) { return !may_lack_writes(committed_); };
        return std::erase_if(placement.closed, is_unwanted) + std::erase_if(placement.announced, is_known) +
                   std::erase_if(placement.unheard, is_needless) >
               0;
      },
      {.expect = {{key, recorded.revision}}, .changes = {{key, encode(shipped)}}});
  const Position recorded_until = shipped.position;  // A later release may be of a log that has lost records.
  if (shipped.position > released_.position) released_ = std::move(shipped);
  context_.recent.trim(group_.id, released_.position);
  released_at_ = now();
  passed_at_.reset();
  if (deposed_) co_return;
  for (const NodeName& node : holders) tasks_.spawn(send_trim(node, recorded_until));
  for (const NodeName& node : placement_.open.nodes()) laps_at_release_[node] = context_.journal_laps(node);
}

bool Leader::is_left_behind() {
  Instant latest = Instant::min();
  for (const Holder& holder : placement_.open.holders) {
    if (const auto age = context_.last_release_age(holder.node)) latest = std::max(latest, now() - *age);
  }
  if (latest < std::max(released_at_ + kPassedAfter, now() - kOthersStillShip)) {
    passed_at_.reset();
    return false;
  }
  if (!passed_at_) passed_at_ = latest;
  return latest - *passed_at_ >= kLeftBehindAfter &&
         committed_.bytes - std::min(committed_.bytes, released_.bytes) > context_.journal.capacity() / 4;
}

bool Leader::has_unreleased_spans() const {
  return !placement_.closed.empty() && placement_.closed.back().last > released_.position;
}

bool Leader::holds_old_segments() const {
  if (has_unreleased_spans() && epoch_age() > kOldEpoch) return true;
  return std::ranges::any_of(placement_.open.holders, [&](const Holder& holder) {
    const auto before = laps_at_release_.find(holder.node);
    return context_.pressure(holder.node).fullness >= kFilling &&
           (before == laps_at_release_.end() ||
            context_.journal_laps(holder.node) - before->second >= kOldSegment);
  });
}

Task<> Leader::note_served(Timestamp time) {
  if (time > served_until_) co_await look_for_standstill(time);
  co_await note_in_etcd(time);
}

Task<> Leader::look_for_standstill(Timestamp label) {
  co_await context_.clock.ask_witnesses(label);
  if (!context_.clock.standstill_since(committed_.time) || !can_commit() || is_out_of_room_) co_return;
  try {
    co_await with_timeout(kConfirmPatience, "committing to the group's log", tick());
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a stalled log must still be shipped and read.
  }
}

Task<> Leader::note_in_etcd(Timestamp time) {
  if (time <= served_until_) co_return;
  const Timestamp covered = std::min(time, committed_.time);
  co_await context_.notes->cover(*this, covered);
  served_until_ = std::max(served_until_, covered);
}

void Leader::add_late_vouches(GroupState& state) const { add_vouches(state, placement_, state.position); }

Task<> Leader::send_trim(NodeName node, Position released) {
  try {
    co_await context_.ask(node, make_trim(group_.id, placement_, released, node), 5s, Lane::kControl);
  } catch (const Error&) {  // Its own tidying will read the release from etcd.
  }
}

Pressure Leader::pressure() const {
  Pressure worst;
  for (const Holder& holder : placement_.open.holders) worst.worsen(context_.pressure(holder.node));
  return worst;
}

LogStatus Leader::status() const {
  const auto current = trouble();
  const bool may_lack_copies = whole_in_ != placement_.open.epoch && has_unreleased_spans();
  return {.group = group_,
          .leader = context_.self,
          .copies = placement_.open.nodes(),
          .epoch = Epoch{epoch_count(placement_.open.epoch)},
          .degraded = may_lack_copies || placement_.open.holders.size() < group_.policy.copies || !current ||
                      !current->gone.empty(),
          .state = committed_,
          .released = released_.position,
          .backlog_bytes = committed_.bytes - std::min(committed_.bytes, released_.bytes),
          .write_limit = write_limit_ ? write_limit_() : std::nullopt};
}

}  // namespace varve
