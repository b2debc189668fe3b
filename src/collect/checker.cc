#include "collect/checker.h"

#include "base/offload.h"
#include "base/units.h"
#include "collect/hollow.h"
#include "collect/mark.h"
#include "collect/read_back.h"
#include "collect/trace.h"
#include "history/moment.h"
#include "timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 8;
constexpr size_t kMarkMemory = 64 * kMiB;
constexpr size_t kPiecesInRead = 500'000;
constexpr size_t kPacksInVerify = 256;
constexpr uint64_t kLeastInShare = 64 * kMiB;
constexpr uint64_t kMostInShare = 4 * kGiB;

PackRange range_of(const Piece& piece) { return {piece.pack, piece.offset, piece.length}; }

}  // namespace

Task<> Checker::run(std::vector<Catalogue> catalogues, bool read_data, std::set<PackId> suspects) {
  doing_ = "reading timelines";
  Marks named(kMarkMemory, 0);
  std::vector<uint32_t> walked;
  Semaphore adding{1};
  const size_t most = std::max(kGroupsAtOnce, helpers_.size()) * kCostOfLongMark;
  Semaphore room{most};
  co_await parallel_for(catalogues.size(), most, [&](size_t index) -> Task<> {
    const auto turn = co_await room.acquire(cost_of_marking(catalogues[index].timeline));
    Marks marks(kMarkMemory / kGroupsAtOnce, 0);
    if (co_await mark_group(catalogues[index], index, marks)) walked.push_back(static_cast<uint32_t>(index));
    const auto alone = co_await adding.acquire();
    co_await offload(Pool::kCompute, [&] { named.add(marks); });
  });
  for (const Catalogue& catalogue : catalogues) report_.groups.push_back(catalogue.group.name);

  doing_ = "reading the directories of packs";
  const auto ask = [&](TraceRequest request, size_t helper) {
    return helpers_.ask(helper, std::move(request), std::bind_front(answer_trace, archive_.bucket, memory_));
  };
  const Trace trace =
      co_await trace_bases(archive_.bucket, frames_, named, {.ask = ask, .helpers = helpers_.size()});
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
  co_await verify_packs(std::move(whole), named.packs());
  needed_ += named.objects();

  std::set<PackId> doubted = unreadable_;
  for (const auto& [pack, damage] : damaged_) doubted.insert(pack);
  if (!read_data && doubted.empty()) co_return;
  Taint taint(frames_, std::move(doubted), unreadable_);
  co_await read_groups(catalogues, walked, read_data ? nullptr : &taint);
}

// Returns whether the timeline can be walked.
Task<bool> Checker::mark_group(const Catalogue& catalogue, size_t turn, Marks& marks) {
  const std::string& group = catalogue.group.name;
  try {
    const MarkRequest request{.timeline = catalogue.timeline, .reads_all = true};
    if (const auto marked = co_await helpers_.try_ask(turn, request); marked && marked->lost.empty()) {
      co_await offload(Pool::kCompute, [&] { marks.add(marked->marks); });
    } else {
      co_await mark_timeline(archive_.bucket, catalogue.timeline, {}, marks,
                             {.reads_all = true, .lost = [&](const Loss& loss) { note_loss(group, loss); }});
    }
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    note_loss(group, {catalogue.timeline.points.value_or(ObjectId{}), error.what()});
  }
  co_return false;
}

// A base that no needed byte copies from is rightly gone, and may go or come back at any moment. Only reading
// the pieces can tell whether it is such a one.
Task<> Checker::verify_packs(ObjectSet packs, const ObjectSet& named) {
  const auto is_gone = [&](PackId pack) -> Task<bool> {
    co_return !named.contains(pack) && co_await is_pack_absent(archive_.bucket, pack);
  };
  co_await for_each_object(ObjectSet(packs), 32, [&](PackId pack) -> Task<> {
    if (unreadable_.contains(pack) && co_await is_gone(pack)) packs.remove(pack);
  });
  const auto shares = packs.split(std::min<size_t>(packs.size() / helpers_.size() + 1, kPacksInVerify));
  Semaphore verifying{1};
  const auto here = [&](VerifyPacksRequest request) -> Task<VerifyPacksRequest::Reply> {
    const auto alone = co_await verifying.acquire();
    co_return co_await answer_verify(archive_.bucket, std::move(request));
  };
  co_await parallel_for(shares.size(), 2 * helpers_.size(), [&](size_t turn) -> Task<> {
    const auto failures = co_await helpers_.ask(turn, VerifyPacksRequest{shares[turn].encode()}, here);
    for (const auto& [pack, why] : failures) {
      if (co_await is_gone(pack)) {
        unreadable_.insert(pack);
      } else {
        note_damage(pack, why);
      }
    }
  });
}

// Groups share packs, so their pieces are read together.
Task<> Checker::read_groups(const std::vector<Catalogue>& catalogues, const std::vector<uint32_t>& walked,
                            Taint* only) {
  std::vector<Wanted> wanted;
  Semaphore adding{1};
  Semaphore room{kGroupsAtOnce * kCostOfLongMark};
  co_await parallel_for(walked.size(), kGroupsAtOnce * kCostOfLongMark, [&](size_t index) -> Task<> {
    const Catalogue& catalogue = catalogues[walked[index]];
    const auto turn = co_await room.acquire(cost_of_marking(catalogue.timeline));
    const auto on_pieces = [&](std::vector<Piece> pieces, Timestamp from) -> Task<> {
      const auto alone = co_await adding.acquire();
      for (const Piece& piece : pieces) {
        if (only == nullptr || co_await only->touches(range_of(piece)))
          wanted.push_back({piece, walked[index], from});
      }
      co_await yield();
      if (wanted.size() >= kPiecesInRead) co_await share_pieces(std::exchange(wanted, {}));
    };
    const auto on_loss = [&](const Loss& loss) { note_loss(catalogue.group.name, loss); };
    co_await walk_timeline(archive_.bucket, catalogue.timeline, {.pieces = on_pieces, .lost = on_loss});
  });
  co_await share_pieces(std::move(wanted));
}

Task<> Checker::share_pieces(std::vector<Wanted> wanted) {
  struct Share {
    std::vector<Wanted> wanted;
    ReadBackRequest request;
    uint64_t bytes = 0;
  };
  std::vector<Share> shares;
  co_await offload(Pool::kCompute, [&, helpers = helpers_.size()] {
    std::ranges::sort(wanted);
    const auto identity = [](const Wanted& each) { return std::pair(each.piece, each.group); };
    wanted.erase(std::ranges::unique(wanted, {}, identity).begin(), wanted.end());
    uint64_t bytes = 0;
    for (const Wanted& each : wanted) bytes += each.piece.length;
    const uint64_t in_share = std::clamp(bytes / helpers + 1, kLeastInShare, kMostInShare);
    for (const Wanted& each : std::exchange(wanted, {})) {
      if (shares.empty() || shares.back().bytes >= in_share) shares.emplace_back();
      shares.back().wanted.push_back(each);
      shares.back().request.pieces.push_back(each.piece);
      shares.back().bytes += each.piece.length;
    }
  });
  Semaphore reading{1};
  co_await parallel_for(shares.size(), 2 * helpers_.size(), [&](size_t turn) -> Task<> {
    Share& share = shares[turn];
    if ((co_await helpers_.try_ask(turn, std::move(share.request))).value_or(false))
      co_return note_read(share.bytes);
    const auto alone = co_await reading.acquire();
    co_await read_pieces(std::move(share.wanted));
  });
}

// Each failure names a pack. What may need that pack is set aside as spoiled, and the rest is read again.
Task<> Checker::read_pieces(std::vector<Wanted> wanted) {
  while (!wanted.empty()) {
    std::vector<Piece> pieces(wanted.size());
    std::ranges::transform(wanted, pieces.begin(), &Wanted::piece);
    std::vector<bool> is_read(wanted.size());
    PackId culprit;
    try {
      uint64_t bytes = 0;
      co_await archive_.packs.stream(pieces, [&](size_t index, Bytes content) -> Task<> {
        is_read[index] = true;
        if ((bytes += content.size()) >= kMiB) note_read(std::exchange(bytes, 0));
        co_return;
      });
      co_return note_read(bytes);
    } catch (const PackError& error) {
      culprit = error.pack();
      note_damage(culprit, error.what());
    }
    std::vector<Wanted> left;
    std::map<uint32_t, Timestamp> spoiled_from;
    for (size_t index = 0; index < wanted.size(); ++index) {
      if (index % 4096 == 0) co_await yield();
      const Wanted& each = wanted[index];
      if (is_read[index]) continue;
      if (co_await taint_of(culprit).touches(range_of(each.piece))) {
        Timestamp& from = spoiled_from.try_emplace(each.group, each.from).first->second;
        from = std::min(from, each.from);
      } else {
        left.push_back(each);
      }
    }
    Damage& damage = damaged_.at(culprit);
    if (spoiled_from.empty()) throw Error(ErrorCode::kDamaged, "the history cannot be read: {}", damage.what);
    for (const auto& [group, from] : spoiled_from) {
      const std::string& name = report_.groups[group];
      auto spoiled = std::ranges::lower_bound(damage.spoils, name, {}, &SpoiledPoints::group);
      if (spoiled == damage.spoils.end() || spoiled->group != name)
        spoiled = damage.spoils.insert(spoiled, {.group = name, .from = from});
      spoiled->from = std::min(spoiled->from, from);
    }
    wanted = std::move(left);
  }
}

void Checker::note_read(uint64_t bytes) {
  report_.read_bytes += bytes;
  doing_ = fmt::format("reading data back: {} so far", format_size(report_.read_bytes));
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
