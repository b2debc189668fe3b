// The last write that a splitter acknowledged, and the known pages as of then. It is kept far fresher than
// the note, so that the next start can tell when the nodes or the primary lack that write. It may lag, and
// never leads.
//
// One file gets it before the application does, which outlasts a kill, unless the state directory fails or
// hangs. Another is synced within 200 ms.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "host/splitter/sighting.h"

namespace varve::splitter {

class Tally {
 public:
  struct Count {
    Session session;
    WriteId acknowledged;  // As in the note.
    Sighting sighting;     // Without traces.
  };
  using SharedCount = std::shared_ptr<const Count>;

  // Returns what was last recorded for `session`, or zeros.
  Task<Count> open(Disk& disk, std::string name, Session session);

  // What puts `count` in the first file. It blocks, and is for the thread that answers.
  std::function<void()> write_of(SharedCount count) const;

  // For the second file.
  void record(SharedCount count);

  // Returns once all that has been recorded is durable, or its sync has failed, or after `patience`.
  Task<> hurry(Duration patience);

  // The last that is durable.
  const Count& synced() const { return *durable_; }

 private:
  Task<> keep_syncing();

  std::shared_ptr<File> written_;
  std::unique_ptr<File> synced_;  // Apart, so that no write waits for a page that is being synced.
  SharedCount unsynced_;
  SharedCount durable_ = std::make_shared<Count>();
  uint64_t recorded_ = 0;  // How many counts there have been,
  uint64_t hurried_ = 0;   // how many of them somebody has waited for,
  uint64_t tried_ = 0;     // and how many have had their sync.
  Signal changed_;
  Scope syncer_;
};

}  // namespace varve::splitter
