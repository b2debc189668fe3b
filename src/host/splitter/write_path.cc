#include "host/splitter/write_path.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/runtime/poller.h"

namespace varve::splitter {
namespace {

// Each batch takes a thread and a sync. With fewer at once, a write waits for the sync of those before it.
constexpr size_t kMostBatches = 4;
constexpr size_t kMostInBatch = 128;
constexpr size_t kBatchBytes = kMiB;

// The log keeps a range for each unreported write, and a start after a power cut may send them all again.
constexpr uint64_t kReportAfterBytes = 8 * kMiB;
constexpr uint64_t kLeastCountedBytes = kReportAfterBytes / 256;

// A baseline is renewed before it takes much memory, and moves on before retention can thin its moment away.
constexpr size_t kMostChangedRanges = 20'000;
constexpr Duration kBaselineLasts = 1min;

bool must_wait_for(const Record& later, const Record& earlier) {
  return later.kind == RecordKind::kResize || earlier.kind == RecordKind::kResize ||
         !changed_by(later).within(changed_by(earlier)).empty();
}

// A task that waits for one change.
class Waiter : public nbd::Writer {
 public:
  explicit Waiter(Promise<> done) : done_(std::move(done)) {}

  void answer(uint64_t /*cookie*/, const Error* failure) override {
    home_.post([done = done_, error = failure != nullptr ? std::make_exception_ptr(*failure) : nullptr] {
      error ? done.fail(error) : done.set();
    });
  }
  void send_answers() override {}

 private:
  Runtime& home_ = runtime();
  Promise<> done_;
};

}  // namespace

WritePath::WritePath(Primary& primary, Ledger& ledger, Sentry& sentry)
    : primary_(primary), ledger_(ledger), sentry_(sentry) {
  ledger_.intents().on_allowed_early = [this] { ready_.notify(); };
  applier_.spawn(keep_applying());
  applier_.spawn(keep_ending());
  applier_.spawn(keep_passing_hung_tally());
}

WritePath::~WritePath() { unsaved_->abandon(Error(ErrorCode::kFailed, "its splitter has stopped")); }

Task<> WritePath::submit(Edit edit) {
  const Promise<> done;
  enqueue({.edit = std::move(edit), .ticket = {std::make_shared<Waiter>(done)}, .awaits_end = true});
  return done.get();
}

void WritePath::begin(Edit edit, nbd::Ticket ticket) {
  enqueue({.edit = std::move(edit), .ticket = std::move(ticket)});
}

Task<> WritePath::begin_and_wait(Edit edit) {
  const Promise<> done;
  begin(std::move(edit), {std::make_shared<Waiter>(done)});
  return done.get();
}

void WritePath::enqueue(Change change) {
  if (failure_) throw Error(*failure_);
  const Edit& edit = change.edit;
  for (Watch* watch : watches_) watch->add(edit.record);
  change.arrived = now();
  if (Poller* poller = Poller::of_this_thread()) poller->note_write(change.arrived);
  if (log_ != nullptr) {
    append(change, queue_.all(), !change.awaits_end && is_time_for_early());
    if (ledger_.intents().allows_early(change.intent)) ready_.notify();
  }
  if (alone_) {
    change.state = State::kAlone;
    ready_.notify();
  }
  queue_.push_back(std::move(change));
  ++submitted_;
}

void WritePath::append(Change& change, std::span<const Change> earlier, bool may_be_early) {
  change.write = log_->append(change.edit.record);
  const bool is_resize = change.edit.record.kind == RecordKind::kResize;  // A start compares sizes anyway.
  change.intent =
      ledger_.intents().add(change.write, is_resize ? Range{} : changed_by(change.edit.record), may_be_early);
  const Note& note = ledger_.note();
  // In a gap history differs anyway.
  if (!note.recheck || ledger_.dirty().any() || !note.added_data.empty()) return baseline_.reset();
  if (!baseline_ || baseline_->generation != ledger_.generation() ||
      baseline_->changed.count() > earlier.size() + kMostChangedRanges) {
    baseline_ = {log_->progress().position, now(), ledger_.generation()};
    for (const Change& other : earlier) baseline_->changed.add(changed_by(other.edit.record));
  } else if (now() - baseline_->began > kBaselineLasts) {
    baseline_->position = log_->progress().position;
    baseline_->began = now();
  }
  const Range range =
      changed_by(change.edit.record).within(Range::between(note.recheck->reached, UINT64_MAX));
  for (const Range& part : baseline_->changed.gaps_in(range))
    change.uncompared.push_back({baseline_->position, part});
  baseline_->changed.add(changed_by(change.edit.record));
}

Task<> WritePath::settle() {
  for (const uint64_t target = submitted_; ended_ < target; co_await advanced_.wait()) {
    if (failure_ && queue_.front().state == State::kUnsaved) throw Error(*failure_);
  }
}

void WritePath::log_to(Attachment& log) {
  if (failure_) throw Error(*failure_);
  log_ = &log;
  alone_ = false;
  ++period_;
  period_begins_after_ = ended_;
  baseline_.reset();
  session_ = ledger_.note().sessions.back();
  ledger_.intents().begin(session_);
  for (Change& change : queue_.all()) {
    if (change.state == State::kUnsaved) {
      const std::span<const Change> earlier(queue_.all().data(), &change);
      append(change, earlier, /*may_be_early=*/earlier.size() < flying_);
    } else {
      change.write = {};
      ++period_begins_after_;
    }
  }
  period_begins_at_ = {log.progress().position, log.progress().saved};
  if (ended_ >= period_begins_after_) applied_ = *std::exchange(period_begins_at_, {});
  forget_counts();
  // A start may have marked the ranges of earlier writes dirty, in place of sending them.
  held_until_ = ledger_.begin_save();
  newest_page_ = {};
  relay_.spawn(relay(log));
}

void WritePath::unlink() {
  if (log_ == nullptr) return;
  for (Change& change : queue_.all()) {
    if (change.state == State::kUnsaved && is_ready(change)) change.state = State::kSaved;
    if (change.state == State::kUnsaved) ledger_.mark_dirty(changed_by(change.edit.record));
  }
  log_ = nullptr;
  relay_.cancel();
  ready_.notify();
}

void WritePath::go_alone() {
  if (failure_) return;
  unlink();
  alone_ = true;
  for (Change& change : queue_.all()) {
    if (change.state == State::kUnsaved) change.state = State::kAlone;
  }
  ready_.notify();
}

void WritePath::pass_through() {
  passes_through_ = true;
  go_alone();
}

void WritePath::fail(const Error& reason) {
  if (failure_) return;
  unlink();
  failure_ = reason;
  abandon_early(reason);
  for (Change& change : queue_.all()) {
    if (change.state != State::kUnsaved) continue;
    answer_all({&change.ticket, 1}, &reason);
    change.edit.record.payload = {};
  }
  advanced_.notify();
}

std::optional<uint64_t> WritePath::logging_period() const {
  return log_ != nullptr && ended_ >= period_begins_after_ ? std::optional(period_) : std::nullopt;
}

Position WritePath::saved_position() const {
  if (log_ == nullptr) throw Error(ErrorCode::kUnavailable, "its splitter has lost touch with the cluster");
  return log_->progress().position;
}

std::optional<Instant> WritePath::waiting_since() const {
  const size_t ready = count_ready();
  return ready == queue_.size() ? std::nullopt : std::optional(queue_.all()[ready].arrived);
}

size_t WritePath::count_ready() const {
  const auto all = queue_.all();
  return std::ranges::partition_point(all, std::bind_front(&WritePath::is_ready, this)) - all.begin();
}

bool WritePath::is_ready(const Change& change) const {
  return change.state != State::kUnsaved || (log_ != nullptr && change.write <= log_->promised());
}

Task<> WritePath::relay(Attachment& log) {
  while (true) {
    co_await log.changed().wait();
    ready_.notify();
  }
}

Task<> WritePath::keep_applying() {
  while (true) {
    const bool is_early = flying_ < queue_.size() && !is_ready(queue_.all()[flying_]);
    const size_t count = size_of_next_batch(is_early);
    if (count == 0) {
      co_await ready_.wait();
      continue;
    }
    if (is_early) {
      begin_batch(count, nullptr);
      continue;
    }
    std::exception_ptr failure;
    try {
      if (ledger_.note().recheck) co_await sum_uncompared(count);
      co_await prepare_for(count);
    } catch (const Error&) {
      failure = std::current_exception();
    }
    begin_batch(count, failure);
  }
}

size_t WritePath::size_of_next_batch(bool is_early) const {
  if (flights_.size() >= kMostBatches) return 0;
  const auto flying = queue_.all().first(flying_);
  size_t count = 0;
  for (size_t bytes = 0; const Change& change : queue_.all().subspan(flying_)) {
    const auto blocks = [&](const Change& other) {
      return must_wait_for(change.edit.record, other.edit.record);
    };
    if (!(is_early ? may_go_early(change) : is_ready(change)) || count == kMostInBatch ||
        bytes >= kBatchBytes || std::ranges::any_of(flying, blocks))
      break;
    bytes += change.edit.record.footprint();
    ++count;
  }
  return count;
}

// A write must not fail for want of its sums.
Task<> WritePath::sum_uncompared(size_t count) {
  std::vector<Overwritten::Sum> wanted;
  for (const Change& change : queue_.all().subspan(flying_, count))
    std::ranges::copy(change.uncompared, std::back_inserter(wanted));
  if (wanted.empty()) co_return;
  try {
    co_await ledger_.overwritten().add(primary_, std::move(wanted));
  } catch (const Error& error) {
    spdlog::warn("a write replaces bytes that could not be compared with history: {}", error.what());
    ledger_.note_lost_sum();
  }
}

// Whatever the primary gets that a log lacks or may lose, the state directory must know beforehand.
Task<> WritePath::prepare_for(size_t count) {
  if (const uint64_t intent = queue_.all()[flying_ + count - 1].intent; ledger_.intents().is_due(intent))
    co_await ledger_.intents().wait_for(intent);
  co_await note_what_is_alone(queue_.all().subspan(flying_, count));
  // If that fails or hangs, the next start goes by when the log last heard this splitter.
  if (!is_note_fresh()) co_await ledger_.try_to_save();
}

Task<> WritePath::note_what_is_alone(std::span<const Change> changes) {
  bool any_alone = false;
  for (const Change& change : changes) {
    if (change.state != State::kAlone || passes_through_) continue;
    ledger_.mark_dirty(changed_by(change.edit.record));
    any_alone = true;
  }
  if (any_alone) co_await ledger_.get_ahead();
}

void WritePath::begin_batch(size_t count, std::exception_ptr failure) {
  const auto changes = queue_.all().subspan(flying_, count);
  Flight& flight = flights_.emplace_back();
  std::vector<nbd::Ticket> tickets;
  for (Change& change : changes) {
    flight.edits.push_back(change.edit);
    if (!change.awaits_end) tickets.push_back(std::move(change.ticket));
  }
  flight.first = ended_ + flying_;
  flying_ += count;
  sentry_.before_edits(flight.edits);
  flight.count = count_after(changes.back());
  const bool is_early = !is_ready(changes.back());
  flight.place =
      is_early ? line_->join_early(std::move(tickets)) : line_->join(std::move(tickets), prelude_of(flight));
  if (failure) {
    flight.outcome.fail(std::move(failure));
  } else if (is_early) {
    applier_.spawn(deliver(apply_early(flight), flight.outcome));
  } else {
    applier_.spawn(deliver(primary_.apply({flight.edits, line_, flight.place}), flight.outcome));
  }
  begun_.notify();
}

std::function<void()> WritePath::prelude_of(const Flight& flight) const {
  return flight.count ? ledger_.tally().write_of(flight.count) : nullptr;
}

Tally::SharedCount WritePath::count_after(const Change& last, bool with_pages) const {
  if (last.state == State::kAlone || last.write == WriteId{}) return nullptr;
  Tally::Count count{session_, last.write};
  if (with_pages && ledger_.has_saved(held_until_)) {
    const KnownPages& pages = sentry_.pages();
    count.sighting = {{applied_.position, last.write}, pages.untouched_samples(), pages.written()};
  }
  return std::make_shared<Tally::Count>(std::move(count));
}

Task<> WritePath::keep_ending() {
  while (true) {
    while (flights_.empty()) co_await begun_.wait();
    std::optional<Error> error;
    try {
      co_await flights_.front().outcome.get();
    } catch (const Error& thrown) {
      error = thrown;
    }
    ++changes_to_sync_;
    if (error) co_await deliver(sync(), Promise<>());  // It fails the path if it was a sync that failed.
    end_batch(error);
  }
}

// The thread that has made a batch durable writes the tally, and may never come back from that.
Task<> WritePath::keep_passing_hung_tally() {
  while (true) {
    while (flights_.empty()) co_await begun_.wait();
    co_await sleep_until(
        std::max(queue_.front().arrived + kPatienceWithState, now() + kPatienceWithState / 20));
    if (queue_.empty() || now() < queue_.front().arrived + kPatienceWithState) continue;
    const std::optional<uint64_t> stuck = line_->pass_if_stuck();
    for (const Flight& flight : flights_) {
      if (flight.place == stuck) flight.outcome.set();
    }
  }
}

void WritePath::end_batch(const std::optional<Error>& error) {
  const Flight flight = std::move(flights_.front());
  flights_.pop_front();
  const size_t count = flight.edits.size();
  sentry_.after_edits(flight.edits, !error);
  if (primary_.size() != ledger_.dirty().size()) ledger_.resize(primary_.size());
  if (error) {
    record_failure(flight.edits);
  } else if (flight.count) {
    ledger_.tally().record(flight.count);
  }
  if (period_begins_at_ && ended_ + count >= period_begins_after_)
    applied_ = *std::exchange(period_begins_at_, {});
  note_applied(queue_.all().first(count), !error);
  std::vector<nbd::Ticket> tickets = line_->leave(flight.place);
  for (size_t i = 0; i < count; ++i) tickets.push_back(queue_.take_front().ticket);
  unsaved_->remove(flight.place);  // If it has failed.
  flying_ -= count;
  ended_ += count;
  answer_all(tickets, error ? &*error : nullptr);
  advanced_.notify();
  ready_.notify();
  if (unreported_bytes_ >= kReportAfterBytes) on_much_acknowledged();
}

// The log has these writes and the primary lacks them. So until the note says that they are dirty, neither
// the log nor the tally may hear that later ones were acknowledged: a start would not look at them.
void WritePath::record_failure(std::span<const Edit> edits) {
  upset_at_ = now();
  forget_counts();
  held_until_ = UINT64_MAX;
  if (failure_) return;  // The next start follows the primary there, with no gap.
  if (log_ != nullptr) log_->append(make_record(RecordKind::kLapse));
  for (const Edit& edit : edits) {
    ledger_.mark_dirty(changed_by(edit.record));
    if (edit.record.kind == RecordKind::kResize && log_ != nullptr)
      log_->append(make_resize(primary_.size()));
  }
  held_until_ = ledger_.begin_save();
}

void WritePath::forget_counts() {
  line_->cancel_preludes();
  for (Flight& later : flights_) later.count = nullptr;
}

void WritePath::note_applied(std::span<const Change> changes, bool were_made) {
  const Change& last = changes.back();
  if (last.state == State::kAlone || last.write == WriteId{}) return;
  applied_.write = last.write;
  rhythm_.note_saved(last.arrived);
  ledger_.intents().note_acknowledged(last.write);
  const Record& record = last.edit.record;
  newest_page_ = were_made && record.kind != RecordKind::kResize ? page_of(record, 0) : Page{};
  for (const Change& change : changes)
    unreported_bytes_ += std::max(change.edit.record.length, kLeastCountedBytes);
}

Acknowledged WritePath::take_report() {
  unreported_bytes_ = 0;
  if (!ledger_.has_saved(held_until_)) return {};
  return {applied_.write, newest_page_.range, newest_page_.checksum};
}

Task<> WritePath::sync() {
  if (failure_) throw Error(*failure_);
  const uint64_t covered = changes_to_sync_;
  if (covered == synced_) co_return;
  try {
    co_await primary_.sync();
  } catch (const Error& error) {
    // The kernel may have dropped what it could not write, and would not say so twice.
    fail(Error(ErrorCode::kFailed, "{}. Once the disk works, restart the splitter", error.what()));
    throw;
  }
  synced_ = std::max(synced_, covered);
}

WritePath::Watch::Watch(WritePath& path, Range span) : path_(path), span_(span) {
  for (const Change& change : path.queue_.all()) add(change.edit.record);
  path.watches_.push_back(this);
}

void WritePath::Watch::add(const Record& record) {
  if (!overflowed()) touched_.add(changed_by(record).within(span_));
}

std::vector<Range> WritePath::Watch::untouched_parts(Range range) const {
  invariant(!overflowed(), "a watch that is asked has not overflowed");
  return touched_.gaps_in(range);
}

}  // namespace varve::splitter
