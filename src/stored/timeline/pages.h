// Keeps the list of a timeline's closed spans short.
#pragma once

#include <functional>
#include <span>

#include "stored/timeline/retention.h"

namespace varve {

struct Neighbours {
  size_t first = 0;
  size_t count = 0;
};

// The longest run of at least eight neighbours, of at most `limit` in all, in which none is more than a
// quarter. Merging only such runs keeps their number, and how often anything is rewritten, logarithmic.
std::optional<Neighbours> find_run_to_merge(std::span<const uint64_t> sizes, uint64_t limit = UINT64_MAX);

Task<PageRef> put_page(Bucket bucket, ObjectId id, const std::vector<Span>& spans);

// It leaves out those that are lost: damage to old history must not stop new history.
Task<> merge_pages(Bucket bucket, const std::function<ObjectId()>& next_id, std::vector<PageRef>& pages);

// Drops the spans and the segments that no moment of `keep` reads. A lost page stays while it may hold one.
Task<> thin_pages(Bucket bucket, const std::function<ObjectId()>& next_id, const Retention& keep,
                  Timeline& timeline);

// Whether a thinned span is still read to its end, as a fallback may be. The moments on both sides of its
// last record are then retained.
bool is_read_to_its_end(const Span& span, const Retention& keep);

// Those of `keep.points` that the span holds.
std::span<const Timestamp> points_in(const Span& span, const Retention& keep);

}  // namespace varve
