#include "node/collect/last_look.h"

#include "base/runtime/offload.h"
#include "node/collect/sound_frames.h"
#include "stored/pack/pack_error.h"
#include "stored/pack/pack_reader.h"
#include "stored/timeline/calendar.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/touched.h"
#include "stored/timeline/view.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kDropsAtOnce = 16;  // Each takes a dozen round trips.

// Neighbouring moments of one period that are about to go.
struct Drop {
  Timestamp point;  // The one before them, which stays.
  Timestamp first;
  Timestamp last;
  Timestamp next;  // The first retained moment after them.
  bool ends_period = false;
};

// `state` and `kept` say which moments can be restored now.
std::vector<Drop> find_drops(const GroupPolicy& policy, const Calendar& calendar, const GroupState& state,
                             const Retention& kept, const Retention& plan) {
  // The last point of a period stands before the moments of the next, as that one's first would.
  const auto end_after = [&](Timestamp time, const RetentionTier& tier) {
    if (tier.by_calendar) time = point_at_or_after(time + 1ns, state, {}).value_or(time);
    return period_of(time, tier, calendar).end;
  };
  std::vector<Drop> drops;
  for (const Timestamp point : plan.points) {
    const auto first = point_at_or_after(point + 1ns, state, kept);
    const auto stays = point_at_or_after(point + 1ns, state, plan);
    if (!first || first == stays || point_at_or_after(point, state, kept) != point) continue;
    Timestamp period_end = point;
    for (const RetentionTier& tier : policy.keep) {
      if (tier.every > 0s) period_end = std::max(period_end, end_after(point, tier));
    }
    if (*first >= period_end) continue;
    const Timestamp end = std::min(period_end, stays.value_or(period_end));
    const Timestamp last = point_at_or_before(end - 1ns, state, kept).value_or(*first);
    const auto parts_them = [&](const RetentionTier& tier) {
      return tier.every > 0s && end_after(point, tier) == end_after(last, tier) &&
             end_after(last, tier) != end_after(end, tier);
    };
    drops.push_back({point, *first, last, end, std::ranges::any_of(policy.keep, parts_them)});
  }
  return drops;
}

// The drops of one look need much the same objects, so they share these.
struct Readers {
  SoundFrames sound;
  BlockCache blocks;
  PackReader packs;
};

class Look {
 public:
  Look(Readers& readers, const Timeline& timeline, const Drop& drop)
      : sound_(readers.sound),
        blocks_(readers.blocks),
        packs_(readers.packs),
        timeline_(timeline),
        drop_(drop) {}

  // Reads what `moment` has in the ranges that were written between the two times. Throws kDamaged.
  Task<> read_back(Timestamp moment, Timestamp after, Timestamp until) {
    const Position first = (co_await open_view(blocks_, timeline_, {after})).replay.position();
    for (SpotRange rest; !rest.empty();) {
      Touched touched(rest, {.position = first}, {until}, true);
      co_await touched.add_shipped(blocks_, timeline_);
      co_await offload(Pool::kCompute, [&] { touched.finish(); });
      rest.from = touched.bounds().to;
      if (touched.ranges().empty()) continue;
      std::map<Timestamp, View> views;
      for (const Timestamp time : {moment, drop_.point, drop_.first, until}) {
        if (views.contains(time) || (touched.is_exact() && time != moment)) continue;
        const OpenView opened = co_await open_view(blocks_, timeline_, {time});
        views[time] = co_await opened.finish();
      }
      co_await read_ranges(views, moment, touched.ranges());
    }
  }

  // After read_back() has thrown PackError: when one extent of `moment` that cannot be read has been
  // overwritten, if that is by `until`. It draws the extent, since the first is often also the first to be
  // overwritten.
  Task<Timestamp> find_end_of_damage(Timestamp moment, Timestamp until) {
    std::span<const Extent> suspects = last_read_;
    while (suspects.size() > 1) {
      std::array halves = {suspects.first(suspects.size() / 2), suspects.subspan(suspects.size() / 2)};
      if (runtime().random() % 2 == 0) std::swap(halves[0], halves[1]);
      try {
        co_await read_pieces(halves[0]);
        suspects = halves[1];
      } catch (const PackError&) {
        suspects = halves[0];
      }
    }
    const Extent damaged = suspects.front();
    Extents covered;
    const auto cover = [&](const Changes& changes) {
      for (const Change& change : changes.list) {
        const Extent written{.volume = change.volume, .offset = change.offset, .length = change.length};
        if (change.mark.time <= moment || written.length == 0 || !written.range().overlaps(damaged.range()))
          continue;
        covered.push_back(written.cut_to(damaged.range()));
        covered = flatten_extents(covered);
        uint64_t length = 0;
        for (const Extent& part : covered) length += part.length;
        if (length == damaged.length) until = std::min(until, change.mark.time);
      }
    };
    co_await for_each_span(blocks_.bucket(), timeline_, {moment}, {until}, [&](const Span& span) {
      return for_each_segment(blocks_.bucket(), segments_between(span, {moment}, {until}), cover);
    });
    co_return until;
  }

 private:
  // In thinned history `ranges` may cover much more than was written, so what all `views` share is left out.
  Task<> read_ranges(const std::map<Timestamp, View>& views, Timestamp moment,
                     std::span<const Extent> ranges) {
    for (Spot at; !ranges.empty();) {
      SpotRange part{std::max(at, ranges.front().first()), ranges.back().limit()};
      std::map<Timestamp, Extents> shown;
      for (const auto& [time, view] : views) {
        Scan scan = co_await view.scan(blocks_, part);
        at = part.to = scan.end;
        shown[time] = std::move(scan.extents);
      }
      Extents wanted;
      co_await offload(Pool::kCompute, [&] {
        Extents written;
        append_within(ranges, part, written);
        Extents own;
        for (const Extent& range : written) append_within(shown.at(moment), range.range(), own);
        for (const Extent& extent : own) {
          const auto shows_it = [&](const auto& view) {
            Extents there;
            append_within(view.second, extent.range(), there);
            return there == Extents{extent};
          };
          if (!extent.is_zeros() && extent.piece.pack != kLostPack &&
              (shown.size() == 1 || !std::ranges::all_of(shown, shows_it)))
            wanted.push_back(extent);
        }
      });
      co_await sound_.remove_sound(wanted);
      co_await read_pieces(last_read_ = std::move(wanted));
      ranges = {std::ranges::upper_bound(ranges, at, {}, &Extent::limit), ranges.end()};
    }
  }

  Task<> read_pieces(std::span<const Extent> extents) {
    std::vector<Piece> pieces(extents.size());
    std::ranges::transform(extents, pieces.begin(), &Extent::piece);
    co_await packs_.stream(pieces, [](size_t, Bytes) -> Task<> { co_return; });
  }

  SoundFrames& sound_;
  BlockCache& blocks_;
  PackReader& packs_;
  const Timeline& timeline_;
  Drop drop_;
  Extents last_read_;
};

struct Verdict {
  std::map<PackId, Damage> damage;
  std::vector<Timestamp> stand_ins;
};

// The first of the drop's moments that can be read back, or else its last. Throws kDamaged for the timeline's
// sake.
Task<Timestamp> find_whole_moment(Look& look, const Drop& drop, const GroupState& state,
                                  const Retention& kept) {
  for (Timestamp from = drop.first;;) {
    const auto moment = point_at_or_after(from, state, kept, Naming::kByTime);
    if (!moment || *moment >= drop.last) co_return drop.last;
    try {
      co_await look.read_back(*moment, drop.point, drop.last);
      co_return *moment;
    } catch (const PackError&) {
      from = *moment + 1ns;
    }
    if (*moment >= kept.all_since) from = co_await look.find_end_of_damage(*moment, drop.last);
  }
}

// A reader is not told which object of a timeline failed. A walk is, and also up to when that spoils moments.
Task<> note_lost_objects(Bucket bucket, const Timeline& timeline, const Drop& drop, Verdict& verdict) {
  verdict.stand_ins = {drop.last};
  const auto note = [&](const Loss& loss) {
    verdict.damage[loss.object] = {timeline_key(loss.object), loss.what};
    if (loss.until && *loss.until > drop.point && *loss.until < drop.last)
      verdict.stand_ins.push_back(*loss.until);
  };
  co_await walk_timeline(bucket, timeline, {.reads_all = true, .lost = note});
}

Task<Verdict> judge(Readers& readers, const Timeline& timeline, const Drop& drop, const GroupState& state,
                    const Retention& kept) {
  // A period goes in many steps. Reading from its point at each would take quadratic time, so a step in the
  // middle reads only what the steps before have not.
  const bool is_in_middle = !drop.ends_period && drop.first - drop.point > 2 * (drop.next - drop.first);
  const Timestamp after = is_in_middle ? drop.first : drop.point;
  Look look(readers, timeline, drop);
  Verdict verdict;
  try {
    try {
      co_await look.read_back(drop.point, after, drop.ends_period ? drop.last : drop.next);
      co_return verdict;
    } catch (const PackError& error) {
      verdict.damage[error.pack()] = {pack_key(error.pack()), error.what()};
    }
    verdict.stand_ins.push_back(co_await find_whole_moment(look, drop, state, kept));
    co_return verdict;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_await note_lost_objects(readers.blocks.bucket(), timeline, drop, verdict);
  co_return verdict;
}

void spare(const Drop& drop, const Retention& kept, Retention& plan) {
  plan.points.insert(plan.points.end(), std::ranges::lower_bound(kept.points, drop.first),
                     std::ranges::upper_bound(kept.points, drop.last));
  if (drop.last >= kept.all_since)
    plan.all_since = std::min(plan.all_since, std::max(drop.first, kept.all_since));
}

}  // namespace

Task<LastLook> take_last_look(Bucket bucket, const LastLookRequest& request, SoundPacks& sound) {
  const Catalogue& catalogue = request.catalogue;
  const Timeline& timeline = catalogue.timeline;
  const Retention kept = co_await load_retention(bucket, timeline);
  GroupState state = catalogue.state;
  state.volumes.clear();  // So that unsettled moments count, as in plan_retention().
  LastLook result{request.plan};
  const Timestamp until = request.plan.all_since;
  const Calendar calendar =
      extended(catalogue.calendar, request.policy, state.first_point.value_or(until), until);
  std::vector<Drop> drops = find_drops(request.policy, calendar, state, kept, request.plan);
  std::erase_if(drops, [&](const Drop& drop) { return timeline.open.last().time <= drop.point; });
  Readers readers{{bucket, sound, request.memory},
                  BlockCache(bucket),
                  {bucket.store, bucket.key, request.memory, Urgency::kBackground}};
  const Instant began = now();
  co_await parallel_for(drops.size(), kDropsAtOnce, [&](size_t index) -> Task<> {
    if (index >= kDropsAtOnce && now() - began > request.time)
      co_return spare(drops[index], kept, result.to_keep);
    const Verdict verdict = co_await judge(readers, timeline, drops[index], state, kept);
    for (const auto& [object, damage] : verdict.damage) {
      auto& stand_ins = result.damage.try_emplace(object, damage).first->second.stand_ins;
      for (const Timestamp moment : verdict.stand_ins) stand_ins.emplace(catalogue.group.name, moment);
    }
  });
  co_return result;
}

Task<LastLook> take_last_look(Bucket bucket, const LastLookRequest& request) {
  Verdicts verdicts(bucket);
  const ObjectSet entered(request.entered);
  SoundPacks sound(entered, std::bind_front(&Verdicts::find_intact, &verdicts));
  co_return co_await take_last_look(bucket, request, sound);
}

}  // namespace varve
