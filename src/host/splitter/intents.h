// The ranges of a volume's newest writes, synced in the state directory before the primary gets them.
//
// After a power cut of the whole site, every journal may have dropped writes that the primary has. The next
// start then knows that the log is too short, or else where the primary may be ahead of it. The sync runs
// beside the log's round trip. See journal/write-intents.md.
//
// A write that is listed as early may reach the primary before the log. It needs no sync of its own in a hot
// range, since those are listed ahead. See journal/primary-beside-the-journals.md.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "base/util/fifo.h"
#include "host/splitter/hot_ranges.h"
#include "stored/format/unacknowledged.h"

namespace varve::splitter {

// How long a write that the log has saved waits for a state directory that hangs.
constexpr Duration kPatienceWithState = 1s;

// One slot of the file.
struct IntentList {
  Session session;
  WriteId acknowledged;                       // As in the note.
  std::vector<Unacknowledged::Write> writes;  // These two cover every later one that the primary may have.
  std::vector<Unacknowledged::Write> early;   // It may have these though no log ever had them.
};

class Intents {
 public:
  Task<> open(Disk& disk, std::string name, Session session);

  // What an earlier process last listed as acknowledged in that session.
  WriteId left_acknowledged() const { return left_acknowledged_; }

  // Where an earlier process may have put writes that a log which ends with `last` lacks: those that the log
  // has lost, and those that were early.
  std::vector<Range> left_beyond(WriteId last);
  std::vector<Range> left_early(WriteId last);

  bool lists_early_writes() const { return slots_with_early_ > 0; }

  // The note must know of every saved write of earlier sessions. Where theirs were early, history must have
  // followed the primary, or else the saved note must have those ranges as dirty.
  void begin(Session session);

  // For each write as it is appended to the log. Returns a number for the calls below.
  uint64_t add(WriteId write, Range range, bool may_go_early = false);
  void note_acknowledged(WriteId write);

  // For a write of this session that is not acknowledged: whether every later start will look at its range.
  bool allows_early(uint64_t number) const { return writes_.all()[index_of(number)].is_listed_early; }
  std::function<void()> on_allowed_early = [] {};

  // Writes do not wait for a state directory that fails, nor for over a second for one that hangs.
  bool is_due(uint64_t number) const { return number > tried_ && !is_hanging_; }
  Task<> wait_for(uint64_t number);

 private:
  struct Intent {
    Unacknowledged::Write write;
    bool is_early = false;
    bool is_listed_early = false;  // Durably, by its own range or by a hot one.
  };

  size_t index_of(uint64_t number) const { return writes_.size() - 1 - (added_ - number); }
  bool has_room_for_early(Range range) const;
  Task<> keep_syncing();
  Task<bool> sync_list(uint64_t last);
  Task<> keep_withdrawing();
  void outdate();

  std::unique_ptr<File> file_;
  std::vector<Unacknowledged::Write> left_;
  std::vector<Unacknowledged::Write> left_early_;
  WriteId left_acknowledged_;
  WriteId shortest_log_{UINT64_MAX};
  uint64_t next_slot_ = 0;
  int slots_with_early_ = 0;  // So many more lists must be synced before the file is sure to have none.

  Session session_;
  WriteId acknowledged_;
  Fifo<Intent> writes_;  // The last of them has the number `added_`.
  uint64_t added_ = 0;
  uint64_t tried_ = 0;
  bool is_hanging_ = false;
  Range newest_;
  uint64_t run_ = 0;  // How many writes in a row have gone on where the one before left off.
  HotRanges hot_;

  // The last list that was synced has these two, and so has any that is being written.
  Range reserved_;
  RangeSet listed_hot_;

  bool is_outdated_ = false;  // A list is due, though no write waits for one.
  Signal changed_;
  Signal listed_early_;
  Scope syncer_;
};

}  // namespace varve::splitter
