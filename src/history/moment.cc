#include "history/moment.h"

#include <algorithm>
#include <cstring>

#include "base/runtime/offload.h"
#include "history/limited_reader.h"
#include "history/point.h"
#include "history/tail.h"

namespace varve {
namespace {

// A busy group has a newer catalogue every few seconds, so that alone does not show that damage is passing.
constexpr int kTriesAfterDamage = 4;
constexpr size_t kLookupsInFlight = 64;

bool may_have_moved(const Error& error) {
  return error.code() == ErrorCode::kDamaged || error.code() == ErrorCode::kNotRetained;
}

bool is_unshipped(const Extent& extent) { return extent.piece.pack == kJournalPack; }

// As far as `sorted` covers the start of `range` without a break.
Scan covered_start(const Extents& sorted, SpotRange range) {
  Scan scan{.end = range.from};
  for (auto next = std::ranges::upper_bound(sorted, range.from, {}, &Extent::limit);
       next != sorted.end() && next->first() <= scan.end && scan.end < range.to; ++next) {
    scan.end = scan.extents.emplace_back(next->cut_to(range)).limit();
  }
  return scan;
}

// The volumes where shipped history ends, without their content.
Checkpoint shapes_at_end(const Catalogue& catalogue) {
  Checkpoint end{.mark = catalogue.timeline.open.last()};
  for (const auto& [id, volume] : catalogue.state.volumes) end.volumes[id] = {volume.name, volume.size};
  return end;
}

Task<Scan> lay_over(Scan below, const Extents& above, Spot from) {
  const size_t count = below.extents.size();
  append_within(above, {from, below.end}, below.extents);
  if (count > 0 && below.extents.size() > count)
    below.extents = co_await offload(Pool::kCompute, [&] { return flatten_extents(below.extents); });
  co_return below;
}

}  // namespace

Task<> with_fresh_catalogue(Source& source, std::shared_ptr<const Catalogue> catalogue,
                            std::function<Task<>(std::shared_ptr<const Catalogue>)> attempt) {
  for (int damaged = 0;;) {
    std::exception_ptr failure;
    try {
      co_return co_await attempt(catalogue);
    } catch (const Error& error) {
      if (!may_have_moved(error) || (error.code() == ErrorCode::kDamaged && ++damaged == kTriesAfterDamage))
        throw;
      failure = std::current_exception();
    }
    const auto tried = std::exchange(catalogue, co_await source.reload());
    if (catalogue->sequence == tried->sequence) std::rethrow_exception(failure);
  }
}

Task<std::unique_ptr<Moment>> Moment::open(Source& source, Mark mark, bool reads_all) {
  std::unique_ptr<Moment> moment(new Moment(source, mark));
  moment->reads_all_ = reads_all;
  co_await moment->retry([&](Opened& opened) -> Task<> {
    moment->volumes_ = opened.view.volumes;
    co_return;
  });
  co_return moment;
}

Task<> Moment::confirm() {
  if (mark_.time == Timestamp::max()) co_return;
  co_await source_.look_for_new_gaps();
  co_await check_no_gap_is_known(source_, mark_.time);
}

Task<> Moment::confirm_at_end() {
  co_await source_.look_once_more();
  co_await confirm();
  if (mark_.time != Timestamp::max()) co_await check_no_doubt_is_known(source_, mark_.time);
}

Task<Scan> Moment::scan(SpotRange range) {
  Scan scan;
  co_await retry([&](Opened& opened) -> Task<> { scan = co_await scan_in(opened, range); });
  co_return scan;
}

Task<std::optional<Scan>> Moment::scan_since(Position position, SpotRange range) {
  std::optional<Scan> scan;
  co_await retry([&](Opened& opened) -> Task<> {
    co_await add_shipped(opened);
    std::vector<LayerRef> layers = opened.view.layers;
    // The bottom layer does not say where zeros were written.
    if (std::erase_if(layers, [&](const LayerRef& layer) { return layer.last <= position; }) == 0) co_return;
    const Scan tail = opened.tail ? co_await opened.tail->scan(range) : Scan{.end = range.to};
    View newer{.layers = std::move(layers)};
    Scan shipped = co_await newer.scan(source_.archive().blocks, {range.from, tail.end});
    shipped = co_await lay_over(std::move(shipped), opened.view.recent, range.from);
    scan = co_await lay_over(std::move(shipped), tail.extents, range.from);
  });
  co_return scan;
}

Task<uint64_t> Moment::count_extents_since(Position position) {
  uint64_t count = 0;
  co_await retry([&](Opened& opened) -> Task<> {
    co_await add_shipped(opened);
    count = 0;
    for (const LayerRef& layer : opened.view.layers) count += layer.last > position ? layer.extents : 0;
  });
  co_return count;
}

Task<> Moment::scan_all(SpotRange range, std::function<Task<>(Extents)> use) {
  while (!range.empty()) {
    Scan next = co_await scan(range);
    range.from = next.end;
    co_await use(std::move(next.extents));
  }
}

Task<std::vector<Filled>> Moment::fetch(Extents extents, Fetching how) {
  std::exception_ptr outage;
  try {
    co_return co_await fetch_once(extents, how);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable && std::ranges::any_of(extents, is_unshipped)) {
      outage = std::current_exception();
    } else if (!may_have_moved(error)) {
      throw;
    }
  }
  if (outage) {  // The journals may be out of reach, and the store may have those writes by now.
    const auto newest = co_await source_.reload();
    const auto is_missing = [&](const Extent& extent) {
      return is_unshipped(extent) && Position{extent.piece.offset} > newest->state.position;
    };
    if (std::ranges::any_of(extents, is_missing)) std::rethrow_exception(outage);
    co_await open_on(newest);
  }
  std::vector<Filled> filled;
  co_await retry([&](Opened& opened) -> Task<> {
    filled.clear();
    const Extents found = co_await find_again(opened, extents, filled);
    std::ranges::move(co_await fetch_once(found, Fetching::kWholeFrames), std::back_inserter(filled));
  });
  co_return filled;
}

Task<Bytes> Moment::read(VolumeId volume, uint64_t offset, size_t length, Fetching how) {
  Extents extents;
  co_await scan_all(range_of(volume, offset, offset + length), [&](Extents more) -> Task<> {
    extents.insert(extents.end(), more.begin(), more.end());
    co_return;
  });
  const std::vector<Filled> parts = co_await fetch(std::move(extents), how);
  if (parts.size() == 1 && parts.front().content.size() == length) co_return parts.front().content;
  std::vector<uint8_t> content(length);
  for (const Filled& part : parts)
    std::memcpy(&content[part.spot.offset - offset], part.content.data(), part.content.size());
  co_return Bytes(std::move(content));
}

Task<> Moment::retry(Attempt attempt) {
  auto first = opened_ ? opened_->catalogue : co_await source_.catalogue();
  co_await with_fresh_catalogue(source_, first, [&](std::shared_ptr<const Catalogue> catalogue) -> Task<> {
    const auto opened = co_await open_on(std::move(catalogue));
    co_await attempt(*opened);
  });
}

Task<std::shared_ptr<Moment::Opened>> Moment::open_on(std::shared_ptr<const Catalogue> catalogue) {
  const auto is_open = [&] { return opened_ && opened_->catalogue->sequence >= catalogue->sequence; };
  if (is_open()) co_return opened_;
  const auto turn = co_await opening_.acquire();
  if (is_open()) co_return opened_;

  if (mark_.time != Timestamp::max()) co_await check_point_again(source_, *catalogue, mark_.time);
  Opened opened{.catalogue = catalogue,
                .is_tail_only = source_.has_cluster() && mark_.includes(catalogue->timeline.end),
                .fallbacks = std::make_unique<Fallbacks>(source_.archive().blocks, catalogue->timeline)};
  if (opened.is_tail_only) {
    // A backlog drains while it is read, and listing what is left of it each time would take quadratic time.
    opened.tail = opened_ ? opened_->tail : nullptr;
    if (!opened.tail) opened.tail = co_await read_tail(*catalogue);
    // If the journals have lost that tail, the changes that were shipped in its place lie beyond it.
    const Position last = std::max(opened.tail->position(), catalogue->timeline.open.last().position);
    opened.view = {last, opened.tail->volumes()};
  } else {
    OpenView opening = co_await open_view(source_.archive().blocks, catalogue->timeline, mark_);
    opened.view = co_await opening.finish();
  }
  if (opened_ && opened.view.position != opened_->view.position)
    throw Error(ErrorCode::kInGap, "that moment of {} was lost with the journals that held it",
                source_.group());
  opened_ = std::make_shared<Opened>(std::move(opened));
  co_return opened_;
}

Task<std::shared_ptr<const TailMap>> Moment::read_tail(const Catalogue& catalogue) {
  const Archive& archive = source_.archive();
  const Checkpoint base = shapes_at_end(catalogue);
  if (auto scratch = reads_all_ ? archive.make_scratch() : nullptr) {
    // Past twice the volumes' size, most of a backlog has been overwritten, and is not read again.
    uint64_t most_bytes = 0;
    for (const auto& [id, shape] : base.volumes) most_bytes += 2 * shape.size;
    tail_copy_ = std::make_unique<TailCopy>(std::move(scratch), most_bytes);
  }
  const auto tail = std::make_shared<TailMap>(base, archive.make_scratch());
  co_await for_each_unshipped(
      source_, catalogue.state, mark_, [&](const Changes& changes) { tail->apply(changes, mark_); },
      tail_copy_.get());
  co_await offload(Pool::kCompute, [&] { tail->finish(); });
  co_return tail;
}

Task<Scan> Moment::scan_in(Opened& opened, SpotRange range) {
  Scan tail = opened.tail ? co_await opened.tail->scan(range) : Scan{.end = range.to};
  std::erase_if(tail.extents, [&](const Extent& extent) {
    return is_unshipped(extent) && Position{extent.piece.offset} <= opened.catalogue->state.position;
  });
  range.to = tail.end;
  Scan scan = opened.is_tail_only ? covered_start(tail.extents, range) : Scan();
  if (scan.extents.empty()) {
    co_await add_shipped(opened);
    Scan shipped = co_await opened.view.scan(source_.archive().blocks, range);
    shipped = co_await opened.fallbacks->fill_in(std::move(shipped), mark_);
    scan = co_await lay_over(std::move(shipped), tail.extents, range.from);
  }
  std::erase_if(scan.extents, [](const Extent& extent) { return extent.is_zeros(); });
  co_return scan;
}

Task<> Moment::add_shipped(Opened& opened) {
  if (!opened.is_tail_only) co_return;
  const auto turn = co_await opening_.acquire();
  if (!opened.is_tail_only) co_return;
  const Timeline& timeline = opened.catalogue->timeline;
  const OpenView shipped = co_await open_view(source_.archive().blocks, timeline, timeline.end);
  opened.view.recent = co_await offload(Pool::kCompute, [&] { return shipped.replay.flatten(); });
  opened.view.layers = shipped.layers;
  opened.is_tail_only = false;
}

// Where the bytes of `stale` are now. A write in the journals is one extent, but shipping finds the zeros
// in it, and those go to `zeros`.
Task<Extents> Moment::find_again(Opened& opened, Extents stale, std::vector<Filled>& zeros) {
  Extents found;
  std::ranges::sort(stale, {}, &Extent::first);
  co_await parallel_for(stale.size(), kLookupsInFlight, [&](size_t i) -> Task<> {
    for (SpotRange rest = stale[i].range(); !rest.empty();) {
      const auto skip_to = [&](Spot next) {
        if (rest.from < next)
          zeros.push_back({rest.from, Bytes(std::vector<uint8_t>(next.offset - rest.from.offset))});
        rest.from = next;
      };
      const Scan scan = co_await scan_in(opened, rest);
      for (const Extent& extent : scan.extents) {
        skip_to(extent.first());
        rest.from = extent.limit();
        found.push_back(extent);
      }
      skip_to(scan.end);
    }
  });
  co_return found;
}

Task<std::vector<Filled>> Moment::fetch_once(const Extents& extents, Fetching how) {
  Extents sorted = extents;
  if (!std::ranges::is_sorted(sorted, {}, &Extent::piece))
    co_await offload(Pool::kCompute, [&] { std::ranges::sort(sorted, {}, &Extent::piece); });
  std::vector<Piece> unshipped;
  std::vector<PiecePart> shipped;
  for (const Extent& extent : sorted) {
    if (!is_unshipped(extent)) {
      shipped.push_back({extent.piece, extent.skip, static_cast<uint32_t>(extent.length)});
    } else if (unshipped.empty() || unshipped.back() != extent.piece) {
      unshipped.push_back(extent.piece);
    }
  }
  std::vector<Bytes> from_journals;
  std::vector<Bytes> from_packs;
  co_await parallel_for(2, 2, [&](size_t which) -> Task<> {
    if (which == 0 && !unshipped.empty())
      from_journals = co_await read_unshipped(source_, unshipped, tail_copy_.get());
    if (which == 0 || shipped.empty()) co_return;
    Archive& archive = source_.archive();
    if (archive.limited == nullptr) {
      from_packs = co_await archive.packs.read(shipped, how);
      co_return;
    }
    Extents stored;
    std::ranges::remove_copy_if(sorted, std::back_inserter(stored), is_unshipped);
    const ReadMomentRequest request{
        source_.group(), opened_->catalogue->group.id, mark_, position(), {}, how == Fetching::kWholeFrames};
    from_packs = co_await archive.limited->read_extents(request, std::move(stored));
  });
  std::vector<Filled> filled;
  filled.reserve(sorted.size());
  size_t next_unshipped = 0;
  size_t next_shipped = 0;
  for (const Extent& extent : sorted) {
    if (!is_unshipped(extent)) {
      filled.push_back({extent.first(), std::move(from_packs[next_shipped++])});
      continue;
    }
    if (unshipped[next_unshipped] != extent.piece) ++next_unshipped;
    filled.push_back({extent.first(), from_journals[next_unshipped].slice(extent.skip, extent.length)});
  }
  co_return filled;
}

}  // namespace varve
