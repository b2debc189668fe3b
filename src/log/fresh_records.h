// Committed records that a leader keeps in memory until they are first read, so that a shipper that keeps
// up never reads the disk. Only a cache: every record in it is in the journals too.
#pragma once

#include <deque>
#include <vector>

#include "format/record.h"

namespace varve {

class FreshRecords {
 public:
  // `node_bytes` counts what all of the node's logs keep, and must outlive their records.
  explicit FreshRecords(size_t& node_bytes) : node_bytes_(node_bytes) {}
  FreshRecords(const FreshRecords&) = delete;
  FreshRecords& operator=(const FreshRecords&) = delete;
  ~FreshRecords() { clear(); }

  // Positions must rise. Without room it keeps nothing: the older records will be read sooner.
  void offer(const Record& record);

  // Consecutive records from exactly `from`, up to about `max_bytes` once expanded. There may be none.
  std::vector<Record> peek(Position from, size_t max_bytes) const;

  void forget(Position first, Position last);
  void clear();

 private:
  size_t& node_bytes_;
  std::deque<Record> records_;
};

}  // namespace varve
