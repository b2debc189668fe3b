// Sends a volume's dirty ranges to the log while the host writes: its first copy, or a resync.
#pragma once

#include <deque>

#include "base/runtime/rate_meter.h"
#include "base/util/defer.h"
#include "base/util/token_bucket.h"
#include "host/splitter/write_path.h"

namespace varve::splitter {

// The share of a journal above which copies yield. Hosts are slowed only well above it.
constexpr double kCrowded = 0.5;

// The uplink goes oldest first, so whatever lag a first copy builds up is every group's.
// It is well over the lag of a large cluster with an idle link, under which a copy would never gather speed.
constexpr Duration kFirstCopyLag = 60s;

// Shared by all of a host's copies.
class CopyThrottle {
 public:
  // A rate of zero is no limit.
  CopyThrottle(uint64_t bytes_per_second, uint64_t head_start, size_t volumes);

  void share_among(size_t volumes) { volumes_ = std::max<size_t>(volumes, 1); }

  Task<> admit(uint64_t bytes);

  // How much one volume's copy may have unsaved.
  uint64_t window() const;

  // How much one volume's first copy may have unshipped, however slowly that drains.
  uint64_t head_start() const { return head_start_ / std::max<size_t>(running_, 1); }

  // A smaller resync hurries, since its group is in a gap until it ends.
  bool is_long(uint64_t bytes) const { return bytes > 16 * head_start_; }

  // A copy counts as running while this lives.
  auto enter() {
    ++running_;
    return Defer([this] { --running_; });
  }

 private:
  uint64_t rate_;
  uint64_t head_start_;
  size_t running_ = 0;
  size_t volumes_;
  TokenBucket allowance_;
};

// A copy leaves out every byte that a live change touched while it was being read. The log has those
// bytes already, so no copy lands behind a newer write, and no write ever waits for a copy.
// Only the data that it sends counts against its rate and its share of the uplink.
class Copier {
 public:
  // Every change that has not ended must be in `log`.
  Copier(Primary& primary, Ledger& ledger, WritePath& path, Attachment& log, CopyThrottle& throttle)
      : primary_(primary), ledger_(ledger), path_(path), log_(log), throttle_(throttle) {}

  // Returns once nothing is dirty. Throws if the attachment is over, or kDamaged once all that can be read
  // has been copied.
  Task<> run();

  // Sends ranges that history has right already, and leaves the dirty map alone.
  Task<> resend(const std::vector<Range>& ranges);

 private:
  struct Sent {
    WriteId last;
    Range covered;  // From the start of its run, since a granule may take several pieces.
    uint64_t bytes = 0;
  };

  struct Saved {
    Position by;
    uint64_t bytes = 0;
  };

  void begin_pass();
  Task<uint64_t> copy_run(Range run);
  Task<> copy_holes(Range rest, uint64_t& reached, uint64_t& data_until);
  Task<std::optional<uint64_t>> copy_piece(Range piece);
  Task<> pass_over_replaced();
  void append_zeros(const WritePath::Watch& watch, Range range);
  void append(Record record);
  void mark_copied(Range range);
  Task<> wait_for_room(uint64_t allowed);
  Task<> wait_for_uplink();
  bool is_outdated() const { return generation_ != ledger_.generation() || !path_.logging_period(); }

  Primary& primary_;
  Ledger& ledger_;
  WritePath& path_;
  Attachment& log_;
  CopyThrottle& throttle_;
  uint64_t generation_ = 0;
  std::optional<Error> unreadable_;  // The first such piece.
  bool cleans_ = true;
  bool is_long_ = false;
  std::deque<Sent> unsaved_;
  uint64_t unsaved_bytes_ = 0;
  std::deque<Saved> unshipped_;  // Of a first copy, or a long resync.
  uint64_t unshipped_bytes_ = 0;
  RateMeter shipped_{kFirstCopyLag};
};

}  // namespace varve::splitter
