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
constexpr Duration kWorthAWarning = 2s;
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

// A splitter that runs is heard within about a second.
constexpr Duration kWaitForOtherSplitters = 1500ms;

// For an object that a working store lacks, before history counts as unable to supply it.
constexpr Duration kPatienceWithDamage = 2min;

bool is_missing_from_history(const Error& error) {
  return error.code() == ErrorCode::kDamaged || error.code() == ErrorCode::kNotRetained ||
         error.code() == ErrorCode::kInGap;
}

bool is_without_cluster(const Replica& replica) {
  return replica.path.is_alone() || replica.path.passes_through();
}

// A `--supersede` in the place of its `--from`.
bool is_taken_as_it_is(Replica& replica) {
  return !claim_for(replica.host.claims, replica.name) &&
         replica.host.supersedes_until >= std::max(replica.ledger.note().origin.point.time, Timestamp(1ns));
}

bool holds_up_read(Replica& replica, Range range) {
  return replica.origin.is_unchecked(range) && !replica.path.failure() &&
         !(is_without_cluster(replica) && is_taken_as_it_is(replica));
}

// An application that waits for a read may send no write, whose stall would let a `gap` group go on.
Task<> go_alone_if_log_is_silent(Replica& replica, Protection& protection) {
  const std::optional<Duration>& max_stall = replica.ledger.note().max_stall;
  while (true) {
    co_await sleep_for(1s);
    if (!max_stall) continue;
    const Duration limit = std::max<Duration>(*max_stall, 1s);
    const Promise<> answered;
    co_await race(deliver(protection.until_log_answers(), answered), sleep_for(limit));
    if (answered.settled() || !max_stall || !protection.takes_writes() || replica.path.is_alone()) continue;
    spdlog::warn("{}: a read has waited {}: going on alone, inside a gap", replica.name.text(),
                 format_duration(limit));
    replica.path.go_alone();
  }
}

Task<> until_read_is_free(Replica& replica, Protection& protection, Range range) {
  Scope watching;
  watching.spawn(go_alone_if_log_is_silent(replica, protection));
  for (const Instant began = now(); holds_up_read(replica, range); co_await sleep_for(100ms)) {
    Instant& next_warning = replica.host.next_stall_warning[replica.name.text()];
    if (!is_without_cluster(replica) || now() < std::max(began + kWorthAWarning, next_warning)) continue;
    next_warning = now() + 1min;
    const Note& note = replica.ledger.note();
    spdlog::warn(
        "{}: a read waits for the cluster, since its disk has yet to be checked. To read it as it is, "
        "restart "
        "with `--supersede {}` in the place of `--from`",
        replica.name.text(), format_time(std::max(note.origin.point.time, note.clean.in_log)));
  }
}

}  // namespace

Task<> OriginWork::start() {
  if (note_.map == 0) co_return;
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
  is_stopped_ = true;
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
  // If this fails, the end of the work sees to it.
  reporting.spawn(deliver(unpin(Unpinning::kReplaces), Promise<>()));
  for (Duration next_look = 1s; !replica_.path.failure();) {
    Duration pause = 2s;
    try {
      co_await finish();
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
  if (disk_.stage() == OriginStage::kRefuted) {
    replica_.distrust({"it is not shown to hold its `--from`"});
    protection_.open_gap();
    co_await replica_.ledger.save();
    while (replica_.ledger.dirty().all()) co_await sleep_for(100ms);  // Until the log has saved that gap.
    disk_.end();
  }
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
    std::vector<Range> ranges = disk_.missing_in(put_off_.gaps_in(span));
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

Task<> OriginWork::check() {
  try {
    co_await compare_all();
    if (damage_ && is_missing_from_history(*damage_)) co_await outwait_damage();
  } catch (const Difference& difference) {
    if (disk_.is_checking()) refute(difference);
  }
  if (!disk_.is_checking()) co_return;  // The deletion of its group ends it too.
  if (damage_ && !is_missing_from_history(*damage_)) throw Error(*damage_);
  if (damage_ || note_.has_blind_spot) {
    spdlog::error("part of {} cannot be checked, so the moments since its start stay unproven: {}",
                  replica_.name.text(),
                  damage_ ? damage_->what() : "a write replaced what could not be read");
    co_return disk_.abandon_check();
  }
  disk_.end();
  spdlog::info("{} is checked", replica_.name.text());
}

void OriginWork::refute(const Difference& difference) {
  spdlog::error("{} does not hold {}@position:{}: {}", replica_.name.text(), note_.point.group,
                note_.point.position.value, difference.what());
  replica_.withhold_disk();
  disk_.end(OriginStage::kRefuted);
}

// Damage beside the range must not keep it from being compared, so only the first try takes in more.
Task<> OriginWork::check_before_read(Range range) {
  bool has_seen_commit = false;
  const auto unless_freed = [&](Task<> step) {
    return race(std::move(step), until_read_is_free(replica_, protection_, range));
  };
  for (bool is_first = true; holds_up_read(replica_, range) && !beyond_history_.contains(range);
       is_first = false) {
    try {
      co_await unless_freed(disk_.compare_now(is_first ? with_neighbours(range) : range));
      continue;
    } catch (const Difference& difference) {
      if (is_stopped_ || !disk_.is_checking()) throw;
      working_.cancel();
      refute(difference);
      working_.spawn(run());
      break;
    } catch (const Error& error) {
      if (is_first) continue;
      const bool has_ended = replica_.path.passes_through();
      if (has_ended && is_final(error) && error.code() != ErrorCode::kDamaged) {
        beyond_history_.add({0, kMaxVolumeSize});
        break;
      }
      if (!is_missing_from_history(error)) throw;
      if (has_outlasted_patience() && (has_ended || has_seen_commit)) {
        beyond_history_.add(range);
        break;
      }
    }
    if (has_outlasted_patience()) {
      try {
        co_await unless_freed(await_commit());
        has_seen_commit = holds_up_read(replica_, range);
        continue;
      } catch (const Error& error) {
        spdlog::warn("{}: a read waits: {}", replica_.name.text(), error.what());
      }
    }
    co_await sleep_for(1s);
  }
  if (replica_.path.failure() || !disk_.is_unchecked(range)) co_return;
  protection_.note_use(range);
  if (!replica_.path.is_alone()) co_return;
  // It counts as a lone write, so that even a later process opens a gap from before it.
  if (!replica_.ledger.dirty().any()) replica_.ledger.mark_dirty({range.offset, 1});
  co_await replica_.ledger.get_ahead();
}

// Sets `damage_` if something is left.
Task<> OriginWork::compare_all() {
  damage_.reset();
  put_off_ = {};
  const auto attempt = [this](Task<> part) -> Task<> {
    try {
      co_await std::move(part);
    } catch (const Error& error) {
      if (!is_missing_from_history(error)) throw;
      put_off({}, error);
    }
  };
  co_await for_each_span([&](Range span) {
    return attempt(until_none_pending(span, std::bind_front(&OriginWork::check_ranges, this)));
  });
  co_await attempt(check_sums());
}

// A bad sector outranks damage, since it could not be copied.
void OriginWork::put_off(Range range, Error reason) {
  put_off_.add(range);
  if (!damage_ || is_missing_from_history(*damage_)) damage_ = std::move(reason);
}

// Throws while the damage may yet pass.
Task<> OriginWork::outwait_damage() {
  if (!has_outlasted_patience()) throw Error(damage_.value());
  co_await await_commit();
  co_await compare_all();
}

bool OriginWork::has_outlasted_patience() {
  damaged_since_ = std::min(damaged_since_, now());
  return now() - damaged_since_ >= kPatienceWithDamage;
}

// A store that runs without its disk lacks everything, but nothing is shipped to one. So the last try follows
// a commit.
Task<> OriginWork::await_commit() {
  co_await protection_.resend(std::vector(1, Range{0, std::min<uint64_t>(disk_.size(), kDigestBlock)}));
  const AwaitCommitRequest request{replica_.name.group, protection_.volume()};
  co_await replica_.host.cluster.call_any(request, 2 * kPatience, Lane::kBulk);
}

// A range leaves the map before it is overwritten. So one that is still there after it was read is as it
// came.
Task<> OriginWork::check_ranges(std::vector<Range> ranges) {
  const auto use = [&](const Digests& reply) -> Task<> {
    RangeSet equal;
    for (const Digest& digest : reply.digests) {
      if (digest.kind == Digest::Kind::kDamaged) {
        put_off(digest.range, {ErrorCode::kDamaged, "history is damaged at offset {}", digest.range.offset});
      } else {
        equal.add(digest.range);
      }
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
    if (wrong) throw Difference(*wrong);
    if (!disk_.map()->ranges.parts_in(unread).empty())
      put_off(unread, {ErrorCode::kFailed, "its disk cannot be read at offset {}", unread.offset});
    equal.remove(unread);
    replaced.forget(unread);
    // A hole passes for zeros unread, whatever it has replaced.
    for (const Digest& digest : reply.digests) {
      const bool was_compared = digest.kind != Digest::Kind::kZeros && digest.kind != Digest::Kind::kDamaged;
      was_compared ? replaced.note_equal(digest.range) : replaced.forget(digest.range);
    }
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
        throw Difference(offset);
      content = content.slice(length);
      sums = sums.subspan(1);
    }
  }
}

}  // namespace varve::splitter
