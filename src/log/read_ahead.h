// Committed records that a log's reader will soon want, kept so that shipping need not read the journal.
#pragma once

#include <map>
#include <vector>

#include "format/record.h"

namespace varve {

// Shared by all the logs that a node leads.
struct ReadAheadBudget {
  uint64_t limit = 0;
  uint64_t used = 0;
};

// A reader goes forward, so when memory is short the earliest records stay.
class ReadAhead {
 public:
  explicit ReadAhead(ReadAheadBudget& budget) : budget_(budget) {}
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;
  ~ReadAhead() { clear(); }

  void offer(const Record& record);

  // Keeps `records`, which were read but not wanted yet, at the cost of later ones.
  void put_back(std::span<const Record> records);

  // Consecutive records from `first`, up to `last` or about `max_bytes` once expanded. It forgets them.
  std::vector<Record> take(Position first, Position last, size_t max_bytes);

  void forget_through(Position last);
  void clear() { forget_through({UINT64_MAX}); }

 private:
  using Records = std::map<Position, Record>;

  void keep(const Record& record);
  Record remove(Records::iterator record);

  ReadAheadBudget& budget_;
  Records records_;
};

}  // namespace varve
