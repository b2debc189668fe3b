#include "history/diff.h"

#include <algorithm>

#include "base/runtime/offload.h"
#include "history/differences.h"
#include "history/pack_order.h"
#include "history/touched_ranges.h"

namespace varve {
namespace {

class Differ {
 public:
  Differ(Moment& older, Moment& newer, DiffOptions options, DiffSink sink)
      : older_(older), newer_(newer), options_(options), sink_(std::move(sink)) {
    for (const auto& [old_id, old_shape] : older.volumes()) {
      for (const auto& [id, shape] : newer.volumes()) {
        if (id != old_id && shape.name == old_shape.name) namesakes_.insert({{old_id, id}, {id, old_id}});
      }
    }
  }

  Task<> run() {
    const auto find = [this](SpotRange bounds) -> Task<std::shared_ptr<const Touched>> {
      co_return std::make_shared<Touched>(
          co_await find_touched(older_.source(), bounds, older_.mark(), newer_.mark(), true));
    };
    for (Differences differences(older_, newer_, {}, find); !differences.is_done();) {
      CellPairs cells = co_await differences.next();
      for (Extents* side : {&cells.older, &cells.newer})
        std::erase_if(*side, [&](const Extent& cell) { return namesakes_.contains(cell.volume); });
      co_await hold(std::move(cells));
    }
    for (const auto& [id, shape] : newer_.volumes()) {
      if (namesakes_.contains(id)) co_await compare_namesakes(namesakes_.at(id), id);
    }
    co_await compare_held();
    if (open_.length > 0) sink_(open_.volume, {open_.offset, open_.length});
  }

 private:
  // The two share no history, so all of their maps are compared, under the newer one's id.
  Task<> compare_namesakes(VolumeId old_id, VolumeId id) {
    co_await compare_held();
    const uint64_t size = std::max(older_.volumes().at(old_id).size, newer_.volumes().at(id).size);
    for (uint64_t offset = 0; offset < size;) {
      Scan before = co_await older_.scan(range_of(old_id, offset, size));
      const Scan after = co_await newer_.scan(range_of(id, offset, size));
      for (Extent& extent : before.extents) extent.volume = id;
      const uint64_t end = std::min(before.end.offset, after.end.offset);
      const Extents all{{.volume = id, .length = size}};
      co_await hold(
          compare_maps(all, before.extents, after.extents, range_of(id, std::exchange(offset, end), end)));
    }
  }

  Task<> hold(CellPairs cells) {
    for (size_t i = 0; i < cells.older.size(); ++i) {
      if (options_.quick) {
        report(cells.older[i].volume, {cells.older[i].offset, cells.older[i].length});
        continue;
      }
      held_.older.push_back(cells.older[i]);
      held_.newer.push_back(cells.newer[i]);
      memory_ += SectorSums::memory_for(cells.older[i]) + (2 * sizeof(Extent));
      if (memory_ >= options_.memory) co_await compare_held();
    }
  }

  VolumeId other_id(VolumeId id) const { return namesakes_.contains(id) ? namesakes_.at(id) : id; }

  // Each side is fetched in the order of its packs.
  Task<> compare_held() {
    SectorSums sums(held_.older);
    co_await parallel_for(2, 2, [&](size_t side) -> Task<> {
      Extents extents = std::exchange(side == 0 ? held_.older : held_.newer, {});
      co_await offload(Pool::kCompute, [&] {
        std::erase_if(extents, std::mem_fn(&Extent::is_zeros));
        for (Extent& extent : extents) extent.volume = side == 0 ? other_id(extent.volume) : extent.volume;
        std::ranges::sort(extents, {}, &Extent::piece);
      });
      const auto add = [&](std::vector<Filled> parts) -> Task<> {
        co_await offload(Pool::kCompute, [&] {
          for (Filled& part : parts) {
            if (side == 0) part.spot.volume = other_id(part.spot.volume);
            sums.add(part, side == 0);
          }
        });
      };
      co_await fetch_sorted(side == 0 ? older_ : newer_, std::move(extents), Fetching::kLeastBytes, add);
    });
    sums.for_each_difference(std::bind_front(&Differ::report, this));
    memory_ = 0;
  }

  void report(VolumeId volume, Range range) {
    if (open_.limit() == Spot{volume, range.offset}) {
      open_.length += range.length;
      return;
    }
    if (open_.length > 0) sink_(open_.volume, {open_.offset, open_.length});
    open_ = {.volume = volume, .offset = range.offset, .length = range.length};
  }

  Moment& older_;
  Moment& newer_;
  DiffOptions options_;
  DiffSink sink_;
  std::map<VolumeId, VolumeId>
      namesakes_;  // Both ways: the ids of a name that was retired and protected again.
  CellPairs held_;
  uint64_t memory_ = 0;
  Extent open_;
};

}  // namespace

Task<> diff(Moment& one, Moment& other, DiffOptions options, DiffSink sink) {
  const bool is_forward = one.mark().time <= other.mark().time;
  co_await Differ(is_forward ? one : other, is_forward ? other : one, options, std::move(sink)).run();
}

}  // namespace varve
