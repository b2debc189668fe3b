#include "collect/mark.h"

#include "base/offload.h"
#include "base/scope.h"
#include "timeline/walk.h"

namespace varve {

Task<> mark_timeline(Bucket bucket, Timeline timeline, Position after, Marks& marks) {
  ObjectSet objects;
  Semaphore marking{1};
  co_await walk_timeline(bucket, std::move(timeline),
                         {.object = [&](ObjectId id) { objects.add(id); },
                          .pieces = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
                            const auto alone = co_await marking.acquire();
                            co_await offload(Pool::kCompute, [&] { marks.add(pieces); });
                          }},
                         after);
  marks.add_objects(objects);
}

Task<EncodedMarks> answer_mark(Bucket bucket, MarkRequest request) {
  Marks marks(kMaxMessageSize / 3, request.seed);
  co_await mark_timeline(bucket, std::move(request.timeline), request.after, marks);
  co_return co_await offload(Pool::kCompute, [&] { return marks.encode(); });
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
