// What a splitter has seen since its last checkpoint. It may be lost or lag, which only leaves less evidence.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "host/splitter/sighting.h"

namespace varve::splitter {

struct LastLook {
  Session session;
  uint64_t checkpoint = 0;  // The note's count when it was taken. A later note outdates it.
  CleanCheck clean;
  std::optional<Sighting> flushed;  // As of the application's last flush.
  std::optional<Sighting> cached;   // As of the look. It is not durable, so it holds only until a reboot.
  uint64_t bytes_to_come = 0;       // These two are OwnCount's.
  std::optional<uint64_t> sectors;  // An earlier build's look has none, and counts from its checkpoint.
  std::vector<Page> own_pages;      // Since the later of that checkpoint and that flush.
};

class LastLookFile {
 public:
  // Returns an empty one if the file has none.
  Task<LastLook> open(Disk& disk, std::string name);

  // It is written soon, and synced within about a second if it has other `own_pages`.
  void record(LastLook look);

  // Returns once it would outlast a kill. It is synced within about a second.
  Task<> record_flush(LastLook look);

  // Amends the last look that was recorded, if any. Returns once that would outlast a kill.
  Task<> record_count(uint64_t sectors, uint64_t bytes_to_come);

 private:
  Task<> keep_writing();
  Task<> write(bool is_synced);

  std::unique_ptr<File> file_;
  LastLook newest_;
  bool is_written_ = true;
  bool needs_sync_ = false;
  Signal changed_;
  Scope writer_;
};

}  // namespace varve::splitter
