// How a Checker reads pieces back, and finds the points and ranges that a damaged pack spoils.
#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/moment.h"
#include "node/collect/checker.h"
#include "node/collect/mark.h"
#include "stored/pack/other_versions.h"

namespace varve {
namespace {

constexpr size_t kPiecesInRead = 500'000;
constexpr size_t kPacksAtOnce = 64;
constexpr uint64_t kLeastInShare = 64 * kMiB;
constexpr uint64_t kMostInShare = kGiB;
constexpr int kBisections = 16;  // Each scans a moment's map. They narrow three days to 4 s.

PackRange range_of(const Piece& piece) { return {piece.pack, piece.offset, piece.length}; }

}  // namespace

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
      for (const Piece& piece : pieces) wanted.push_back({piece, walked[index], from});
      co_await yield();
      if (wanted.size() >= kPiecesInRead) co_await share_pieces(std::exchange(wanted, {}), only);
    };
    const auto on_loss = [&](const Loss& loss) { note_loss(catalogue.group.name, loss); };
    co_await walk_timeline(archive_.bucket, catalogue.timeline, {.pieces = on_pieces, .lost = on_loss});
  });
  co_await share_pieces(std::move(wanted), only);
}

// Moves them out of `wanted`.
Task<std::vector<Checker::Wanted>> Checker::take_tainted(Taint& taint, std::vector<Wanted>& wanted) {
  const std::vector<Wanted> all = std::exchange(wanted, {});
  std::vector<Wanted> tainted;
  for (size_t index = 0, judged = 0; index < all.size(); ++index) {
    if (index % 4096 == 0) co_await yield();
    if (index == judged) {  // In turn, each pack would cost a round trip.
      std::map<PackId, PackRange> firsts;
      for (; judged < all.size() && firsts.size() < kPacksAtOnce; ++judged)
        firsts.try_emplace(all[judged].piece.pack, range_of(all[judged].piece));
      auto next = firsts.begin();
      co_await parallel_for(firsts.size(), kPacksAtOnce,
                            [&](size_t) -> Task<> { co_await taint.touches(next++->second); });
    }
    const bool touches = co_await taint.touches(range_of(all[index].piece));
    (touches ? tainted : wanted).push_back(all[index]);
  }
  co_return tainted;
}

Task<> Checker::share_pieces(std::vector<Wanted> wanted, Taint* only) {
  if (only != nullptr) wanted = co_await take_tainted(*only, wanted);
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
      if (!damaged_.contains(culprit) && Blame(error).may_be_a_base) wrong_.insert(culprit);
      note_damage(culprit, error.what());
    }
    std::vector<Wanted> left;
    for (size_t index = 0; index < wanted.size(); ++index) {
      if (!is_read[index]) left.push_back(wanted[index]);
    }
    std::map<uint32_t, Timestamp> spoiled_from;
    for (const Wanted& each : co_await take_tainted(taint_of(culprit), left)) {
      Timestamp& from = spoiled_from.try_emplace(each.group, each.from).first->second;
      from = std::min(from, each.from);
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

Task<bool> Checker::may_need(const Timeline& timeline, Timestamp moment, PackId pack) {
  bool touches = false;
  try {
    const OpenView opened = co_await open_view(archive_.blocks, timeline, {moment});
    const View view = co_await opened.finish();
    co_await view.scan_all(archive_.blocks, {}, [&](Extents extents) -> Task<> {
      for (const Extent& extent : extents)
        touches = touches || co_await taint_of(pack).touches(range_of(extent.piece));
      co_await yield();
    });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged && error.code() != ErrorCode::kNotRetained) throw;
    touches = true;
  }
  co_return touches;
}

// Writes cover what a damaged pack holds, so it bisects. Whatever it returns, it has seen to be whole.
Task<std::optional<Timestamp>> Checker::find_whole_moment(Source& source) {
  const auto [known, is_first] = whole_moments_.try_emplace(source.group());
  if (!is_first) co_return known->second;
  const auto catalogue = co_await source.catalogue();
  Timestamp low = catalogue->state.time;
  std::set<PackId> packs;
  for (const auto& [pack, damage] : damaged_) {
    const auto spoiled = std::ranges::find(damage.spoils, source.group(), &SpoiledPoints::group);
    if (spoiled == damage.spoils.end()) continue;
    packs.insert(pack);
    low = std::min(low, std::max(spoiled->from, catalogue->timeline.all_since));
  }
  Taint taint(frames_, std::move(packs), unreadable_);
  const auto is_whole = [&](Timestamp time) -> Task<bool> {
    bool touches = false;
    try {
      const auto moment = co_await Moment::open(source, {time});
      co_await moment->scan_all({}, [&](Extents extents) -> Task<> {
        for (const Extent& extent : extents)
          touches = touches || co_await taint.touches(range_of(extent.piece));
        co_await yield();
      });
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      touches = true;
    }
    co_return !touches;
  };
  Timestamp high = catalogue->state.time;
  if (!co_await is_whole(high)) co_return std::nullopt;
  for (int step = 0; step < kBisections; ++step) {
    const Timestamp middle = low + ((high - low) / 2);
    const bool is_middle_whole = co_await is_whole(middle);
    (is_middle_whole ? high : low) = middle;
  }
  co_return known->second = high;
}

}  // namespace varve
