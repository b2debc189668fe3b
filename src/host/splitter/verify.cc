#include "host/splitter/verify.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "host/splitter/digest_check.h"
#include "host/splitter/overwritten_check.h"
#include "protocol/report_messages.h"

namespace varve::splitter {
namespace {

constexpr size_t kRangesReported = 100;
constexpr size_t kMostCandidates = 100'000;
constexpr size_t kReadsAtOnce = 8;
constexpr Duration kPatience = 2min;
constexpr Duration kPatienceWithSession = 10s;

// Of the host's bytes, that a yielding comparison may have a node read for want of stored checksums.
constexpr double kYieldingReadRate = 16e6;

constexpr Range kEverything{0, kMaxVolumeSize};

Task<> report(Replica& replica, Protection& protection, Compared compared) {
  // The leader refuses a session that this splitter has replaced meanwhile.
  for (const Instant began = now();;) {
    const ReportComparedRequest request{
        .volume = protection.volume(), .session = protection.session(), .compared = compared};
    try {
      co_await replica.host.cluster.call_leader(replica.name.group, request, kPatienceWithSession);
      co_return;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable || now() - began > kPatience) throw;
    }
  }
}

uint64_t length_of(const std::vector<Range>& ranges) {
  uint64_t length = 0;
  for (const Range& range : ranges) length += range.length;
  return length;
}

class Verification {
 public:
  Verification(Replica& replica, Protection& protection, VerifyOptions options, OrderStatus& status)
      : replica_(replica), protection_(protection), options_(options), status_(status) {}

  Task<Range> run() {
    status_.total = replica_.primary.size();
    const uint64_t begin = std::min(status_.progress, status_.total);
    for (Range rest{begin, std::min(options_.span, status_.total - begin)}; !rest.empty();) {
      const OrderStatus before = status_;
      const std::optional<uint64_t> reached = co_await first_pass(rest);
      if (reached) {
        co_await settle_candidates();
        rest = Range::between(std::min(*reached, rest.end()), rest.end());
      } else if (!options_.repair) {
        status_ = before;  // Or else it would count the same differences twice.
      }
      status_.progress = rest.offset;
    }
    if (is_recheck()) co_await compare_overwritten(replica_, protection_, patience_);
    co_return unread_;
  }

  // For ranges that are about to be sent again, so damage is no news.
  Task<> run_before_resending(const std::vector<Range>& ranges) {
    for (const Range& range : ranges) candidates_.add(range.within({0, replica_.primary.size()}));
    reports_damage_ = false;
    co_await settle_candidates();
  }

 private:
  bool is_recheck() const { return options_.repair && replica_.ledger.note().recheck; }
  bool outwaits_damage() const { return is_recheck() && reports_damage_ && !patience_.has_run_out(); }

  DigestVolumeRequest request_for(std::vector<Range> ranges) const {
    if (!protection_.is_mirrored())
      throw Error(ErrorCode::kFailed,
                  "it is not fully protected now: `varve wait --protected`, and try again");
    return {.group = replica_.name.group,
            .volume = protection_.volume(),
            .at = replica_.path.saved_position(),
            .ranges = std::move(ranges),
            .check = options_.check};
  }

  Task<> check(const Digests& reply, std::function<void(Range)> differs) {
    const Range unread = co_await check_digests(replica_.primary, reply, std::move(differs));
    unread_ = hull_of(unread_, unread);
  }

  Task<std::optional<uint64_t>> first_pass(Range span) {
    const auto use = [&](const Digests& reply) -> Task<> {
      const Instant began = now();
      co_await check(reply, [&](Range range) { candidates_.add(range); });
      const Duration reading = now() - began;
      for (const Digest& digest : reply.digests) {
        if (digest.kind == Digest::Kind::kDamaged)
          (outwaits_damage() ? candidates_ : damaged_).add(digest.range);
        status_.progress += digest.range.length;
      }
      if (candidates_.count() + damaged_.count() >= kMostCandidates) co_await settle_candidates();
      if (options_.yields && options_.yields())
        co_await sleep_for(
            std::max(reading, from_seconds(static_cast<double>(reply.read_bytes) / kYieldingReadRate)));
    };
    DigestVolumeRequest request = request_for({span});
    co_return co_await read_digests(replica_.host.cluster, std::move(request), use);
  }

  Task<> settle_candidates() {
    const uint64_t generation = replica_.ledger.generation();
    for (Range window = kEverything; candidates_.count() > 0;) {
      std::vector<Range> ranges = candidates_.parts_in(window);
      ranges.resize(std::min(ranges.size(), kMaxRangesInPass));
      if (ranges.empty()) {
        window =
            window.end() < kMaxVolumeSize ? Range{window.end(), 2 * window.length} : Range{0, window.length};
      } else if (const Range tried = Range::between(ranges.front().offset, ranges.back().end());
                 co_await look_again(ranges)) {
        window = {tried.end(), 2 * window.length};
      } else {  // The host writes faster than a watch on so much can follow.
        window = {tried.offset, std::max(tried.length / 8, kMiB)};
      }
      window.length = std::min(window.length, kMaxVolumeSize);
    }
    // A copy that began meanwhile may have mended what the log is about to hear of.
    const Defer look_again_later([this, generation, has_found = wrong_.count() > 0] {
      if (has_found && !options_.repair && generation != replica_.ledger.generation())
        replica_.ledger.note().comparison.ask();
    });
    co_await act_on_findings();
  }

  // Bytes that the host changes meanwhile have just gone to both sides, and are passed over. False, having
  // decided nothing, if it has lost track of those.
  Task<bool> look_again(std::vector<Range> ranges) {
    const std::optional<uint64_t> period = replica_.path.logging_period();
    const uint64_t generation = replica_.ledger.generation();
    const WritePath::Watch watch(replica_.path, Range::between(ranges.front().offset, ranges.back().end()));
    RangeSet wrong;
    RangeSet unclear;
    RangeSet away;
    const auto differs = [&](Range cell) {
      if (watch.overflowed()) return;
      const std::vector<Range> untouched = watch.untouched_parts(cell);
      for (const Range& part : untouched) (part == cell ? wrong : unclear).add(part);
    };
    const auto use = [&](const Digests& reply) -> Task<> {
      for (const Digest& digest : reply.digests) {
        if (digest.kind == Digest::Kind::kDamaged) (outwaits_damage() ? away : damaged_).add(digest.range);
      }
      if (!watch.overflowed()) co_await check(reply, differs);
    };
    DigestVolumeRequest request = request_for(ranges);
    const std::optional<uint64_t> reached =
        co_await read_digests(replica_.host.cluster, std::move(request), use);
    if (!reached || watch.overflowed()) co_return false;
    const std::optional<SumFindings> found = co_await check_as_they_are(unclear.parts_in(kEverything));
    if (!found) co_return false;
    for (const Range& range : found->wrong) wrong.add(range);
    for (const Range& range : found->damaged) (outwaits_damage() ? away : damaged_).add(range);
    for (const Range& range : found->gone) away.add(range);
    if (wrong.count() > 0) co_await require_no_known_loss();
    if (period != replica_.path.logging_period() || generation != replica_.ledger.generation())
      co_return false;
    for (const Range& range : ranges) candidates_.remove(range.within({0, *reached}));
    for (const Range& range : away.parts_in(kEverything)) candidates_.add(range);
    for (const Range& range : wrong.parts_in(kEverything)) wrong_.add(range);
    if (away.count() > 0) co_await patience_.pause();
    co_return true;
  }

  // The watch need only last while the primary is read. Gives nothing if it has overflowed even so.
  Task<std::optional<SumFindings>> check_as_they_are(std::vector<Range> ranges) {
    if (ranges.empty()) co_return SumFindings{};
    const Position at = replica_.path.saved_position();
    const WritePath::Watch watch(replica_.path, Range::between(ranges.front().offset, ranges.back().end()));
    std::vector<Overwritten::Sum> sums;
    co_await parallel_for(ranges.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
      for (uint64_t from = ranges[index].offset; from < ranges[index].end(); from += kMiB) {
        const Range range = ranges[index].within({from, kMiB}).within({0, replica_.primary.size()});
        const Bytes content = co_await scan(range);
        if (watch.overflowed()) co_return;
        for (const Range& part : watch.untouched_parts({from, content.size()}))
          sums.push_back(
              {at, part, Overwritten::checksum_of(content.slice(part.offset - from, part.length))});
      }
    });
    if (watch.overflowed()) co_return std::nullopt;
    co_return co_await check_sums(replica_, protection_.volume(), std::move(sums), nullptr);
  }

  // Empty if it cannot be read.
  Task<Bytes> scan(Range range) {
    try {
      if (!range.empty()) co_return co_await replica_.primary.scan(range.offset, range.length);
    } catch (const Error&) {
      unread_ = hull_of(unread_, range);
    }
    co_return Bytes();
  }

  // A gap may have opened of which this splitter has not heard yet.
  Task<> require_no_known_loss() {
    const VolumeView view = co_await describe_volume(replica_);
    if (const auto objection = object_while_running(replica_.ledger, view))
      throw Error(ErrorCode::kFailed, "{}: `varve wait --protected`, and try again", objection->text);
  }

  Task<> act_on_findings() {
    const Range volume{0, replica_.primary.size()};
    const std::vector<Range> wrong = std::exchange(wrong_, {}).parts_in(volume);
    // Sending it again erases the trace of a lost write, as overwriting it does.
    if (is_recheck() && damaged_.count() > 0) replica_.ledger.note_lost_sum();
    if (!reports_damage_) damaged_ = {};
    const std::vector<Range> damaged = std::exchange(damaged_, {}).parts_in(volume);
    if (wrong.empty() && damaged.empty()) co_return;
    note_in_status(wrong);
    note_in_status(damaged);
    found_.differing += length_of(wrong);
    found_.damaged += length_of(damaged);
    spdlog::warn("{}: {} of its history differs from its primary, and {} cannot be read",
                 replica_.name.text(), format_size(length_of(wrong)), format_size(length_of(damaged)));
    // The log hears of it first, since after a repair and a crash nobody could find it again.
    co_await report(replica_, protection_, found_);
    if (!options_.repair) co_return;
    if (!wrong.empty()) co_await protection_.correct(wrong);
    if (!damaged.empty()) co_await protection_.resend(damaged);
  }

  void note_in_status(const std::vector<Range>& ranges) {
    status_.bytes += length_of(ranges);
    RangeSet all;
    for (const Range& range : status_.ranges) all.add(range);
    for (const Range& range : std::span(ranges).first(std::min(ranges.size(), kRangesReported)))
      all.add(range);
    status_.ranges = all.parts_in(kEverything);
    status_.ranges.resize(std::min(status_.ranges.size(), kRangesReported));
  }

  Replica& replica_;
  Protection& protection_;
  VerifyOptions options_;
  OrderStatus& status_;
  RangeSet candidates_;  // They differed from history at a moment that may have passed.
  RangeSet wrong_;
  RangeSet damaged_;
  Range unread_;
  DamagePatience patience_;
  bool reports_damage_ = true;
  Compared found_{.is_repaired = options_.repair};
};

}  // namespace

Task<Range> verify(Replica& replica, Protection& protection, VerifyOptions options, OrderStatus& status) {
  co_return co_await Verification(replica, protection, options, status).run();
}

std::string describe_unread(Range unread) {
  return fmt::format(
      "some of the {} bytes at offset {} of its primary cannot be read, so they are not compared",
      unread.length, unread.offset);
}

Task<> compare_and_resend(Replica& replica, Protection& protection, std::vector<Range> ranges) {
  co_await protection.wait_until_mirrored();
  try {
    OrderStatus status;
    co_await Verification(replica, protection, {.repair = true}, status).run_before_resending(ranges);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_await protection.resend(std::move(ranges));
}

Task<VolumeView> describe_volume(Replica& replica) {
  const DescribeVolumeRequest request{.volume = replica.name.volume};
  co_return co_await replica.host.cluster.call_leader(replica.name.group, request, kPatience);
}

std::optional<Objection> object_while_running(Ledger& ledger, const VolumeView& view) {
  Note note = ledger.note();
  note.acknowledged = std::max(note.acknowledged, std::min(ledger.noted(), view.state.noted));
  return object_to_log(note, view, true);
}

Task<> report_equal(Replica& replica, Protection& protection, Timestamp began, bool has_read_data) {
  co_await report(replica, protection, {.began = began, .is_complete = true, .has_read_data = has_read_data});
  // Only a comparison that began after a finding can show that it is mended.
  const std::optional<Mismatch> mismatch = (co_await describe_volume(replica)).state.mismatch;
  if (mismatch && !mismatch->is_damaged) replica.ledger.note().comparison.ask();
}

}  // namespace varve::splitter
