#include "node/collect/sheet.h"

#include "node/collect/ledger_store.h"
#include "node/collect/mark.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"

namespace varve {
namespace {

constexpr size_t kMostSpans = 32;
constexpr size_t kMarksInSheet = 128 * kMiB;
constexpr uint64_t kMostPiecesToMerge = 4 * kMiB;

// Thinned history is walked again at most this often in its age. It then keeps 3% too much at worst.
constexpr int kWalksInAge = 32;

// One walk in this many reads all of the spans that have no sheet, to find damage.
constexpr uint64_t kWalksForOneScrub = 24;

constexpr Position kEnd{UINT64_MAX};

bool chance(double share) { return static_cast<double>(runtime().random() >> 11) * 0x1p-53 < share; }

class SheetKeeper {
 public:
  SheetKeeper(Bucket bucket, const SheetsRequest& request) : bucket_(bucket), request_(request) {}

  Task<Sheeted> run() {
    kept_ = co_await load_retention(bucket_, request_.timeline);
    const Position from = request_.upkeep == Upkeep::kNone ? first_unmarked_span() : Position{};
    closed_ = co_await load_closed_spans(bucket_, request_.timeline, from);
    co_await keep_up();

    std::vector<Span> spans(first_span_after(std::max(covered(), request_.marked_spans_until)),
                            closed_.cend());
    spans.push_back(request_.timeline.open);
    Marks rest(kMarksInReply, request_.seed);
    const bool reads_all = request_.upkeep != Upkeep::kNone && chance(1.0 / kWalksForOneScrub);
    co_await mark_spans(bucket_, std::move(spans), kept_, std::max(covered(), request_.marked_until),
                        reads_all, rest);
    ObjectSet lists;
    if (request_.timeline.points) lists.add(*request_.timeline.points);
    for (const PageRef& page : request_.timeline.pages) lists.add(page.id);
    rest.add_objects(lists);
    co_return Sheeted{std::move(sheets_), {co_await offload(Pool::kCompute, [&] { return rest.encode(); })}};
  }

 private:
  using SpanIterator = std::vector<Span>::const_iterator;

  Position covered() const { return sheets_.empty() ? Position{} : sheets_.back().until; }

  Position first_unmarked_span() const {
    return request_.sheets.empty() ? request_.marked_spans_until : request_.sheets.back().until;
  }

  // A span that ends just there is included, since an empty one may have been closed there since.
  SpanIterator first_span_after(Position position) const {
    return std::ranges::lower_bound(closed_, position, {},
                                    [](const Span& span) { return span.end.position; });
  }

  bool is_thinned(const Span& span) const { return span.end.time <= kept_.all_since; }

  uint64_t points_between(Timestamp from, Timestamp to) const {
    return std::ranges::lower_bound(kept_.points, to) - std::ranges::lower_bound(kept_.points, from);
  }

  bool is_due(const SheetRef& sheet) const {
    if (request_.upkeep < Upkeep::kLazy) return false;
    const auto inside = [&](Timestamp time) {
      return std::min(std::max(time, sheet.first_change), sheet.to);
    };
    if (inside(kept_.all_since) == inside(sheet.all_since) &&
        points_between(sheet.from, sheet.to) == sheet.points)
      return false;
    return request_.upkeep != Upkeep::kLazy ||
           kept_.all_since - sheet.all_since >= (sheet.all_since - sheet.to) / kWalksInAge;
  }

  Task<> keep_up() {
    const std::vector<SheetRef>& old = request_.sheets;
    for (size_t next = 0; next < old.size(); ++next) {
      if (old[next].until <= covered()) continue;
      const bool scrubs = request_.upkeep == Upkeep::kLazy && request_.scrubs;
      if (!scrubs && !is_due(old[next]) && old[next].after <= covered()) {
        sheets_.push_back(old[next]);
        continue;
      }
      if (request_.upkeep == Upkeep::kPretend) co_return;
      while (!scrubs && next + 1 < old.size() && is_due(old[next + 1])) ++next;
      co_await cover_until(old[next].until, scrubs);
    }
    if (request_.upkeep == Upkeep::kNone || request_.upkeep == Upkeep::kPretend) co_return;
    co_await cover_until(kEnd, false);
  }

  // A sheet can end only where a moment is retained, so this may go further, or stop short for want of one.
  Task<> cover_until(Position goal, bool reads_all) {
    while (covered() < goal) {
      Position until = covered();
      auto end = first_span_after(until);
      size_t spans = 0;
      for (auto span = end; span != closed_.end() && until < goal && spans < kMostSpans; ++span) {
        if (last_retained(*span, kept_) <= until) continue;
        if (spans > 0 && is_thinned(*std::prev(end)) != is_thinned(*span)) break;
        until = last_retained(*span, kept_);
        end = std::next(span);
        ++spans;
      }
      if (spans == 0) co_return;
      while (absorbs_last(spans, is_thinned(*std::prev(end)))) {
        spans += sheets_.back().spans;
        sheets_.pop_back();
      }
      co_await make_sheet(end, until, spans, reads_all);
    }
  }

  // Sheets merge as the digits of a counter carry, so each span is walked a few times, and sheets stay few.
  bool absorbs_last(size_t spans, bool thinned) const {
    if (sheets_.empty()) return false;
    const SheetRef& last = sheets_.back();
    return last.spans <= spans && last.spans + spans <= kMostSpans && last.pieces <= kMostPiecesToMerge &&
           (last.to <= kept_.all_since) == thinned;
  }

  Task<> make_sheet(SpanIterator end, Position until, size_t spans, bool reads_all) {
    const auto first = first_span_after(covered());
    SheetRef sheet{
        .key = new_ledger_key(request_.batch),
        .after = covered(),
        .until = until,
        .from = first->base.mark.time,
        .first_change = first->segments.empty() ? first->base.mark.time : first->segments.front().last.time,
        .to = std::prev(end)->end.time,
        .all_since = kept_.all_since,
        .spans = spans,
        .list_of_points = request_.timeline.points};
    sheet.points = points_between(sheet.from, sheet.to);
    Marks marks(kMarksInSheet, request_.seed);
    std::vector<Span> walked(first, end);
    sheet.pieces = co_await mark_spans(bucket_, std::move(walked), kept_, sheet.after, reads_all, marks);
    SheetSummary summary;
    EncodedMarks cells;
    co_await offload(Pool::kCompute, [&] {
      sheet.packs = reach_of(marks.packs());
      summary = summarise(marks);
      cells = marks.encode();
    });
    co_await parallel_for(2, 2, [&](size_t part) {
      return part == 0 ? put_ledger_object(bucket_, sheet.key, summary)
                       : put_ledger_object(bucket_, sheet.cells_key(), cells);
    });
    sheets_.push_back(std::move(sheet));
  }

  Bucket bucket_;
  const SheetsRequest& request_;
  Retention kept_;
  std::vector<Span> closed_;
  std::vector<SheetRef> sheets_;  // Each begins no later than the one before ends.
};

}  // namespace

SheetSummary summarise(const Marks& marks) {
  SheetSummary summary{marks.objects().encode(), marks.packs().encode()};
  for (const uint64_t writer : marks.packs().writers()) {
    for (const PackId pack : marks.packs().of_writer(writer)) {
      const Cells* cells = marks.cells(pack);
      summary.counts.push_back(cells == nullptr ? UINT32_MAX : cells->count());
    }
  }
  return summary;
}

Task<Sheeted> answer_sheets(Bucket bucket, SheetsRequest request) {
  try {
    SheetKeeper keeper(bucket, request);
    co_return co_await keeper.run();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  MarkRequest whole{request.timeline, request.marked_until, request.seed, request.upkeep != Upkeep::kNone};
  co_return Sheeted{.rest = co_await answer_mark(bucket, std::move(whole))};
}

}  // namespace varve
