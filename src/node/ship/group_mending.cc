// What a GroupShipper does when a check has found damage, or that some is gone.
#include <spdlog/spdlog.h>

#include "node/catalogue/stored_points.h"
#include "node/ship/bookmarks.h"
#include "node/ship/group_shipper.h"
#include "stored/timeline/fallbacks.h"
#include "stored/timeline/mend.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr Duration kCopyPointsEvery = 5s;

Task<bool> has_lost_its_points(Bucket bucket, Timeline timeline) {
  try {
    co_await load_retention(bucket, std::move(timeline));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return true;
  }
  co_return false;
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

// Without a copy, all that can be done is to list what the policy and the pins would have kept. That holds
// only for as long as those do.
Task<CatalogueWriter::Rules> GroupShipper::relist(Catalogue& next) {
  Kv& kv = shared_.catalogue.kv;
  const ObjectId id = timeline_.draw();
  if (const auto points =
          co_await load_copy_of_points(kv, timeline_.bucket(), next.group, next.timeline.points.value())) {
    co_await put_value(timeline_.bucket(), id, *points);
    next.timeline.points = id;
    co_return CatalogueWriter::Rules();
  }
  const GroupPolicy policy = (co_await load<GroupInfo>(kv, group_key(next.group.name))).value.policy;
  const auto pinned = pinned_times((co_await load_bookmarks(kv, next.group.id)).value);
  GroupPolicy thinned_at_once = policy;  // `keep_all` may have been shorter when the list was made.
  thinned_at_once.keep_all = {};
  const Retention plan = plan_retention(thinned_at_once, next.state, {}, catalogue_.clock(policy).now,
                                        with_pins_of_log(pinned, log_->committed()));
  next.timeline = co_await relist_points(timeline_.bucket(), id, next.timeline, plan.points);
  co_return same_rules(policy, pinned);
}

Task<Mended> GroupShipper::mend_now(const std::vector<Timestamp>& unlinked) {
  const Bucket bucket = timeline_.bucket();
  while (true) {
    Catalogue next = catalogue_.published().value();
    timeline_.begin();
    const auto next_id = [this] { return timeline_.draw(); };
    const bool relists = co_await has_lost_its_points(bucket, next.timeline);
    CatalogueWriter::Rules still_right;
    if (relists) still_right = co_await relist(next);
    const Mending mending =
        co_await mend_timeline(bucket, next_id, shared_.budget, next.timeline, next.state);
    Mended mended{.shipped = next.state.time};
    for (const auto& [volume, ranges] : mending.unknown)
      mended.unknown[next.state.volumes.at(volume).name] = ranges;
    if (mending.timeline) next.timeline = *mending.timeline;
    const std::vector<Outage> spoiled = (co_await shared_.load_spoiled(next.group.name)).stretches;
    const bool has_news = std::exchange(next.spoiled, spoiled) != spoiled;
    const bool links = link_checkpoints(next.timeline, unlinked);
    if ((!relists && !links && !mending.timeline && !has_news) ||
        co_await catalogue_.commit(next, timeline_.referents(), still_right))
      co_return mended;
    co_await after_refusal();
  }
}

}  // namespace varve
