#include "host/splitter/origin_work.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/digest_check.h"
#include "host/splitter/verify.h"
#include "protocol/ship_messages.h"
#include "stored/format/recipe.h"

namespace varve::splitter {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kReportEvery = 10s;
constexpr uint64_t kShortCopy = 256 * kMiB;
constexpr Duration kWaitForShortCopy = 5s;

// A span arrives in the order of its packs, which cuts the map into a range for each extent.
constexpr uint64_t kShortestSpan = 4 * kGiB;
constexpr uint64_t kMostSpans = 4096;
constexpr size_t kSpansAtOnce = 2;
constexpr size_t kRepliesAtOnce = 8;

// A device may have to write its zeros, and the application's writes to them wait meanwhile.
constexpr uint64_t kZerosAtOnce = 64 * kMiB;

// Damage in the store is narrowed down to so much.
constexpr uint64_t kDamageGrain = kMiB;

// A splitter that runs is heard within about a second.
constexpr Duration kWaitForOtherSplitters = 1500ms;

constexpr uint64_t kLongestRewrite = kMiB;

}  // namespace

Task<> OriginWork::start() {
  if (note_.map == 0 && disk_.stage() == OriginStage::kEnded) co_return;
  const bool is_short = note_.point.group_id == replica_.ledger.note().group &&
                        replica_.path.logging_period() && replica_.ledger.dirty().dirty_bytes() <= kShortCopy;
  working_.spawn(run());
  if (!is_short) co_return;
  co_await race(protection_.wait_until_mirrored(), sleep_for(kWaitForShortCopy));
  const auto until_others_are_heard = [this]() -> Task<> {
    while ((co_await describe_volume(replica_)).awaits_other_splitters) co_await sleep_for(50ms);
  };
  if (replica_.began_origin_change)
    co_await race(deliver(until_others_are_heard(), Promise<>()), sleep_for(kWaitForOtherSplitters));
}

Task<> OriginWork::stop() {
  working_.cancel();
  return disk_.stop();
}

Task<> OriginWork::run() {
  Scope reporting;
  reporting.spawn([this]() -> Task<> {
    for (; disk_.is_filling() || disk_.is_checking(); co_await sleep_for(kReportEvery)) {
      spdlog::info("{}: {} left to {}", replica_.name.text(), format_size(disk_.map()->bytes),
                   disk_.is_filling() ? "fill" : "check");
    }
  });
  reporting.spawn([this]() -> Task<> {
    for (; disk_.is_checking(); co_await sleep_for(1s))
      replica_.note_trouble(Trouble::kWrongDisk, describe_difference());
    replica_.note_trouble(Trouble::kWrongDisk, "");
  });
  // If this fails, the end of the work sees to it.
  reporting.spawn(deliver(unpin(Unpinning::kReplaces), Promise<>()));
  for (Duration next_look = 1s; !replica_.path.failure();) {
    Duration pause = 2s;
    try {
      co_await finish();
      replica_.note_trouble(Trouble::kWrongDisk, "");
      co_return replica_.note_trouble(Trouble::kFill, "");
    } catch (const Error& error) {
      if (disk_.stage() == OriginStage::kEnded && error.code() == ErrorCode::kInGap) {
        replica_.note_trouble(Trouble::kFill, error.what());  // Its pin is kept for an operator.
      } else if (disk_.stage() == OriginStage::kEnded && error.code() == ErrorCode::kExists) {
        replica_.note_trouble(Trouble::kFill, "");  // Its point is still needed.
        pause = next_look = std::min(2 * next_look, kPatience);
      } else {
        spdlog::warn("{}: {}; trying again", replica_.name.text(), error.what());
      }
      if (is_final(error))
        pause = disk_.is_checking() ? next_look = std::min(2 * next_look, kPatience) : kPatience;
      if ((disk_.is_filling() || disk_.is_checking()) && error.code() != ErrorCode::kUnavailable) {
        replica_.note_trouble(
            Trouble::kFill,
            fmt::format("its {} cannot end: {}", disk_.is_filling() ? "fill" : "check", error.what()));
      }
    }
    co_await sleep_for(pause);
  }
}

Task<> OriginWork::finish() {
  if (disk_.is_filling()) co_await fill();
  if (disk_.is_checking()) co_await check();
  if (disk_.stage() == OriginStage::kAbandoned) {
    protection_.open_gap();
    replica_.ledger.dirtied().notify();
    co_await replica_.ledger.save();
    co_await protection_.wait_until_mirrored();
    while ((co_await describe_volume(replica_)).state.unchecked_since) co_await sleep_for(100ms);
    disk_.end();
  }
  if (note_.map == 0) co_return;
  co_await replica_.ledger.save();
  co_await replica_.path.settle();
  co_await disk_.map().discard();
  if (!note_.point.bookmark.empty() && !replica_.path.passes_through()) {
    const VolumeView view = co_await describe_volume(replica_);
    if (view.awaits_disks) throw Error(ErrorCode::kExists, "other volumes have yet to begin from its point");
  }
  co_await unpin(Unpinning::kEnded);
  note_ = {};
}

Task<> OriginWork::unpin(Unpinning why) {
  const UnpinOriginRequest request{note_.point, why};
  if (!request.origin.bookmark.empty()) co_await replica_.host.cluster.call_any(request, kPatience);
}

Task<> OriginWork::for_each_span(std::function<Task<>(Range)> work) {
  const uint64_t size = note_.point.size;
  const uint64_t span = std::max(kShortestSpan, std::bit_ceil(size / kMostSpans));
  co_await parallel_for((size + span - 1) / span, kSpansAtOnce,
                        [&](size_t index) { return work(Range{index * span, span}.within({0, size})); });
}

Task<> OriginWork::until_none_pending(Range span, Pass pass) {
  while (disk_.is_filling() || disk_.is_checking()) {
    const auto turn = co_await replica_.host.reading_origins.acquire();
    std::vector<Range> ranges =
        disk_.is_filling() ? disk_.missing_in({span}) : disk_.uncompared_in(put_off_.gaps_in(span));
    if (ranges.empty()) break;
    ranges.resize(std::min(ranges.size(), kMaxRangesInPass));
    co_await pass(std::move(ranges));
  }
}

DigestVolumeRequest OriginWork::request_for(std::vector<Range> ranges) const {
  const Origin& origin = note_.point;
  return {.group = origin.group,
          .volume = origin.volume,
          .at = origin.position,
          .ranges = std::move(ranges),
          .back_to = disk_.is_filling() ? origin.position : Position{},
          .is_exact = true,
          .origin = origin};
}

// The gap closes once they have been copied.
Task<> OriginWork::take_dirty_ranges_first(Pass pass) {
  const DirtyMap& dirty = replica_.ledger.dirty();
  for (auto run = dirty.next(0); run && dirty.dirty_bytes() < dirty.size() / 2;) {
    const uint64_t end = run->offset + kShortestSpan;
    std::vector<Range> ranges;
    for (; run && run->offset < end && ranges.size() < kMaxRangesInPass; run = dirty.next(run->end()))
      ranges.push_back(*run);
    const auto turn = co_await replica_.host.reading_origins.acquire();
    co_await deliver(pass(std::move(ranges)), Promise<>());  // What fails is met again later.
  }
}

Task<> OriginWork::fill() {
  co_await take_dirty_ranges_first(std::bind_front(&OriginWork::fill_ranges, this));
  damage_.reset();
  co_await for_each_span(std::bind_front(&OriginWork::fill_span, this));
  if (damage_ && !disk_.missing_in({{0, note_.point.size}}).empty()) throw Error(*damage_);
  co_await disk_.fill_marks();
  co_await disk_.save_progress_in(std::vector(1, Range{0, note_.point.size}));
  co_await replica_.take_stock();  // From now on a start takes any later trace for another program's.
  disk_.end();
  spdlog::info("{} is filled", replica_.name.text());
}

// Damage fails a whole pass, and must keep nothing else from being filled.
Task<> OriginWork::fill_span(Range span) {  // NOLINT(misc-no-recursion)
  try {
    co_return co_await until_none_pending(span, std::bind_front(&OriginWork::fill_ranges, this));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    damage_ = error;
  }
  if (span.length <= kDamageGrain) co_return;
  const uint64_t middle = span.offset + std::bit_floor(span.length - 1);
  co_await fill_span(Range::between(span.offset, middle));
  co_await fill_span(Range::between(middle, span.end()));
}

Task<> OriginWork::fill_ranges(std::vector<Range> ranges) {
  std::deque<Promise<>> outcomes;
  Scope writing;
  const auto settle = [&](size_t left) -> Task<> {
    for (; outcomes.size() > left; outcomes.pop_front()) co_await outcomes.front().get();
  };
  const auto write = [&](std::vector<Record> records) -> Task<> {
    co_await settle(kRepliesAtOnce);
    writing.spawn(deliver(disk_.fill(std::move(records)), outcomes.emplace_back()));
  };
  const uint64_t longest = disk_.can_shrink() ? kMaxVolumeSize : kZerosAtOnce;
  const auto use = [&](const Digests& reply) -> Task<> {
    std::vector<Record> records = changes_in(reply);
    for (Record& record : records) {
      for (; record.length > longest; record = make_zero(record.offset + longest, record.length - longest))
        co_await write(std::vector(1, make_zero(record.offset, longest)));
    }
    co_await write(std::move(records));
  };
  DigestVolumeRequest request = request_for(std::move(ranges));
  co_await read_digests(replica_.host.cluster, std::move(request), use);
  co_await settle(0);
}

// What differs stays pending until the application overwrites it, so the check may never end.
Task<> OriginWork::check() {
  const Range whole{0, note_.point.size};
  const Pass pass = std::bind_front(&OriginWork::check_ranges, this);
  co_await take_dirty_ranges_first(pass);
  for (bool is_first = true; disk_.is_checking() && disk_.map()->bytes > 0; is_first = false) {
    if (!is_first) co_await sleep_for(disk_.first_difference() ? 1s : 10ms);
    damage_.reset();
    put_off_ = {};
    co_await for_each_span([&](Range span) { return until_none_pending(span, pass); });
    co_await rewrite_begun_ranges();
    if (damage_ && disk_.is_checking()) throw Error(*damage_);
    replica_.note_trouble(Trouble::kFill, "");
  }
  co_await disk_.save_progress_in(std::vector(1, whole));
  if (!disk_.is_checking()) co_return;  // The deletion of its group ends it too.
  disk_.end();
  spdlog::info("{} is checked", replica_.name.text());
}

// A write that failed, or that a crash cut short, leaves a range that can no longer be compared. The volume
// has the origin's bytes there, and they take the way of any write, which orders them among the clients'.
Task<> OriginWork::rewrite_begun_ranges() {
  const RangeSet& begun = disk_.map()->begun;
  for (Range rest : begun.parts_in({0, note_.point.size})) {
    while (!rest.empty() && disk_.is_checking()) {
      const Range piece = Range{rest.offset, kLongestRewrite}.within(rest);
      rest = Range::between(piece.end(), rest.end());
      const WritePath::Watch watch(replica_.path, piece);
      if (begun.parts_in(piece).empty() || watch.untouched_parts(piece).empty()) continue;
      const Bytes right = co_await disk_.read_origin(std::vector(1, piece));
      if (watch.overflowed() || !disk_.is_checking()) continue;
      std::vector<Task<>> writes;
      for (const Range& untouched : watch.untouched_parts(piece)) {
        for (const auto [offset, length] : begun.parts_in(untouched))
          writes.push_back(
              replica_.path.submit({record_for(offset, right.slice(offset - piece.offset, length))}));
      }
      for (Task<>& write : writes) co_await std::move(write);
    }
  }
}

Task<> OriginWork::check_ranges(std::vector<Range> ranges) {
  const auto use = [&](const Digests& reply) -> Task<> {
    RangeSet equal;
    for (const Digest& digest : reply.digests) {
      if (digest.kind == Digest::Kind::kDamaged) {
        put_off(
            digest.range,
            {ErrorCode::kDamaged,
             "history is damaged at offset {}. To take the disk as it is, put `--supersede {}` in the place "
             "of `--from`",
             digest.range.offset, format_time(disk_.earliest_consent())});
      } else {
        equal.add(digest.range);
      }
    }
    const auto differs = [&](Range cell) {
      disk_.note_difference(cell);
      equal.remove(cell);
    };
    const Range unread = co_await check_digests(disk_.raw(), reply, differs);
    if (!disk_.map()->ranges.parts_in(unread).empty())
      put_off(unread, {ErrorCode::kFailed, "its disk cannot be read at offset {}", unread.offset});
    equal.remove(unread);
    co_await disk_.note_equal(equal);
  };
  DigestVolumeRequest request = request_for(std::move(ranges));
  co_await read_digests(replica_.host.cluster, std::move(request), use);
}

void OriginWork::put_off(Range range, Error reason) {
  put_off_.add(range);
  if (!damage_) damage_ = std::move(reason);
}

// It names no offset, which would change with the application's writes, and be logged each time.
std::string OriginWork::describe_difference() const {
  if (!disk_.first_difference()) return "";
  return "its disk differs from its `--from`, so those ranges are read from the store. `varve wait "
         "--checked` "
         "says how to mend it";
}

}  // namespace varve::splitter
