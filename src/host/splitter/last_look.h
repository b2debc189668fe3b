// What a splitter saw at its last look. It may be lost or lag, which only leaves less evidence.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "host/splitter/sighting.h"

namespace varve::splitter {

struct LastLook {
  Session session;
  uint64_t checkpoint = 0;  // The note's count when it was taken. A later note outdates it.
  CleanCheck clean;
  std::optional<Traces> traces;  // If no write was under way.
  WriteId write;                 // The last that they show.
};

class LastLookFile {
 public:
  // Returns an empty one if the file has none.
  Task<LastLook> open(Disk& disk, std::string name);

  // It is written soon, and never synced.
  void record(LastLook look);

 private:
  Task<> keep_writing();

  std::unique_ptr<File> file_;
  std::optional<LastLook> unwritten_;
  Signal changed_;
  Scope writer_;
};

}  // namespace varve::splitter
