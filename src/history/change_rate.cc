#include "history/change_rate.h"

#include "history/diff.h"
#include "stored/format/doubts.h"
#include "stored/timeline/retention.h"

namespace varve {

Task<std::optional<uint64_t>> measure_change(Source& source, Duration period) {
  const std::shared_ptr<const Catalogue> catalogue = co_await source.catalogue();
  const GroupState exact = exact_view(catalogue->state);
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue->timeline);
  const auto last = point_at_or_before(exact.time, exact, kept);
  if (!last) co_return std::nullopt;
  // No less changes in a longer time.
  auto first = point_at_or_before(*last - period, exact, kept);
  if (!first) first = point_at_or_after({}, exact, kept);
  if (first == last) co_return std::nullopt;
  co_await source.hold(first.value());
  co_await source.hold(*last);
  const std::unique_ptr<Moment> from = co_await Moment::open(source, {*first});
  const std::unique_ptr<Moment> to = co_await Moment::open(source, {*last});
  double changed = 0;
  co_await diff(*from, *to, {.quick = true},
                [&](VolumeId, Range range) { changed += static_cast<double>(range.length); });
  double size = 0;
  for (const auto& [id, volume] : to->volumes()) size += static_cast<double>(volume.size);
  co_return static_cast<uint64_t>(
      std::min(size, changed * std::max(1.0, to_seconds(period) / to_seconds(*last - *first))));
}

}  // namespace varve
