#include "host/splitter/origin_work.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/digest_check.h"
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

// Fewer are left until the end, by when many need no request. Many more would make writes wait.
constexpr size_t kMostSums = 250'000;

// A device may have to write its zeros, and the application's writes to them wait meanwhile.
constexpr uint64_t kZerosAtOnce = 64 * kMiB;

// Damage in the store is narrowed down to so much.
constexpr uint64_t kDamageGrain = kMiB;

Error differs_at(uint64_t offset) { return {ErrorCode::kDamaged, "it differs at offset {}", offset}; }

}  // namespace

Task<> OriginWork::start() {
  if (note_.map == 0) co_return;
  const bool is_short = note_.point.group_id == replica_.ledger.note().group &&
                        replica_.path.logging_period() && replica_.ledger.dirty().dirty_bytes() <= kShortCopy;
  working_.spawn(run());
  if (is_short) co_await race(protection_.wait_until_mirrored(), sleep_for(kWaitForShortCopy));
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
  for (Duration next_look = 1s; !replica_.path.failure();) {
    Duration pause = 2s;
    try {
      co_await finish();
      co_return replica_.note_trouble(Trouble::kFill, "");
    } catch (const Error& error) {
      if (disk_.stage() == OriginStage::kEnded && error.code() == ErrorCode::kInGap) {
        replica_.note_trouble(Trouble::kFill, error.what());  // Its pin is kept for an operator.
      } else if (disk_.stage() == OriginStage::kEnded && error.code() == ErrorCode::kExists) {
        replica_.note_trouble(Trouble::kFill, "");  // A gap may yet open over its point.
        pause = next_look = std::min(2 * next_look, kPatience);
      } else {
        spdlog::warn("{}: {}; trying again", replica_.name.text(), error.what());
      }
      if (is_final(error)) pause = kPatience;
      if (disk_.is_filling() && error.code() != ErrorCode::kUnavailable)
        replica_.note_trouble(Trouble::kFill, fmt::format("its fill cannot end: {}", error.what()));
    }
    co_await sleep_for(pause);
  }
}

Task<> OriginWork::finish() {
  if (disk_.is_filling()) co_await fill();
  if (disk_.is_checking()) co_await check();
  if (disk_.stage() == OriginStage::kRefuted) {
    replica_.distrust({"it is not shown to hold its `--from`"});
    protection_.open_gap();
    co_await replica_.ledger.save();
    while (replica_.ledger.dirty().all()) co_await sleep_for(100ms);  // Until the log has saved that gap.
    disk_.end();
  }
  if (note_.map == 0) co_return;
  co_await replica_.ledger.save();
  co_await replica_.path.settle();
  co_await disk_.map().discard();
  const UnpinOriginRequest unpin{note_.point};
  if (!unpin.origin.bookmark.empty()) co_await replica_.host.cluster.call_any(unpin, kPatience);
  note_ = {};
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
    std::vector<Range> ranges = disk_.missing_in({span});
    if (ranges.empty()) break;
    if (const std::vector<Range> kept = disk_.replaced().ranges_in(span); !kept.empty()) {
      RangeSet both;
      for (const Range& range : ranges) both.add(range);
      for (const Range& range : kept) both.add(range);
      ranges = both.parts_in(span);
    }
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

Task<> OriginWork::fill() {
  // The gap closes once the dirty ranges have been copied, so they come first.
  const DirtyMap& dirty = replica_.ledger.dirty();
  for (auto run = dirty.next(0); run && dirty.dirty_bytes() < dirty.size() / 2;) {
    const uint64_t end = run->offset + kShortestSpan;
    std::vector<Range> ranges;
    for (; run && run->offset < end && ranges.size() < kMaxRangesInPass; run = dirty.next(run->end()))
      ranges.push_back(*run);
    const auto turn = co_await replica_.host.reading_origins.acquire();
    co_await deliver(fill_ranges(std::move(ranges)), Promise<>());  // What fails is met again below.
  }
  damage_.reset();
  co_await for_each_span(std::bind_front(&OriginWork::fill_span, this));
  if (damage_ && !disk_.missing_in({{0, note_.point.size}}).empty()) throw Error(*damage_);
  co_await disk_.fill_marks();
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

// What can never be compared, on either side, is not shown to be equal.
Task<> OriginWork::check() {
  const auto until_refuted = [this]() -> Task<> {
    while (disk_.is_checking()) co_await sleep_for(100ms);
  };
  const auto compare = [this]() -> Task<> {
    co_await for_each_span([this](Range span) {
      return until_none_pending(span, std::bind_front(&OriginWork::check_ranges, this));
    });
    co_await check_sums();
  };
  try {
    co_await race(compare(), until_refuted());
  } catch (const Error& error) {
    if (!is_final(error) || error.code() == ErrorCode::kNotFound) throw;
    spdlog::error("{} is not shown to hold {}@position:{}, so all since its start is a gap: {}",
                  replica_.name.text(), note_.point.group, note_.point.position.value, error.what());
    disk_.end(OriginStage::kRefuted);
  }
  if (!disk_.is_checking()) co_return;
  disk_.end();
  spdlog::info("{} is checked", replica_.name.text());
}

// A range leaves the map before it is overwritten. So one that is still there after it was read is as it
// came.
Task<> OriginWork::check_ranges(std::vector<Range> ranges) {
  const auto use = [&](const Digests& reply) -> Task<> {
    RangeSet equal;
    for (const Digest& digest : reply.digests) {
      if (digest.kind == Digest::Kind::kDamaged)
        throw Error(ErrorCode::kDamaged, "history is damaged at offset {}", digest.range.offset);
      equal.add(digest.range);
    }
    std::optional<uint64_t> wrong;
    ReplacedBytes& replaced = disk_.replaced();
    const auto differs = [&](Range cell) {
      if (!wrong && disk_.map()->ranges.contains(cell)) wrong = cell.offset;
      equal.remove(cell);
      replaced.forget(cell);
    };
    const Range unread =
        co_await check_digests(disk_, reply, differs, std::bind_front(&ReplacedBytes::put_back, &replaced));
    if (wrong) throw differs_at(*wrong);
    if (!disk_.map()->ranges.parts_in(unread).empty())
      throw Error(ErrorCode::kDamaged, "it cannot be read at offset {}", unread.offset);
    replaced.forget(unread);
    // A hole passes for zeros unread, whatever it has replaced.
    for (const Digest& digest : reply.digests)
      digest.kind == Digest::Kind::kZeros ? replaced.forget(digest.range) : replaced.note_equal(digest.range);
    PendingChange change{.removed = equal.parts_in({0, kMaxVolumeSize})};
    co_await disk_.map().commit(std::move(change));
  };
  DigestVolumeRequest request = request_for(std::move(ranges));
  co_await read_digests(replica_.host.cluster, std::move(request), use);
  if (disk_.map()->sums.size() > kMostSums) co_await check_sums();
}

// Those that there are now. The application may add more as fast as they go.
Task<> OriginWork::check_sums() {
  const auto turn = co_await checking_sums_.acquire();
  for (size_t left = disk_.map()->sums.size(); left > 0;) {
    const size_t count = std::min(left, kMaxRangesInPass);
    std::vector<OverwrittenSum> sums;
    std::copy_n(disk_.map()->sums.begin(), count, std::back_inserter(sums));
    std::ranges::sort(sums, {}, &OverwrittenSum::range);
    std::erase_if(sums, [this](const OverwrittenSum& sum) { return disk_.replaced().were_equal(sum.range); });
    if (!sums.empty()) co_await drop_shown_by_digests(sums);
    co_await compare_with_bytes(sums);
    PendingChange change{.compared_sums = count};
    co_await disk_.map().commit(std::move(change));
    left -= count;
  }
}

// One that is left differs, or else an extent of the origin ends inside one of its cells.
Task<> OriginWork::drop_shown_by_digests(std::vector<OverwrittenSum>& sums) {
  DigestVolumeRequest request = request_for({});
  request.is_in_cells = true;
  std::map<uint64_t, uint64_t> totals;  // By the end of each range.
  for (const OverwrittenSum& sum : sums) totals[request.ranges.emplace_back(sum.range).end()] = 0;
  const auto use = [&](const Digests& reply) -> Task<> {
    static constexpr std::array<uint8_t, kDigestBlock> kZeros{};
    for (const Digest& digest : reply.digests) {
      size_t next_sum = digest.first_sum;
      for (Range rest = digest.range; !rest.empty() && digest.kind != Digest::Kind::kDamaged;) {
        const Range cell = first_cell(rest);
        const uint32_t sum = digest.kind == Digest::Kind::kZeros
                                 ? piece_checksum(ByteView(kZeros).first(cell.length))
                                 : sum_at(reply, next_sum++);
        if (const auto total = totals.upper_bound(cell.offset); total != totals.end())
          total->second += OverwrittenSum::share_of(cell, sum);
        rest = Range::between(cell.end(), rest.end());
      }
    }
    co_return;
  };
  co_await read_digests(replica_.host.cluster, std::move(request), use);
  std::erase_if(sums, [&](const OverwrittenSum& sum) { return totals.at(sum.range.end()) == sum.checksum; });
}

Task<> OriginWork::compare_with_bytes(std::span<const OverwrittenSum> sums) {
  while (!sums.empty()) {
    std::vector<Range> ranges;
    for (uint64_t bytes = 0; const OverwrittenSum& sum : sums) {
      if (ranges.size() == kMostOriginRanges || (bytes += sum.range.length) > kMostOriginBytes) break;
      ranges.push_back(sum.range);
    }
    Bytes content = co_await disk_.read_origin(ranges);
    for (const auto [offset, length] : ranges) {
      if (OverwrittenSum::of(offset, content.slice(0, length)).checksum != sums.front().checksum)
        throw differs_at(offset);
      content = content.slice(length);
      sums = sums.subspan(1);
    }
  }
}

}  // namespace varve::splitter
