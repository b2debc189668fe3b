#include "collect/checker.h"

#include "base/offload.h"
#include "base/units.h"
#include "collect/hollow.h"
#include "collect/mark.h"
#include "collect/trace.h"
#include "history/moment.h"
#include "timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 8;
constexpr size_t kMarkMemory = 64 * kMiB;
constexpr size_t kPiecesInRead = 500'000;

PackRange range_of(const Piece& piece) { return {piece.pack, piece.offset, piece.length}; }

}  // namespace

Task<> Checker::run(std::vector<Catalogue> catalogues, bool read_data, std::set<PackId> suspects) {
  doing_ = "reading timelines";
  Marks named(kMarkMemory, 0);
  std::vector<const Catalogue*> walked;
  Semaphore adding{1};
  Semaphore room{kGroupsAtOnce * kCostOfLongMark};
  co_await parallel_for(catalogues.size(), kGroupsAtOnce * kCostOfLongMark, [&](size_t index) -> Task<> {
    const Catalogue& catalogue = catalogues[index];
    const auto turn = co_await room.acquire(cost_of_marking(catalogue.timeline));
    Marks marks(kMarkMemory / kGroupsAtOnce, 0);
    try {
      co_await mark_timeline(
          archive_.bucket, catalogue.timeline, {}, marks,
          {.reads_all = true, .lost = [&](const Loss& loss) { note_loss(catalogue.group.name, loss); }});
      walked.push_back(&catalogue);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      note_loss(catalogue.group.name, {catalogue.timeline.points.value_or(ObjectId{}), error.what()});
    }
    const auto alone = co_await adding.acquire();
    co_await offload(Pool::kCompute, [&] { named.add(marks); });
  });
  for (const Catalogue& catalogue : catalogues) report_.groups.push_back(catalogue.group.name);

  doing_ = "reading the directories of packs";
  const Trace trace = co_await trace_bases(archive_.bucket, frames_, named, {});
  needed_ = trace.needed.packs();
  report_.packs = needed_.size() - trace.unreadable.size();
  report_.timeline_objects = named.objects().size();

  doing_ = "verifying packs";
  ObjectSet whole = read_data ? needed_ : ObjectSet();
  for (const auto& [pack, why] : trace.unreadable) {
    unreadable_.insert(pack);
    whole.add(pack);
  }
  for (const PackId pack : suspects) {
    if (needed_.contains(pack)) whole.add(pack);
  }
  co_await verify_packs(whole, named.packs());
  needed_ += named.objects();

  std::set<PackId> doubted = unreadable_;
  for (const auto& [pack, damage] : damaged_) doubted.insert(pack);
  if (!read_data && doubted.empty()) co_return;
  Taint taint(frames_, std::move(doubted), unreadable_);
  for (const Catalogue* catalogue : walked) co_await read_group(*catalogue, read_data ? nullptr : &taint);
}

// A base that no needed byte copies from is rightly gone, and may go or come back at any moment. Only reading
// the pieces can tell whether it is such a one.
Task<> Checker::verify_packs(const ObjectSet& packs, const ObjectSet& named) {
  Semaphore memory{128 * kMiB};
  co_await for_each_object(packs, 32, [&](PackId pack) -> Task<> {
    if (unreadable_.contains(pack) && !named.contains(pack) && co_await is_pack_absent(archive_.bucket, pack))
      co_return;
    std::string failure;
    try {
      const auto room = co_await memory.acquire((co_await frames_.tail(pack))->directory.stored_size);
      co_return co_await frames_.verify(pack);
    } catch (const PackError& error) {
      failure = error.what();
    }
    if (named.contains(pack) || !co_await is_pack_absent(archive_.bucket, pack)) {
      note_damage(pack, std::move(failure));
    } else {
      unreadable_.insert(pack);
    }
  });
}

Task<> Checker::read_group(const Catalogue& catalogue, Taint* only) {
  const std::string& group = catalogue.group.name;
  std::vector<Wanted> wanted;
  const auto on_pieces = [&](std::vector<Piece> pieces, Timestamp from) -> Task<> {
    for (const Piece& piece : pieces) {
      if (only == nullptr || co_await only->touches(range_of(piece))) wanted.push_back({piece, from});
    }
    co_await yield();
    if (wanted.size() >= kPiecesInRead) co_await read_pieces(group, std::exchange(wanted, {}));
  };
  co_await walk_timeline(archive_.bucket, catalogue.timeline,
                         {.pieces = on_pieces, .lost = [&](const Loss& loss) { note_loss(group, loss); }});
  co_await read_pieces(group, std::move(wanted));
}

// Each failure names a pack. What may need that pack is set aside as spoiled, and the rest is read again.
Task<> Checker::read_pieces(const std::string& group, std::vector<Wanted> wanted) {
  co_await offload(Pool::kCompute, [&] {
    std::ranges::sort(wanted);
    wanted.erase(std::ranges::unique(wanted, {}, &Wanted::piece).begin(), wanted.end());
  });
  while (!wanted.empty()) {
    std::vector<Piece> pieces(wanted.size());
    std::ranges::transform(wanted, pieces.begin(), &Wanted::piece);
    std::vector<bool> is_read(wanted.size());
    PackId culprit;
    try {
      co_await archive_.packs.stream(pieces, [&](size_t index, Bytes content) -> Task<> {
        is_read[index] = true;
        report_.read_bytes += content.size();
        if (index % 256 == 0)
          doing_ = fmt::format("reading {}: {} so far", group, format_size(report_.read_bytes));
        co_return;
      });
      co_return;
    } catch (const PackError& error) {
      culprit = error.pack();
      note_damage(culprit, error.what());
    }
    std::vector<Wanted> left;
    std::optional<Timestamp> from;
    for (size_t index = 0; index < wanted.size(); ++index) {
      if (index % 4096 == 0) co_await yield();
      if (is_read[index]) continue;
      if (co_await taint_of(culprit).touches(range_of(wanted[index].piece))) {
        from = std::min(from.value_or(Timestamp::max()), wanted[index].from);
      } else {
        left.push_back(wanted[index]);
      }
    }
    if (!from) throw Error(ErrorCode::kDamaged, "{} cannot be read: {}", group, damaged_.at(culprit).what);
    auto& spoils = damaged_.at(culprit).spoils;
    if (spoils.empty() || spoils.back().group != group) spoils.push_back({.group = group, .from = *from});
    spoils.back().from = std::min(spoils.back().from, *from);
    wanted = std::move(left);
  }
}

void Checker::note_loss(const std::string& group, const Loss& loss) {
  const Damage first{
      timeline_key(loss.object), loss.what, {{.group = group, .from = loss.from, .until = loss.until}}};
  SpoiledPoints& spoiled = lost_.try_emplace(loss.object, first).first->second.spoils.front();
  spoiled.from = std::min(spoiled.from, loss.from);
  spoiled.until = spoiled.until && loss.until ? std::max(spoiled.until, loss.until) : std::nullopt;
}

Damage& Checker::note_damage(PackId pack, std::string what) {
  return damaged_.try_emplace(pack, Damage{pack_key(pack), std::move(what)}).first->second;
}

Taint& Checker::taint_of(PackId pack) {
  return taints_.try_emplace(pack, frames_, std::set{pack}, unreadable_).first->second;
}

Task<RangesByVolume> Checker::spoiled_ranges(Source& source, PackId pack) {
  const auto moment = co_await Moment::open(source, {(co_await source.catalogue())->state.time});
  RangesByVolume by_volume;
  co_await moment->scan_all({}, [&](Extents extents) -> Task<> {
    for (const Extent& extent : extents) {
      if (!co_await taint_of(pack).touches(range_of(extent.piece))) continue;
      auto& ranges = by_volume[moment->volumes().at(extent.volume).name];
      if (ranges.empty() || ranges.back().end() != extent.offset) ranges.push_back({extent.offset, 0});
      ranges.back().length += extent.length;
    }
    co_await yield();
  });
  co_return by_volume;
}

CheckReport Checker::report() const {
  CheckReport report = report_;
  for (const auto& [object, damage] : lost_) report.damage.push_back(damage);
  for (const auto& [pack, damage] : damaged_) report.damage.push_back(damage);
  return report;
}

}  // namespace varve
