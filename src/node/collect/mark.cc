#include "node/collect/mark.h"

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "stored/timeline/walk.h"

namespace varve {

uint64_t count_open_extents(const Timeline& timeline) {
  uint64_t count = 0;
  for (const SegmentRef& segment : timeline.open.segments) count += segment.weight;
  for (const LayerRef& layer : timeline.open.base.layers) count += layer.extents;
  return count;
}

size_t cost_of_marking(const Timeline& timeline) {
  constexpr uint64_t kMostInShort = 20'000;
  return timeline.pages.empty() && count_open_extents(timeline) <= kMostInShort ? 1 : kCostOfLongMark;
}

namespace {

// Returns how many pieces `walk` named.
Task<uint64_t> mark_with(std::function<Task<>(TimelineVisitor)> walk, TimelineVisitor visitor, Marks& marks) {
  ObjectSet objects;
  uint64_t count = 0;
  visitor.object = [&](ObjectId id) { objects.add(id); };
  visitor.pieces = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    count += pieces.size();
    co_await offload(Pool::kCompute, [&] { marks.add(std::exchange(pieces, {})); });
  };
  co_await walk(std::move(visitor));
  marks.add_objects(objects);
  co_return count;
}

}  // namespace

Task<> mark_timeline(Bucket bucket, Timeline timeline, Position after, Marks& marks,
                     TimelineVisitor visitor) {
  const auto walk = [&](TimelineVisitor with) {
    return walk_timeline(bucket, timeline, std::move(with), after);
  };
  co_await mark_with(walk, std::move(visitor), marks);
}

Task<uint64_t> mark_spans(Bucket bucket, std::vector<Span> spans, Retention kept, Position after,
                          bool reads_all, Marks& marks) {
  const auto walk = [&](TimelineVisitor with) {
    return walk_spans(bucket, spans, kept, std::move(with), after);
  };
  co_return co_await mark_with(walk, {.reads_all = reads_all}, marks);
}

Task<Marked> answer_mark(Bucket bucket, MarkRequest request) {
  Marks marks(kMarksInReply, request.seed);
  Marked marked;
  co_await mark_timeline(bucket, std::move(request.timeline), request.after, marks,
                         {.reads_all = request.reads_all,
                          .lost = [&](Loss loss) { marked.lost.emplace(loss.object, loss.what); }});
  marked.marks = co_await offload(Pool::kCompute, [&] { return marks.encode(); });
  co_return marked;
}

Task<> for_each_object(const ObjectSet& ids, size_t limit, std::function<Task<>(PackId)> visit) {
  const std::vector<uint64_t> writers = ids.writers();
  size_t next_writer = 0;
  std::vector<PackId> left;
  co_await parallel_for(ids.size(), limit, [&](size_t) {
    while (left.empty()) left = ids.of_writer(writers.at(next_writer++));
    const PackId id = left.back();
    left.pop_back();
    return visit(id);
  });
}

}  // namespace varve
