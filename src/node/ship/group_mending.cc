// What a GroupShipper does when a check has found that its timeline has lost an object.
#include "node/ship/bookmarks.h"
#include "node/ship/group_shipper.h"
#include "stored/timeline/mend.h"

namespace varve {
namespace {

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

Task<Mended> GroupShipper::mend() {
  Mended mended;
  co_await between_commits([&]() -> Task<> { mended = co_await mend_now(); });
  co_return mended;
}

Task<Mended> GroupShipper::mend_now() {
  const Bucket bucket = timeline_.bucket();
  while (true) {
    Catalogue next = catalogue_.published().value();
    timeline_.begin();
    const auto next_id = [this] { return timeline_.draw(); };
    const bool relists = co_await has_lost_its_points(bucket, next.timeline);
    if (relists) {
      const auto list = co_await load_bookmarks(shared_.catalogue.kv, next.group.id);
      const GroupPolicy& policy = next.group.policy;
      const Retention plan = plan_retention(policy, next.state, {}, catalogue_.clock(policy).now,
                                            with_pins_of_log(pinned_times(list.value), log_->committed()));
      next.timeline = co_await relist_points(bucket, next_id(), next.timeline, plan.points);
    }
    const Mending mending =
        co_await mend_timeline(bucket, next_id, shared_.budget, next.timeline, next.state);
    Mended mended{.shipped = next.state.time};
    for (const auto& [volume, ranges] : mending.unknown)
      mended.unknown[next.state.volumes.at(volume).name] = ranges;
    if (mending.timeline) next.timeline = *mending.timeline;
    if ((!relists && !mending.timeline) || co_await catalogue_.commit(next, timeline_.referents()))
      co_return mended;
    co_await after_refusal();
  }
}

}  // namespace varve
