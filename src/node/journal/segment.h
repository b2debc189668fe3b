// One segment: its file of batches, and the table that says where each record is.
//
// The table is in memory while the segment is written, and then in a file of its own, so memory does not
// grow with the number of records. That file is only a hint: the batches can rebuild it.
#pragma once

#include <map>

#include "base/io/disk.h"
#include "node/journal/batch.h"
#include "node/journal/manifest.h"
#include "node/journal/read_pace.h"

namespace varve::journal {

// Consecutive records of one stream.
struct Stretch {
  StreamId stream;
  Position first;
  Position last;
  Position last_snapshot;
  uint64_t places_at = 0;  // In the table file, after its list of stretches.
};

struct SegmentFiles {
  static Task<SegmentFiles> open(Disk& disk, uint32_t number);
  static Task<> remove(Disk& disk, uint32_t number);
  static std::optional<uint32_t> number_of(std::string_view name);

  uint32_t number = 0;
  std::unique_ptr<File> batches;
  std::unique_ptr<File> table;
};

class Segment {
 public:
  Segment(SegmentInfo info, SegmentFiles files) : info_(info), files_(std::move(files)) {}

  const SegmentInfo& info() const { return info_; }
  File& file() const { return *files_.batches; }
  SegmentFiles give_up_files() { return std::move(files_); }

  // In the order written: a later one replaces what it overlaps.
  const std::vector<Stretch>& stretches() const { return stretches_; }

  // The bytes of each stretch. The first call may read the table.
  Task<std::vector<uint64_t>> measure();

  void add(const Label& label, Place place);
  void seal(uint64_t length);

  // Seals it too. False if the table file is missing, stale or damaged.
  Task<bool> load_table();
  bool needs_table() const { return info_.sealed && !table_tried_; }
  Task<> save_table();

  Task<std::vector<FoundBatch>> scan() const;

  // Verified records from `first`, up to `last` or about `max_bytes`. None if the first is damaged.
  Task<std::vector<Record>> read(StreamId stream, Position first, Position last, size_t max_bytes,
                                 ReadPace& pace);

  // Whether it has that record as it came from its writer, and not filled in.
  Task<bool> has_appended(StreamId stream, Position position);

 private:
  Task<std::vector<Place>> locate(StreamId stream, Position first, Position last);
  Position last_unreplaced(StreamId stream, Position first) const;
  Task<> rebuild_table();

  SegmentInfo info_;
  SegmentFiles files_;
  std::vector<Stretch> stretches_;
  std::vector<std::vector<Place>> places_;  // Of each stretch. Empty once they are in the table file.
  std::map<StreamId, size_t> growing_;      // Each stream's last stretch.
  std::vector<uint64_t> sizes_;             // Of each stretch, unless they came from the table file.
  uint64_t places_begin_ = 0;
  bool table_tried_ = false;
};

// A segment is free once its last Pin is gone.
using Pin = std::shared_ptr<Segment>;

}  // namespace varve::journal
