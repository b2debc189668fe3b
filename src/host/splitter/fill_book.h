// What each `--from ... --fill` meant when a state directory first acted on it. The options may stay on a
// command line for years, while `latest` moves on and volumes are added.
#pragma once

#include <map>
#include <set>

#include "base/io/disk.h"
#include "base/runtime/sync.h"
#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve::splitter {

struct FillEntry {
  GroupId group;                     // That was filled.
  std::set<std::string> volumes;     // Those that were named then.
  std::optional<Position> position;  // In the source. It is set once the first of them has begun.
  Timestamp asked;                   // The log's time just before that.
};

class FillBook {
 public:
  // `claims` are as in SplitterOptions. An entry is dropped when a command line without its point fills a
  // disk.
  FillBook(Disk& disk, const std::map<std::string, std::string>& claims);

  // `claim` is GROUP=SOURCE@POINT. Returns false if an earlier process acted on it without this volume.
  Task<bool> enrol(std::string claim, GroupId group, std::string volume);

  // After enrol(). Gives `begin` the position that the claim's first volume got, and takes that from it if
  // this is the first.
  using Begin = std::function<Task<Position>(FillEntry)>;
  Task<> act(std::string claim, Timestamp asked, Begin begin);

 private:
  Task<> save();

  Disk& disk_;
  std::set<std::string> points_;
  std::map<std::string, FillEntry> entries_;  // By claim.
  std::set<std::string> new_;                 // Those that this process has entered.
  std::map<std::string, Semaphore> acting_;
  Semaphore turn_{1};
};

}  // namespace varve::splitter
