#include "node/catalogue/stored_points.h"

#include "base/runtime/offload.h"
#include "clients/s3/object_refused.h"
#include "protocol/directory.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/layout.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

constexpr size_t kLargestCopy = 512 * kKiB;

// Stored: fields may only be appended.
struct CopyOfPoints {
  ObjectId list;
  std::optional<Column> steps;  // From each point to the next, in nanoseconds. Most are a tier's period.
  bool is_in_bucket = false;    // In place of those.
};

Column pack_points(const std::vector<Timestamp>& points) {
  std::vector<Duration> steps;
  Timestamp last;
  for (const Timestamp point : points) steps.push_back(point - std::exchange(last, point));
  return compress_column(encode(steps), 9);
}

std::vector<Timestamp> unpack_points(const Column& column) {
  std::vector<Timestamp> points;
  Timestamp last;
  for (const Duration step : decode<std::vector<Duration>>(expand_column(column, kGiB)))
    points.push_back(last += step);
  return points;
}

Task<std::optional<std::vector<Timestamp>>> points_of(CopyOfPoints copy, ObjectId list) {
  if (copy.list != list || !copy.steps) co_return std::nullopt;
  co_return co_await offload(Pool::kCompute, [&] { return unpack_points(*copy.steps); });
}

}  // namespace

std::string long_copy_key(const Bucket& bucket, std::string_view group) {
  return catalogue_series(bucket, group).folder() + "points";
}

Task<std::optional<std::vector<Timestamp>>> load_copy_of_points(Kv& kv, Bucket bucket, GroupInfo group,
                                                                ObjectId list) {
  CopyOfPoints copy = (co_await load<CopyOfPoints>(kv, points_key(group.id))).value;
  try {
    const std::string key = long_copy_key(bucket, group.name);
    const auto stored = copy.steps ? std::nullopt : co_await bucket.store.get(key, Urgency::kMetadata);
    if (stored) copy = decode<CopyOfPoints>(unwrap(bucket.key, key, *stored));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged || is_refusal(error)) throw;
  }
  co_return co_await points_of(std::move(copy), list);
}

Task<Retention> recall_retention(Kv& kv, Bucket bucket, GroupId group, Timeline timeline) {
  if (timeline.points) {
    if (auto points =
            co_await points_of((co_await load<CopyOfPoints>(kv, points_key(group))).value, *timeline.points))
      co_return Retention{timeline.all_since, *std::move(points)};
  }
  co_return co_await load_retention(bucket, std::move(timeline));
}

Task<> copy_points(Kv& kv, Bucket bucket, GroupInfo group, Timeline timeline) {
  if (!timeline.points) co_return;
  const auto old = co_await load<CopyOfPoints>(kv, points_key(group.id));
  if (old.value.list == *timeline.points && (old.value.steps || old.value.is_in_bucket)) co_return;
  const Retention kept = co_await load_retention(bucket, timeline);
  CopyOfPoints copy{*timeline.points,
                    co_await offload(Pool::kCompute, [&] { return pack_points(kept.points); })};
  if (copy.steps->stored.size() > kLargestCopy) {
    const std::string key = long_copy_key(bucket, group.name);
    co_await bucket.store.put(key, {wrap(bucket.key, key, encode(copy))}, Urgency::kData);
    copy = {.list = copy.list, .is_in_bucket = true};
  }
  const auto listed = co_await load<GroupInfo>(kv, group_key(group.name));
  if (listed.value.id != group.id) co_return;
  co_await kv.commit(
      {.expect = {{points_key(group.id), old.revision}, {group_key(group.name), listed.revision}},
       .changes = {{points_key(group.id), encode(copy)}}});
}

}  // namespace varve
