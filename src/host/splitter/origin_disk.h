// A primary that is served before all of it is known to hold its origin. The rest of the splitter sees only
// this, so nothing that reads a primary can take an unfilled range for the volume's bytes.
//
//                    A read of a pending range       A write to one
//   While filling    First fetches it to the disk    Is noted as begun, made, noted as made, and answered
//   While checking   Awaits compare_now()            First puts the old bytes' checksum in the map
#pragma once

#include "host/splitter/fill_marks.h"
#include "host/splitter/host.h"
#include "host/splitter/pending_map.h"
#include "host/splitter/replaced_bytes.h"
#include "host/splitter/sentry.h"

namespace varve::splitter {

// Waiting would not mend it.
bool is_final(const Error& error);

// So much of the origin is fetched for a client's read of `range`.
Range with_neighbours(Range range);

// Nothing else fails a check.
struct Difference : Error {
  explicit Difference(uint64_t offset) : Error(ErrorCode::kFailed, "it differs at offset {}", offset) {}
};

class OriginDisk : public Primary {
 public:
  // It tells `sentry` of its own edits.
  OriginDisk(Primary& disk, Host& host, std::string file, Ledger& ledger, Sentry& sentry);

  // After the note has been loaded. A half-filled disk that has data which its map cannot account for counts
  // as having lost that.
  Task<> open();

  // The caller saves the note. The disk is to hold `origin` in the `pending` ranges.
  Task<> begin(OriginStage stage, Origin origin, std::vector<Range> pending, bool has_own_writes = false);

  // From now on the disk is the volume as it is.
  void end(OriginStage stage = OriginStage::kEnded);

  // What has not been compared becomes dirty, so that history gets it from the disk.
  void abandon_check();

  // Returns once its own edits have ended, and begins no more.
  Task<> stop();

  OriginStage stage() const { return note_.disk == disk_id_ ? note_.stage : OriginStage::kEnded; }
  bool is_filling() const { return stage() == OriginStage::kFilling; }
  bool is_checking() const { return stage() == OriginStage::kChecking; }
  bool has_lost_map() const { return is_filling() && !has_map_; }
  uint64_t disk_id() const { return disk_id_; }
  uint64_t whole_disk() const { return stage() == OriginStage::kEnded ? disk_id_ : 0; }
  PendingMap& map() { return map_; }
  ReplacedBytes& replaced() { return replaced_; }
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

  // Whether a client may read only what has been compared. A failover to a verified disk waits for no store.
  bool checks_reads() const { return is_checking() && !note_.is_verified; }
  bool is_unchecked(Range range) const;  // And some of this has not been.

  // Compares what is unchecked with the origin's bytes. Throws a Difference, or as read_origin().
  Task<> compare_now(Range range);

  // For a client: a range that has yet to be filled or compared counts as data.
  Task<std::vector<nbd::Extent>> known_extents(Range range, size_t at_most);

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
  Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) override;
  std::shared_ptr<const nbd::Source> source() const override {
    return is_filling() ? nullptr : disk_.source();
  }
  Task<> apply(EditBatch batch) override;
  Task<Range> prepare_resize(uint64_t size) override;

 private:
  static std::vector<Range> in_parts(const std::vector<Range>& ranges);
  std::vector<Range> pending_in(const std::vector<Range>& ranges) const;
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
  Task<> note_filled(std::vector<Range> ranges);
  Task<> wait_for_room();
  Task<> write_unfilled(EditBatch batch, std::vector<Range> ranges);
  std::vector<OverwrittenSum> unsettled_in(Range range) const;
  Task<> compare_pending(Range range);
  Task<> commit_or_keep(PendingChange change);
  Task<std::optional<Bytes>> read_before_write(Range range);
  Task<> write_unchecked(EditBatch batch, std::vector<Range> ranges);

  Primary& disk_;
  ClusterClient& cluster_;
  Ledger& ledger_;
  OriginNote& note_;
  Sentry& sentry_;
  PendingMap map_;
  ReplacedBytes replaced_;

  // By where each ends. Its write is under way, has failed, or was an earlier process's. So the disk may
  // still have the bytes that it came with.
  std::map<uint64_t, OverwrittenSum> unsettled_;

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
