#include "stored/timeline/objects.h"

#include <algorithm>

#include "base/runtime/scope.h"
#include "base/util/mistakes.h"
#include "clients/s3/object_refused.h"
#include "stored/timeline/segment.h"

namespace varve {
namespace {

constexpr uint32_t kVersion = 1;
constexpr size_t kSegmentsInFlight = 128;
constexpr uint64_t kWeightInFlight = kMiB;

struct Envelope {
  uint32_t version = 0;
  Column content;
};

std::string place_of(ObjectId object, uint32_t offset) {
  return fmt::format("{}@{}", timeline_key(object), offset);
}

size_t count_within(const Span& span, const Mark& mark) {
  return static_cast<size_t>(std::ranges::count_if(
      span.segments, [&](const SegmentRef& segment) { return mark.includes(segment.last); }));
}

Changes open_segment(const Key& key, ObjectId id, const Bytes& object) {
  return unpack_segment(decode<Segment>(open_block(key, id, 0, object)));
}

}  // namespace

Bytes seal_block(const Key& key, ObjectId object, uint32_t offset, const Bytes& content, bool compress) {
  const Envelope envelope{kVersion, compress_column(content, compress ? std::optional(9) : std::nullopt)};
  return encrypt(key, place_of(object, offset), encode(envelope));
}

Bytes open_block(const Key& key, ObjectId object, uint32_t offset, const Bytes& sealed) {
  const auto envelope = decode<Envelope>(decrypt(key, place_of(object, offset), sealed));
  if (envelope.version != kVersion)
    throw Error(ErrorCode::kFailed, "{} needs a newer release of Varve", timeline_key(object));
  return expand_column(envelope.content, kGiB);
}

Bytes reseal_block(const Key& from, const Key& to, ObjectId object, uint32_t offset, const Bytes& sealed) {
  const std::string place = place_of(object, offset);
  return encrypt(to, place, decrypt(from, place, sealed).view());
}

Task<Bytes> get_object(Bucket bucket, ObjectId id, std::optional<Range> range) {
  const std::string key = timeline_key(id);
  std::optional<Bytes> content;
  try {
    content = co_await (range ? bucket.store.get_range(key, *range, Urgency::kMetadata)
                              : bucket.store.get(key, Urgency::kMetadata));
  } catch (const ObjectRefused& refusal) {
    throw Error(ErrorCode::kDamaged, "{} cannot be read: {}", key, refusal.what());
  }
  if (!content) throw Error(ErrorCode::kDamaged, "{} is missing from the store", key);
  if (range && content->size() != range->length) throw Error(ErrorCode::kDamaged, "{} is cut short", key);
  co_return *content;
}

Task<SegmentRef> put_segment(Bucket bucket, ObjectId id, const Changes& changes) {
  SegmentRef ref{.id = id,
                 .last = changes.list.back().mark,
                 .weight = changes.weight(),
                 .first = changes.list.front().mark};
  Chain sealed{co_await offload(Pool::kCompute, [&] {
    for (const Change& change : changes.list) ref.volumes |= volume_bit(change.volume);
    Bytes object = seal_block(bucket.key, id, 0, encode(pack_segment(changes)), false);
    try {
      if (open_segment(bucket.key, id, object) != changes) throw Error(ErrorCode::kDamaged, "it differs");
    } catch (const Error& error) {
      throw report_mistake(fmt::format("a new segment does not read back: {}", error.what()));
    }
    return object;
  })};
  co_await bucket.store.put(timeline_key(id), std::move(sealed), Urgency::kMetadata);
  co_return ref;
}

Task<> for_each_segment(Bucket bucket, std::span<const SegmentRef> segments,
                        std::function<void(const Changes&)> use) {
  while (!segments.empty()) {
    std::vector<Bytes> sealed;
    for (uint64_t weight = 0;
         sealed.size() < std::min(segments.size(), kSegmentsInFlight) && weight < kWeightInFlight;) {
      weight += segments[sealed.size()].weight;
      sealed.emplace_back();
    }
    co_await parallel_for(sealed.size(), sealed.size(), [&](size_t i) -> Task<> {
      sealed[i] = co_await get_object(bucket, segments[i].id);
    });
    for (size_t i = 0; i < sealed.size(); ++i) {
      co_await offload(Pool::kCompute, [&] { use(open_segment(bucket.key, segments[i].id, sealed[i])); });
    }
    segments = segments.subspan(sealed.size());
  }
}

size_t count_segments_to_reach(const Span& span, const Mark& until) {
  const size_t end = count_within(span, until);
  const Mark& reached = end == 0 ? span.base.mark : span.segments[end - 1].last;
  const bool is_short = reached.time < until.time && reached.position < until.position;
  return is_short && end < span.segments.size() ? end + 1 : end;
}

std::span<const SegmentRef> segments_between(const Span& span, const Mark& after, const Mark& until) {
  const size_t first = count_within(span, after);
  size_t end = count_segments_to_reach(span, until);
  if (end > 0 && !until.includes(span.segments[end - 1].first)) --end;
  return std::span(span.segments).subspan(std::min(first, end), end - std::min(first, end));
}

Task<> for_each_span(Bucket bucket, const Timeline& timeline, Mark after, Mark until,
                     std::function<Task<>(const Span&)> use) {
  const auto& pages = timeline.pages;
  for (size_t page = 0; page < pages.size() && until.includes(pages[page].first); ++page) {
    if (after.includes(page + 1 < pages.size() ? pages[page + 1].first : timeline.open.base.mark)) continue;
    const auto spans = co_await get_value<std::vector<Span>>(bucket, pages[page].id);
    for (size_t i = 0; i < spans.size() && until.includes(spans[i].base.mark); ++i) {
      if (i + 1 == spans.size() || !after.includes(spans[i + 1].base.mark)) co_await use(spans[i]);
    }
  }
  if (until.includes(timeline.open.base.mark)) co_await use(timeline.open);
}

}  // namespace varve
