// A primary that is served before all of it is known to hold its origin. The rest of the splitter sees only
// this, and in a pending range it has the origin's bytes, whatever the disk holds there.
//
// A read of a pending range fetches those bytes. A fill then writes them to the disk, and a check compares
// them with it. A write to one is noted as begun, made, noted as made, and answered.
#pragma once

#include "host/splitter/fill_marks.h"
#include "host/splitter/host.h"
#include "host/splitter/pending_map.h"
#include "host/splitter/sentry.h"

namespace varve::splitter {

// Waiting would not mend it.
bool is_final(const Error& error);

// So much of the origin is fetched for a client's read of `range`.
Range with_neighbours(Range range);

// A write, or a zeroing if that does the same.
Record record_for(uint64_t offset, const Bytes& content);

class OriginDisk : public Primary {
 public:
  // It tells `sentry` of its own edits.
  OriginDisk(Primary& disk, Host& host, std::string file, Ledger& ledger, Sentry& sentry);

  // After the note has been loaded. A half-filled disk that has data which its map cannot account for counts
  // as having lost that.
  // So does a check that an earlier format began.
  Task<> open();

  // The caller saves the note. The disk is to hold `origin` in the `pending` ranges.
  Task<> begin(OriginStage stage, Origin origin, std::vector<Range> pending, bool has_own_writes = false);

  // From now on the disk is the volume as it is.
  void end(OriginStage stage = OriginStage::kEnded);

  // What has not been compared becomes dirty, so that history gets it from the disk.
  void abandon_check();

  // An earlier `--supersede` was not given for this disk. Zero unless it has yet to be checked.
  Timestamp earliest_consent() const;

  // Returns once its own edits have ended, and begins no more.
  Task<> stop();

  OriginStage stage() const { return note_.disk == disk_id_ ? note_.stage : OriginStage::kEnded; }
  bool is_filling() const { return stage() == OriginStage::kFilling; }
  bool is_checking() const { return stage() == OriginStage::kChecking && has_map_; }
  bool has_lost_map() const { return is_filling() && !has_map_; }
  bool has_lost_check() const {
    return (stage() == OriginStage::kChecking && !has_map_) || stage() == OriginStage::kRefuted;
  }
  uint64_t disk_id() const { return disk_id_; }
  uint64_t whole_disk() const { return stage() == OriginStage::kEnded ? disk_id_ : 0; }
  PendingMap& map() { return map_; }
  Primary& raw() { return disk_; }

  // An edit that is no application's, and that the log does not get.
  Task<> edit_raw(std::vector<Edit> edits);

  // Makes writes and zeroings of the origin's bytes, as far as they are still pending.
  Task<> fill(std::vector<Record> records, bool spares_marks = true);
  Task<> fetch(std::vector<Range> ranges);
  Task<> fetch_what_is_sound(std::vector<Range> ranges);  // It leaves out those that history has damaged.

  // Someone else may have written the disk, so from now on the fill reads a range before it writes it.
  void look_before_filling() { looks_first_ = true; }

  // For a fill that no client has written: whether all that it has put on the disk is still there.
  Task<bool> holds_only_origin();

  // Throws kFailed while history may not be what the disk holds. Nothing may be destroyed on its word then.
  void require_checked() const;

  // For a check, once ranges of the raw disk have been read. What differs stays pending, and stays as it is,
  // since the disk may be a lost site's only copy of it.
  Task<> note_equal(const RangeSet& equal);
  void note_difference(Range range);
  std::optional<Range> first_difference() const;
  std::vector<Range> uncompared_in(const std::vector<Range>& ranges) const;

  // A map that has lost its last entry looks like one that a power cut tore. Only the note tells them apart,
  // so no write is answered in a range that has left the map until that has been saved.
  Task<> save_progress_in(std::vector<Range> ranges);

  // What is pending, and does not wait in memory either.
  std::vector<Range> missing_in(const std::vector<Range>& ranges) const;

  // A fill's first step and its last: see fill_marks.h. The last fetches whatever else is missing first.
  Task<> write_marks();
  Task<> fill_marks() { return fill_all_but({}); }

  // As ReadOriginRequest. It waits out any outage.
  Task<Bytes> read_origin(std::vector<Range> ranges);

  Task<> wait_until_open() override { return disk_.wait_until_open(); }
  std::string identity() const override { return disk_.identity(); }
  std::string boot() const override { return disk_.boot(); }
  uint64_t size() const override { return disk_.size(); }
  bool use_only(uint64_t size) override { return disk_.use_only(size); }
  bool can_shrink() const override { return disk_.can_shrink(); }
  bool takes_early_writes() const override { return !has_pending() && disk_.takes_early_writes(); }
  uint32_t sector_size() const override { return disk_.sector_size(); }
  Task<Traces> traces() override { return disk_.traces(); }
  Task<> search_for_writers() override { return disk_.search_for_writers(); }
  Task<std::optional<std::set<int>>> search_for_mappers() override { return disk_.search_for_mappers(); }
  Task<> sync() override { return disk_.sync(); }

  // An unfilled range is kUnreadable. Known pages are filled first, but the log may name one of the last
  // disk.
  Task<std::vector<uint64_t>> checksums(std::vector<Range> ranges) override;

  Task<Bytes> read(uint64_t offset, size_t length) override;
  Task<Bytes> scan(uint64_t offset, size_t length) override;

  // A pending range counts as data.
  Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) override;
  std::shared_ptr<const nbd::Source> source() const override {
    return has_pending() ? nullptr : disk_.source();
  }
  Task<> apply(EditBatch batch) override;
  Task<Range> prepare_resize(uint64_t size) override;

 private:
  static std::vector<Range> in_parts(const std::vector<Range>& ranges);
  std::vector<Range> pending_in(const std::vector<Range>& ranges) const;
  bool has_pending() const { return is_filling() || is_checking(); }
  Task<std::vector<nbd::Extent>> known_extents(Range range, size_t at_most);
  Task<Bytes> read_disk(Range range, bool is_scan);
  Task<Bytes> fetch_and_read(Range range, bool is_scan);
  Task<> to_the_end(Task<> change);
  Task<std::vector<Range>> reserve(std::vector<Range> ranges);
  void release(const std::vector<Range>& ranges);
  Task<> fill_now(std::vector<Record> records, bool spares_marks);
  Task<> fill_all_but(std::vector<Range> ranges);
  Task<> fill_before_last_mark(std::vector<Range> written);
  Task<std::optional<uint64_t>> find_foreign_data(std::vector<Range> ranges);
  Task<bool> is_as_mapped();
  Task<> note_begun(std::vector<Range> ranges);
  Task<> note_what_replaces_marks(std::vector<Range> ranges);
  Task<> note_whole(std::vector<Range> ranges);
  Task<> wait_for_room();
  Task<> write_pending(EditBatch batch, std::vector<Range> ranges);
  bool is_unchecked(Range range) const { return is_checking() && !map_->ranges.parts_in(range).empty(); }
  void compare_again_around(Range written);
  bool is_untouched(Range range) const;
  Task<Bytes> check_and_read(Range range, bool is_scan);
  Task<Bytes> check_and_read_part(Range range, bool is_scan);
  Task<Bytes> read_beside(Range range, Range span, Bytes right, bool is_scan);
  Task<> compare(Range span, Bytes right, bool is_scan);
  void warn_of_waiting_read();

  Primary& disk_;
  ClusterClient& cluster_;
  Ledger& ledger_;
  OriginNote& note_;
  Sentry& sentry_;
  Disk& state_;
  std::string kept_files_;  // How their names begin.
  PendingMap map_;
  RangeSet differing_;  // It was pending when that was found.
  uint64_t longest_difference_ = 0;
  Semaphore saving_progress_{1};
  Instant next_warning_;
  BytesUnderMarks under_marks_;
  Semaphore overwriting_marks_{1};
  uint64_t disk_id_ = 0;
  bool has_map_ = false;
  bool looks_first_ = false;
  bool is_stopped_ = false;
  RangeSet reserved_;  // Pending ranges that are being written.
  Signal changed_;
  Scope changes_;
};

}  // namespace varve::splitter
