#include "stored/timeline/writer.h"

#include <algorithm>

#include "base/util/mistakes.h"
#include "stored/timeline/checkpointer.h"
#include "stored/timeline/fallbacks.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"

namespace varve {
namespace {

bool is_write_or_zero(const Change& change) {
  return change.kind == Change::Kind::kWrite || change.kind == Change::Kind::kZero;
}

// Whether its writes and zeros are just those of `records`, each at its place and moment, with its own
// pieces.
bool has_content_of(const Changes& changes, std::span<const Record> records,
                    std::span<const Recipe> recipes) {
  auto change = changes.list.begin();
  std::span<const Piece> pieces = changes.pieces;
  auto recipe = recipes.begin();
  for (const Record& record : records) {
    if (record.kind != RecordKind::kWrite && record.kind != RecordKind::kZero) continue;
    change = std::find_if(change, changes.list.end(), is_write_or_zero);
    if (change == changes.list.end() || change->mark != Mark{record.time, record.position} ||
        change->range() != range_of(record.volume, record.offset, record.offset + record.length) ||
        (change->kind == Change::Kind::kWrite) != (record.kind == RecordKind::kWrite))
      return false;
    const auto is_same = [](const Piece& stored, const Piece& made) {
      return made.is_zeros() ? stored == Piece{.length = made.length} : stored == made;
    };
    if (record.kind == RecordKind::kWrite &&
        !std::ranges::equal(pieces.first(change->pieces), *recipe++, is_same))
      return false;
    pieces = pieces.subspan(change++->pieces);
  }
  return std::none_of(change, changes.list.end(), is_write_or_zero);
}

}  // namespace

Record slim(Record record) {
  static constexpr std::string_view kOneByte = "r";
  if (record.kind == RecordKind::kWrite) {
    record.payload = looks_random(record) ? Bytes(nullptr, as_view(kOneByte)) : Bytes();
  } else {
    record.payload = Bytes::copy_of(record.payload);
  }
  return record;
}

class TimelineWriter::Work {
 public:
  Work(Bucket into, const std::function<ObjectId()>& ids, TimelineBudget& shared)
      : bucket(into), next_id(ids), budget(shared), checkpointer(into, ids, shared) {}

  Bucket bucket;
  std::function<ObjectId()> next_id;
  const TimelineBudget& budget;
  Checkpointer checkpointer;
};

TimelineWriter::TimelineWriter(Bucket bucket, std::function<ObjectId()> next_id, TimelineBudget& budget)
    : work_(std::make_unique<Work>(bucket, std::move(next_id), budget)) {}

TimelineWriter::~TimelineWriter() = default;

Task<Timeline> TimelineWriter::extend(Timeline timeline, const GroupState& before,
                                      std::span<const Record> records, std::span<const Recipe> recipes) {
  invariant(before.position == timeline.end.position, "a timeline is extended from its end");
  if (!records.empty()) timeline.end = {records.back().time, records.back().position};
  const Changes changes = co_await offload(Pool::kCompute, [&] {
    Changes found;
    GroupState state = before;
    size_t writes = 0;
    for (const Record& record : records) {
      const bool is_write = record.kind == RecordKind::kWrite;
      invariant(!is_write || writes < recipes.size(), "every write has a recipe");
      found.add(state, record, is_write ? recipes[writes++] : std::span<const Piece>());
    }
    if (!has_content_of(found, records, recipes))
      throw report_mistake("a new segment differs from its records");
    return found;
  });
  if (!changes.list.empty())
    timeline.open.segments.push_back(co_await put_segment(work_->bucket, work_->next_id(), changes));
  const size_t pages = timeline.pages.size();
  co_await work_->checkpointer.advance(timeline);
  if (timeline.pages.size() != pages) co_await merge_pages(work_->bucket, work_->next_id, timeline.pages);
  co_return timeline;
}

Task<Timeline> TimelineWriter::thin(Timeline timeline, Retention keep) {
  const Retention had = co_await load_retention(work_->bucket, timeline);
  const Timestamp asked_since = keep.all_since;
  keep.all_since = std::max(had.all_since, std::min(keep.all_since, timeline.end.time));
  std::ranges::copy_if(had.points, std::back_inserter(keep.points),
                       [&](Timestamp at) { return at >= asked_since; });
  if (work_->budget.is_overlong(timeline.open)) keep.points.push_back(fallback_of(timeline.open));
  std::erase_if(keep.points, [&](Timestamp at) { return at >= keep.all_since || !had.keeps(at); });
  std::ranges::sort(keep.points);
  keep.points.erase(std::ranges::unique(keep.points).begin(), keep.points.end());
  timeline.fallbacks = co_await keep_fallbacks(work_->bucket, timeline, keep);
  if (keep == had) co_return timeline;

  timeline.all_since = keep.all_since;
  if (keep.points.empty()) {
    timeline.points.reset();
  } else if (keep.points != had.points) {
    timeline.points = work_->next_id();
    co_await put_value(work_->bucket, *timeline.points, keep.points);
  }
  co_await thin_pages(work_->bucket, work_->next_id, keep, timeline);
  co_await merge_pages(work_->bucket, work_->next_id, timeline.pages);
  co_return timeline;
}

std::optional<ObjectId> TimelineWriter::first_pending() const { return work_->checkpointer.first_pending(); }

}  // namespace varve
