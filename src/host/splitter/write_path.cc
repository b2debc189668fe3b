#include "host/splitter/write_path.h"

#include <algorithm>

#include "base/util/defer.h"

namespace varve::splitter {
namespace {

// A flush waits for the batch that is being made.
constexpr size_t kMaxBatchBytes = 2 * kMiB;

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
  applier_.spawn(keep_applying());
}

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
  if (log_ != nullptr) change.write = log_->append(edit.record);
  if (alone_) {
    change.state = State::kAlone;
    ready_.notify();
  }
  queue_.push_back(std::move(change));
  ++submitted_;
}

Task<> WritePath::catch_up() {
  for (const uint64_t target = answerable_; ended_ < target;) co_await advanced_.wait();
}

Task<> WritePath::settle() {
  for (const uint64_t target = submitted_; ended_ < target;) co_await advanced_.wait();
}

void WritePath::log_to(Attachment& log) {
  if (failure_) throw Error(*failure_);
  log_ = &log;
  alone_ = false;
  ++period_;
  period_begins_after_ = ended_;
  for (Change& change : queue_.all()) {
    if (change.state == State::kUnsaved) {
      change.write = log.append(change.edit.record);
    } else {
      ++period_begins_after_;
    }
  }
  applied_ = {log.progress().position, log.progress().saved};
  aim_.reset();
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
  for (Change& change : queue_.all()) {
    if (change.state != State::kUnsaved) continue;
    answer_all({&change.ticket, 1}, &reason);
    change.edit.record.payload = {};
  }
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
  return change.state != State::kUnsaved || (log_ != nullptr && change.write <= log_->progress().saved);
}

Task<> WritePath::relay(Attachment& log) {
  while (true) {
    co_await log.changed().wait();
    ready_.notify();
  }
}

Task<> WritePath::keep_applying() {
  while (true) {
    const size_t ready = count_ready();
    if (!aim_ && log_ != nullptr)
      aim_ = {{log_->progress().position, log_->progress().saved}, ended_ + ready};
    size_t count = 0;
    for (size_t bytes = 0; count < ready && bytes < kMaxBatchBytes; ++count)
      bytes += queue_.all()[count].edit.record.footprint();
    if (count > 0) co_await apply_first(count);
    if (aim_ && ended_ >= aim_->after) {
      applied_ = aim_->mark;
      aim_.reset();
    }
    if (count == 0) co_await ready_.wait();
  }
}

Task<> WritePath::apply_first(size_t count) {
  bool any_alone = false;
  for (size_t i = 0; i < count; ++i) {
    if (queue_.all()[i].state != State::kAlone || passes_through_) continue;
    ledger_.mark_dirty(changed_by(queue_.all()[i].edit.record));
    any_alone = true;
  }
  if (log_ != nullptr) ledger_.tally(log_->progress().saved);
  std::optional<Error> error;
  try {
    if (any_alone && !ledger_.note().ahead)
      co_await sync_batches(false);  // Earlier writes are about to lose their replay.
    if (any_alone) co_await ledger_.get_ahead();
    fill_batch(count, could_roll_forward(count));
    co_await edit_primary(batch_);
    if (!passes_through_ && !could_roll_forward(count)) co_await sync_batches(false);
  } catch (const Error& thrown) {
    error = thrown;
    record_failure(count);
  }
  for (; count > 0; --count, ++ended_) batch_->tickets.push_back(queue_.take_front().ticket);
  answer_all(batch_->tickets, error ? &*error : nullptr);
  batch_->clear();
  advanced_.notify();
}

void WritePath::fill_batch(size_t count, bool answers_early) {
  batch_->prelude = ledger_.take_tally_write();
  for (Change& change : queue_.all().first(count)) {
    batch_->edits.push_back(change.edit);
    if (answers_early)
      batch_->tickets.push_back(change.awaits_end ? nbd::Ticket() : std::move(change.ticket));
  }
  if (answers_early) answerable_ = ended_ + count;
}

// If not, only the primary can make those changes outlast a power cut. Once history is thinned it no longer
// says which bytes of a dirty range were written, and a host may stay down for that long.
bool WritePath::could_roll_forward(size_t count) const {
  if (ledger_.may_be_ahead()) return false;
  return std::ranges::none_of(queue_.all().first(count), [&](const Change& change) {
    return ledger_.may_be_dirty(changed_by(change.edit.record));
  });
}

Task<> WritePath::replay(std::vector<Edit> edits) {
  auto batch = std::make_shared<EditBatch>();
  batch->edits = std::move(edits);
  return edit_primary(std::move(batch));
}

Task<> WritePath::edit_primary(std::shared_ptr<EditBatch> batch) {
  try {
    if (runtime().wall_time() > ledger_.note().saved_at + kNoteLasts) co_await ledger_.save();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // Checkpoints report it. The next start then goes by when the log last heard this splitter.
  }
  bool were_made = false;
  sentry_.before_edits(batch->edits);
  const Defer count([&] {
    sentry_.after_edits(were_made);
    ++batches_;
    if (primary_.size() != ledger_.dirty().size()) ledger_.resize(primary_.size());
  });
  if (sentry_.own_count().take_need_to_note(primary_.size())) co_await note_own_count();
  co_await primary_.apply(std::move(batch));
  were_made = true;
}

void WritePath::record_failure(size_t count) {
  upset_at_ = now();
  if (log_ != nullptr) log_->append(make_record(RecordKind::kLapse));
  for (size_t i = 0; i < count; ++i) {
    const Record& record = queue_.all()[i].edit.record;
    ledger_.mark_dirty(changed_by(record));
    if (record.kind == RecordKind::kResize && log_ != nullptr) log_->append(make_resize(primary_.size()));
  }
}

Task<> WritePath::sync(bool with_times) {
  co_await catch_up();
  co_await sync_batches(with_times);
}

Task<> WritePath::sync_batches(bool with_times) {
  const uint64_t wanted = batches_;
  const auto turn = co_await syncing_.acquire();
  if (failure_) throw Error(*failure_);
  if ((with_times ? timed_batches_ : synced_batches_) >= wanted) co_return;
  const uint64_t covered = batches_;
  try {
    co_await primary_.sync(with_times);
  } catch (const Error& error) {
    // The kernel may have dropped what it could not write, and would not say so twice.
    fail(Error(ErrorCode::kFailed, "{}. Once the disk works, restart the splitter", error.what()));
    throw;
  }
  synced_batches_ = covered;
  if (with_times) timed_batches_ = covered;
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
