// Puts and gets the objects of a timeline. A get throws kDamaged for one that is missing or damaged.
#pragma once

#include <functional>

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "stored/format/bucket.h"
#include "stored/timeline/changes.h"

namespace varve {

// Adds the format's version, compresses if asked, and encrypts for that offset of that object.
Bytes seal_block(const Key& key, ObjectId object, uint32_t offset, const Bytes& content, bool compress);
Bytes open_block(const Key& key, ObjectId object, uint32_t offset, const Bytes& sealed);

// The same block under another key, at the same length.
Bytes reseal_block(const Key& from, const Key& to, ObjectId object, uint32_t offset, const Bytes& sealed);

Task<Bytes> get_object(Bucket bucket, ObjectId id, std::optional<Range> range = {});

// An object that is one plain struct.
template <class T>
Task<> put_value(Bucket bucket, ObjectId id, const T& value) {
  Chain sealed{
      co_await offload(Pool::kCompute, [&] { return seal_block(bucket.key, id, 0, encode(value), true); })};
  co_await bucket.store.put(timeline_key(id), std::move(sealed), Urgency::kMetadata);
}

template <class T>
Task<T> get_value(Bucket bucket, ObjectId id) {
  const Bytes sealed = co_await get_object(bucket, id);
  co_return co_await offload(Pool::kCompute,
                             [&] { return decode<T>(open_block(bucket.key, id, 0, sealed)); });
}

Task<SegmentRef> put_segment(Bucket bucket, ObjectId id, const Changes& changes);

// Fetches many at a time, and calls `use` with each in order, on a compute thread.
Task<> for_each_segment(Bucket bucket, std::span<const SegmentRef> segments,
                        std::function<void(const Changes&)> use);

// How many of its first segments a closed span must list to show that it holds `until`. The last of them may
// begin later, and is then not read.
size_t count_segments_to_reach(const Span& span, const Mark& until);

// The segments of a span that have changes which `until` includes and `after` does not.
std::span<const SegmentRef> segments_between(const Span& span, const Mark& after, const Mark& until);

// Calls `use` with each span that is kept, in order, from the one that holds `after` to the one that holds
// `until`. Where that first span is gone, it begins with an earlier one if there is any.
Task<> for_each_span(Bucket bucket, const Timeline& timeline, Mark after, Mark until,
                     std::function<Task<>(const Span&)> use);

}  // namespace varve
