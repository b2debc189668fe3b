// The way of every change to one volume: the journals, then the primary, durably, and then the caller.
// Changes reach the log, and are answered, in the order in which they were submitted.
//
// The loop appends each change to the log. Those that are saved go to the primary in batches, several at a
// time if they do not overlap. The primary's threads answer the writers themselves, so a write may be
// answered a moment before it has ended here.
//
// While the application commits steadily, a batch goes *early*: as soon as its intents are durable, beside
// the log's round trip. It is neither answered nor read before it is saved. See write_path_early.cc.
#pragma once

#include "base/util/fifo.h"
#include "base/util/range_set.h"
#include "host/splitter/commit_rhythm.h"
#include "host/splitter/ledger.h"
#include "host/splitter/sentry.h"
#include "host/splitter/unsaved_ranges.h"
#include "protocol/attachment.h"

namespace varve::splitter {

// Changes wait until log_to() or go_alone() is called.
class WritePath {
 public:
  WritePath(Primary& primary, Ledger& ledger, Sentry& sentry);
  WritePath(const WritePath&) = delete;
  WritePath& operator=(const WritePath&) = delete;
  ~WritePath();

  // For clients, who must see no write that is not saved. Otherwise as Primary's.
  Task<Bytes> read(Range range);
  std::shared_ptr<const nbd::Source> source();

  void note_flush() { rhythm_.note_flush(); }

  // Returns once it has ended. If the primary fails it, the range is marked dirty and the log is told, before
  // this throws.
  Task<> submit(Edit edit);

  // The same, but the answer may come before the end. It throws instead if the path has failed.
  void begin(Edit edit, nbd::Ticket ticket);
  Task<> begin_and_wait(Edit edit);

  // As Primary's. A failure is final, and shows in failure().
  Task<> sync();

  // Someone else has written the primary, so the next sync() has work to do.
  void note_outside_write() {
    ++changes_to_sync_;
    upset_at_ = now();
  }

  // Returns once the changes submitted so far have ended. Throws if fail() has dropped one.
  Task<> settle();

  // `log` must live until unlink(). Changes that wait are appended to it.
  void log_to(Attachment& log);

  // Unsaved changes may or may not be in that log, so their ranges become dirty. They go on waiting.
  void unlink();

  // From now until log_to(), changes are marked dirty and go to the primary alone.
  void go_alone();

  // From now on changes go to the primary as to any disk. The note must have given history up first.
  void pass_through();
  void stop_passing_through() { passes_through_ = false; }  // It is then alone.

  // Fails the changes that wait, and all later ones.
  void fail(const Error& reason);

  const std::optional<Error>& failure() const { return failure_; }
  bool is_alone() const { return alone_ && !passes_through_; }
  bool passes_through() const { return passes_through_; }
  bool is_idle() const { return ended_ == submitted_; }

  // When the primary last failed a change, or took one from someone else.
  std::optional<Instant> upset_at() const { return upset_at_; }

  // Set while every change that has not ended is in the current log, and different for each log.
  std::optional<uint64_t> logging_period() const;

  // The primary durably holds every change up to here, apart from what is dirty.
  Watermark applied() const { return applied_; }

  // For the log of the logging period, which then forgets the ranges of those writes.
  Acknowledged take_report();
  bool has_unreported() const { return unreported_bytes_ > 0; }

  // Called once enough has been acknowledged to be worth a report.
  std::function<void()> on_much_acknowledged = [] {};

  // Where the log holds every change that has ended. Throws kUnavailable without a log.
  Position saved_position() const;

  // When the oldest change that the log has not saved arrived.
  std::optional<Instant> waiting_since() const;

  // Collects the parts of a span in which the primary may differ from the log's end, at any time while it
  // lives: those of the changes that had not ended when it began, and of all later ones.
  class Watch {
   public:
    Watch(WritePath& path, Range span);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { std::erase(path_.watches_, this); }

    // Once it has overflowed, it knows nothing.
    bool overflowed() const { return touched_.count() > kMaxRanges; }
    std::vector<Range> untouched_parts(Range range) const;

   private:
    friend class WritePath;
    static constexpr size_t kMaxRanges = 50'000;
    void add(const Record& record);

    WritePath& path_;
    Range span_;
    RangeSet touched_;
  };

 private:
  enum class State : uint8_t { kUnsaved, kSaved, kAlone };
  struct Change {
    Edit edit;
    Instant arrived;
    State state = State::kUnsaved;
    WriteId write;  // In the current log, if it is there.
    nbd::Ticket ticket;
    bool awaits_end = false;
    uint64_t intent = 0;
    std::vector<Overwritten::Sum> uncompared;  // What it overwrites, and a recheck has yet to compare.
  };

  // Outside `changed`, the primary is as it was when the log ended at `position`.
  struct Baseline {
    Position position;
    Instant began;
    uint64_t generation = 0;  // The ledger's.
    RangeSet changed;
  };

  // A batch that the primary has. Its changes stay in the queue until it has ended.
  struct Flight {
    std::vector<Edit> edits;
    uint64_t first = 0;  // So many changes were submitted before it.
    uint64_t place = 0;  // In the line of answers.
    Tally::SharedCount count;
    Promise<> outcome;
  };

  void enqueue(Change change);
  void append(Change& change, std::span<const Change> earlier, bool may_be_early);
  Task<> sum_uncompared(size_t count);
  size_t count_ready() const;
  bool is_ready(const Change& change) const;
  Task<> relay(Attachment& log);
  Task<> keep_applying();
  size_t size_of_next_batch(bool is_early) const;
  Task<> prepare_for(size_t count);
  Task<> note_what_is_alone(std::span<const Change> changes);
  bool is_note_fresh() const { return runtime().wall_time() <= ledger_.note().saved_at + kNoteLasts; }
  void begin_batch(size_t count, std::exception_ptr failure);
  Tally::SharedCount count_after(const Change& last, bool with_pages = true) const;
  std::function<void()> prelude_of(const Flight& flight) const;
  Task<> keep_ending();
  Task<> keep_passing_hung_tally();
  void end_batch(const std::optional<Error>& error);
  void record_failure(std::span<const Edit> edits);
  void note_applied(std::span<const Change> changes, bool were_made);
  void forget_counts();

  bool is_time_for_early() const;
  bool may_go_early(const Change& change) const;
  std::span<Change> changes_of(const Flight& flight);
  Task<> apply_early(Flight& flight);
  Task<> answer_once_saved(Flight& flight);
  void abandon_early(const Error& reason);

  Primary& primary_;
  Ledger& ledger_;
  Sentry& sentry_;
  Attachment* log_ = nullptr;
  bool alone_ = false;
  bool passes_through_ = false;
  std::optional<Error> failure_;
  std::optional<Instant> upset_at_;

  Fifo<Change> queue_;  // Until they have ended. The NBD server bounds it.
  size_t flying_ = 0;   // The first so many of them are in these:
  std::deque<Flight> flights_;
  std::shared_ptr<AnswerLine> line_ = std::make_shared<AnswerLine>();
  CommitRhythm rhythm_;
  std::shared_ptr<UnsavedRanges> unsaved_ = std::make_shared<UnsavedRanges>();
  std::weak_ptr<const nbd::Source> source_;
  uint64_t submitted_ = 0;
  uint64_t ended_ = 0;
  uint64_t period_ = 0;
  uint64_t period_begins_after_ = 0;           // That many changes did not go to the current log.
  std::optional<Watermark> period_begins_at_;  // Until they have ended.
  Watermark applied_;
  Page newest_page_;  // Of that write.
  Session session_;
  uint64_t unreported_bytes_ = 0;
  uint64_t held_until_ = 0;  // The version of the note that has every range which the primary failed.
  std::optional<Baseline> baseline_;
  std::vector<Watch*> watches_;
  Signal ready_;
  Signal begun_;
  Signal advanced_;

  uint64_t changes_to_sync_ = 1;  // What was on the primary at the start may not be durable.
  uint64_t synced_ = 0;

  Scope relay_;
  Scope applier_;
};

}  // namespace varve::splitter
