// The first half of marking: what a timeline names. trace.h follows that into the bases of deltas.
#pragma once

#include "node/collect/messages.h"
#include "stored/format/bucket.h"
#include "stored/timeline/retention.h"

namespace varve {

// Most directories fit.
constexpr size_t kShortTail = 4 * kKiB;

constexpr size_t kMarksInReply = kMaxMessageSize / 3;

// In the layers and segments of its open span.
uint64_t count_open_extents(const Timeline& timeline);

// Marking a short timeline is all round trips, so it costs 1, and any other this much.
constexpr size_t kCostOfLongMark = 8;
size_t cost_of_marking(const Timeline& timeline);

// As walk_timeline(), with the `reads_all` and `lost` of `visitor`.
Task<> mark_timeline(Bucket bucket, Timeline timeline, Position after, Marks& marks, TimelineVisitor visitor);

// As walk_spans(). Returns how many pieces it met.
Task<uint64_t> mark_spans(Bucket bucket, std::vector<Span> spans, Retention kept, Position after,
                          bool reads_all, Marks& marks);

Task<Marked> answer_mark(Bucket bucket, MarkRequest request);

// Calls `visit` with every id, `limit` at a time.
Task<> for_each_object(const ObjectSet& ids, size_t limit, std::function<Task<>(PackId)> visit);

}  // namespace varve
