// The ranges of a volume's newest writes, synced in the state directory before the primary gets them.
//
// After a power cut of the whole site, every journal may have dropped writes that the primary has. The next
// start then knows that the log is too short, or else where the primary may be ahead of it. The sync runs
// beside the log's round trip. See journal/write-intents.md.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "base/util/fifo.h"
#include "stored/format/unacknowledged.h"

namespace varve::splitter {

// How long a write that the log has saved waits for a state directory that hangs.
constexpr Duration kPatienceWithState = 1s;

// One slot of the file.
struct IntentList {
  Session session;
  WriteId acknowledged;                       // As in the note.
  std::vector<Unacknowledged::Write> writes;  // They cover every later one that the primary may have.
};

class Intents {
 public:
  Task<> open(Disk& disk, std::string name, Session session);

  // What an earlier process last listed as acknowledged in that session.
  WriteId left_acknowledged() const { return left_acknowledged_; }

  // Where an earlier process may have put writes that a log which ends with `last` lacks.
  std::vector<Range> left_beyond(WriteId last);

  // The note must know of every saved write of earlier sessions.
  void begin(Session session);

  // For each write as it is appended to the log. Returns a number for is_due() and wait_for().
  uint64_t add(WriteId write, Range range);
  void note_acknowledged(WriteId write);

  // Writes do not wait for a state directory that fails, nor for over a second for one that hangs.
  bool is_due(uint64_t number) const { return number > tried_ && !is_hanging_; }
  Task<> wait_for(uint64_t number);

 private:
  Task<> keep_syncing();

  std::unique_ptr<File> file_;
  std::vector<Unacknowledged::Write> left_;
  WriteId left_acknowledged_;
  WriteId shortest_log_{UINT64_MAX};
  uint64_t next_slot_ = 0;

  Session session_;
  WriteId acknowledged_;
  Fifo<Unacknowledged::Write> writes_;  // The last of them has the number `added_`.
  uint64_t added_ = 0;
  uint64_t tried_ = 0;
  bool is_hanging_ = false;
  Range newest_;
  uint64_t run_ = 0;  // How many writes in a row have gone on where the one before left off.
  Range reserved_;    // By the last list that was synced.
  Signal changed_;
  Scope syncer_;
};

}  // namespace varve::splitter
