#include "simulator/restorer.h"

#include <algorithm>

#include "history/hedged_store.h"
#include "history/nearby_store.h"
#include "history/relayed_store.h"
#include "history/restore.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/doubts.h"

namespace varve::sim {
namespace {

constexpr size_t kReaderMemory = 8 * kMiB;
constexpr uint8_t kJunk = 0xee;

// It starts out full of junk, so that a range that a restore leaves out shows.
class MemoryTarget : public RestoreTarget {
 public:
  explicit MemoryTarget(const Shapes& volumes) {
    for (const auto& [id, shape] : volumes) images_[id].assign(shape.size, kJunk);
  }

  void expect(uint64_t /*bytes*/) override {}
  Task<> reached(Piece /*done*/) override { co_return; }

  Task<> write(std::vector<Filled> parts) override {
    for (const auto& [spot, content] : parts) copy_bytes(content.view(), at(spot, content.size()));
    co_return;
  }

  Task<> zero(Extents holes) override {
    for (const Extent& hole : holes) std::fill_n(at(hole.first(), hole.length), hole.length, 0);
    co_return;
  }

  Image take(VolumeId volume) { return std::move(images_.at(volume)); }

 private:
  uint8_t* at(Spot spot, uint64_t length) {
    require(spot.offset + length <= images_.at(spot.volume).size(),
            "a restore writes past the end of a volume");
    return images_.at(spot.volume).data() + spot.offset;
  }

  std::map<VolumeId, std::vector<uint8_t>> images_;
};

Task<Images> copy_out(World& world, Source& source, Timestamp label) {
  const auto moment = co_await Moment::open(source, {.time = label});
  const Shapes volumes = moment->volumes();
  if (world.chance(0.15)) co_await sleep_for(spread(world, 100ms, 8s));  // Shipping and collection go on.
  Images images;
  if (world.chance(0.3)) {  // As `varve serve` reads.
    for (const auto& [id, shape] : volumes) {
      const Bytes content = co_await moment->read(id, 0, shape.size);
      images[shape.name].assign(content.view().begin(), content.view().end());
    }
    co_return images;
  }
  RestoreOptions options{.batch_bytes = spread(world, 32 * kKiB, kMiB),
                         .extents_in_memory = spread(world, 32, 4096)};
  for (const auto& [id, shape] : volumes) options.volumes.insert(id);
  MemoryTarget target(volumes);
  SimDisk disk(world);
  const auto scratch = co_await disk.open("scratch");
  co_await restore(*moment, target, *scratch, options);
  for (const auto& [id, shape] : volumes) images[shape.name] = target.take(id);
  co_return images;
}

// An operator who is refused a moment that will not be proved soon asks for it with `--unproven`.
Task<Timestamp> resolve_or_insist(Source& source, Point point, bool are_hosts_gone) {
  const auto catalogue = co_await source.catalogue();
  std::optional<Timestamp> time;
  if (const auto* given = std::get_if<Timestamp>(&point)) time = *given;
  if (const auto* name = std::get_if<std::string>(&point)) {
    if (const Bookmark* bookmark = catalogue->find_bookmark(*name)) time = bookmark->time;
  }
  try {
    co_return co_await resolve_point(source, point);
  } catch (const Error& error) {
    const GroupState& state = source.newest_state();
    const Naming naming = std::holds_alternative<Timestamp>(point) ? Naming::kByTime : Naming::kAny;
    const std::vector<Outage> doubts =
        are_hosts_gone ? doubtful_stretches(state) : state.unproven_stretches();
    if (error.code() != ErrorCode::kInGap || !time || point_at_or_before(*time, state, {}, naming) != time ||
        find_outage(doubts, *time) == nullptr)
      throw;
  }
  source.accept_unproven();
  const Timestamp label = co_await resolve_point(source, point);
  check_point(source.group(), label, source.newest_state(), {}, false);
  co_return label;
}

}  // namespace

Task<RestoredPoint> restore_point(Estate& estate, std::string group, Point point, bool from_store) {
  const auto direct = estate.store.attach("admin");
  RelayedStore relayed(estate.admin);
  HedgedStore hedged(from_store ? *direct : relayed, estate.world.chance(0.5) ? 2 * kMiB : 0);
  NearbyStore nearby(hedged, estate.admin);
  const bool is_hurried = !from_store && estate.world.chance(0.3);
  Archive archive({is_hurried ? static_cast<ObjectStore&>(nearby) : hedged, estate.key}, kReaderMemory);
  Source source(archive, group, from_store ? nullptr : &estate.admin);
  if (!from_store) source.pin();
  RestoredPoint restored{co_await resolve_or_insist(source, point, estate.excuses.is_adopted)};
  restored.caveats = caveats_of(source, point, restored.label);
  require(!restored.caveats.is_unproven || source.accepts_unproven(), "{} gives an unproven moment unasked",
          group);
  const Timestamp asked = restored.caveats.is_held_back ? source.newest_state().time : restored.label;
  const std::vector<Outage> unproven = source.newest_state().unproven_stretches();
  if (const Outage* stretch = find_outage(unproven, asked))
    estate.excuses.called_unproven[group].push_back({stretch->from + 1ns, asked});
  restored.has_silent_host = !silences(source.newest_state()).empty();
  restored.resolved = estate.world.true_time();
  if (!from_store) co_await source.hold(restored.label);
  try {
    restored.images = co_await copy_out(estate.world, source, restored.label);
  } catch (const Error& error) {
    const Duration age = restored.resolved - restored.label;
    require(error.code() != ErrorCode::kNotRetained || from_store || estate.excuses.etcd_upset ||
                estate.excuses.is_adopted || estate.plan.wild_clocks || age > 100ms,
            "a pinned restore of {}@{} lost its point: {}", group, clock_text(restored.label), error.what());
    throw;
  }
  if (!from_store) co_await source.unpin();
  co_return restored;
}

}  // namespace varve::sim
