// What a GroupShipper does when a check has found damage, or that some is gone.
#include <spdlog/spdlog.h>

#include "clients/s3/object_refused.h"
#include "node/catalogue/stored_points.h"
#include "node/ship/bookmarks.h"
#include "node/ship/group_shipper.h"
#include "stored/catalogue/thinnings.h"
#include "stored/timeline/fallbacks.h"
#include "stored/timeline/mend.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr Duration kCopyPointsEvery = 5s;

// Why the list cannot be read, if it cannot.
Task<std::optional<Error>> loss_of_points(Bucket bucket, Timeline timeline) {
  try {
    co_await load_retention(bucket, std::move(timeline));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return error;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Mended> GroupShipper::mend(std::vector<Timestamp> unlinked) {
  Mended mended;
  co_await between_commits([&]() -> Task<> { mended = co_await mend_now(unlinked); });
  if (const auto& published = catalogue_.published())
    co_await copy_points(shared_.catalogue.kv, shared_.catalogue.bucket, log_->group(), published->timeline);
  co_return mended;
}

// Thinning copies its list too, but not one that was adopted or is of an older release, and it may be cut
// short.
Task<> GroupShipper::keep_points_copied() {
  for (std::optional<ObjectId> copied;; co_await sleep_for(kCopyPointsEvery)) {
    if (!catalogue_.published() || catalogue_.published()->timeline.points == copied) continue;
    const Timeline timeline = catalogue_.published()->timeline;
    try {
      co_await copy_points(shared_.catalogue.kv, shared_.catalogue.bucket, log_->group(), timeline);
      copied = timeline.points;
    } catch (const Error& error) {
      spdlog::debug("copying the points of {}: {}", log_->group().name, error.what());
    }
  }
}

// Without a copy, all that can be done is to list what the policies and the pins would have kept. That holds
// only for as long as those do, and may leave out points. So it is not done while the store only refuses the
// list or its copy: either may be sound. Returns nothing then.
Task<std::optional<CatalogueWriter::Rules>> GroupShipper::relist(Catalogue& next, bool is_refused) {
  Kv& kv = shared_.catalogue.kv;
  std::optional<std::vector<Timestamp>> copy;
  try {
    copy = co_await load_copy_of_points(kv, timeline_.bucket(), next.group, next.timeline.points.value());
  } catch (const ObjectRefused&) {
    is_refused = true;
  }
  if (!copy && is_refused) co_return std::nullopt;
  const ObjectId id = timeline_.draw();
  if (copy) {
    co_await put_value(timeline_.bucket(), id, *copy);
    next.timeline.points = id;
    co_return CatalogueWriter::Rules();
  }
  const GroupPolicy policy = (co_await load<GroupInfo>(kv, group_key(next.group.name))).value.policy;
  const auto pinned = pinned_times((co_await load_bookmarks(kv, next.group.id)).value);
  std::vector<Thinning> thinnings = next.thinnings;
  if (thinnings.empty()) {  // Releases up to 0.4.0 did not note them.
    const Timestamp time = catalogue_.clock(policy).now;
    thinnings.push_back({.keep = policy.keep, .at = time, .all_since = time});
  }
  const auto points =
      replay_thinnings(thinnings, next.state, with_pins_of_log(pinned, log_->committed()), next.calendar);
  next.timeline = co_await relist_points(timeline_.bucket(), id, next.timeline, points);
  co_return same_rules(policy, pinned);
}

Task<Mended> GroupShipper::mend_now(const std::vector<Timestamp>& unlinked) {
  const Bucket bucket = timeline_.bucket();
  while (true) {
    Catalogue next = catalogue_.published().value();
    timeline_.begin();
    const auto next_id = [this] { return timeline_.draw(); };
    const std::optional<Error> loss = co_await loss_of_points(bucket, next.timeline);
    std::optional<CatalogueWriter::Rules> relisted;
    if (loss) relisted = co_await relist(next, is_refusal(*loss));
    const Mending mending =
        co_await mend_timeline(bucket, next_id, shared_.budget, next.timeline, next.state);
    Mended mended{.shipped = next.state.time};
    if (loss && !relisted) mended.refused_list = next.timeline.points;
    for (const auto& [volume, ranges] : mending.unknown)
      mended.unknown[next.state.volumes.at(volume).name] = ranges;
    if (mending.timeline) next.timeline = *mending.timeline;
    const std::vector<Outage> spoiled = (co_await shared_.load_spoiled(next.group.name)).stretches;
    const bool has_news = std::exchange(next.spoiled, spoiled) != spoiled;
    const bool links = link_checkpoints(next.timeline, unlinked);
    if ((!relisted && !links && !mending.timeline && !has_news) ||
        co_await catalogue_.commit(next, timeline_.referents(), relisted.value_or(nullptr)))
      co_return mended;
    co_await after_refusal();
  }
}

}  // namespace varve
