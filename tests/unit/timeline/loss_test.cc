// A timeline that has lost any one of its objects, or a block of one.
#include "stored/timeline/fallbacks.h"
#include "stored/timeline/layer_writer.h"
#include "stored/timeline/mend.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"
#include "unit/timeline/model.h"

namespace varve {
namespace {

// Calls `test` with each object but the list of points lost in turn, and with the pieces that were needed.
void with_each_loss(const std::function<Task<>(TimelineRig&, const std::set<Piece>&)>& test) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TimelineRig rig(seed);
    rig.world.run([&]() -> Task<> {
      for (int i = 0; i < 36; ++i) {
        rig.timeline = co_await rig.extended(rig.log.grow(8));
        co_await sleep_for(1s);
      }
      const auto& records = rig.log.records();
      Retention keep{records[records.size() - (seed % 2 == 0 ? 1 : 40)].time};
      for (size_t i = 5; i < records.size(); i += 17) keep.points.push_back(records[i].time);
      rig.timeline = co_await rig.writer->thin(rig.timeline, keep);
      rig.replace_writer();
      const std::set<Piece> needed = co_await rig.collect();
      const Timeline timeline = rig.timeline;
      const auto sound = rig.store.objects();
      for (const auto& [key, content] : sound) {
        if (key == timeline_key(timeline.points.value())) continue;
        SCOPED_TRACE(fmt::format("seed {}, {}", seed, key));
        if (rig.world.chance(0.3)) rig.store.objects().erase(key);
        if (rig.store.objects().contains(key)) rig.store.damage(key);
        co_await test(rig, needed);
        rig.store.objects() = sound;
        rig.timeline = timeline;
      }
    });
  }
}

// What a reader can reach of a moment, a few bytes at a time.
Task<std::set<Piece>> reachable(TimelineRig& rig, BlockCache& cache, Timestamp time) {
  std::set<Piece> pieces;
  View view;
  try {
    view = co_await (co_await open_view(cache, rig.timeline, {time})).finish();
  } catch (const Error&) {
    co_return pieces;
  }
  for (const auto& [volume, shape] : view.volumes) {
    for (uint64_t at = 0; at < shape.size; at += 16) {
      try {
        for (const Extent& extent : (co_await view.scan(cache, range_of(volume, at, at + 16))).extents)
          pieces.insert(extent.piece);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): out of reach.
      }
    }
  }
  pieces.erase(Piece{});
  co_return pieces;
}

Task<std::set<Piece>> walk_past(TimelineRig& rig, std::vector<Loss>& losses, bool reads_all) {
  std::set<Piece> named;
  const auto on_pieces = [&](std::vector<Piece> more, Timestamp) -> Task<> {
    named.insert(more.begin(), more.end());
    co_return;
  };
  co_await walk_timeline(rig.bucket, rig.timeline,
                         {.pieces = on_pieces, .reads_all = reads_all, .lost = [&](Loss loss) {
                            losses.push_back(std::move(loss));
                          }});
  co_return named;
}

TEST(LostTimelineObject, AWalkNamesAllThatCanBeReachedAndEveryMomentThatCannot) {
  with_each_loss([](TimelineRig& rig, const std::set<Piece>& needed) -> Task<> {
    std::vector<Loss> losses;
    const std::set<Piece> named = co_await walk_past(rig, losses, false);
    EXPECT_TRUE(std::ranges::includes(needed, named)) << "it names a piece that may have been collected";
    co_await walk_past(rig, losses, true);
    EXPECT_FALSE(losses.empty());
    std::vector<Timestamp> moments = (co_await load_retention(rig.bucket, rig.timeline)).points;
    for (const Record& record : rig.log.records()) {
      if (record.time >= rig.timeline.all_since) moments.push_back(record.time);
    }
    BlockCache cache(rig.bucket);
    for (const Timestamp time : moments) {
      EXPECT_TRUE(std::ranges::includes(named, co_await reachable(rig, cache, time)));
      const auto spoils = [&](const Loss& loss) {
        return loss.from <= time && time <= loss.until.value_or(time);
      };
      if (std::ranges::none_of(losses, spoils))
        EXPECT_TRUE(co_await rig.picture_at({time}) == rig.log.at(time));
    }
  });
}

TEST(LostTimelineObject, AFreshCheckpointIsRightButForWhatItCallsUnknown) {
  size_t mended = 0;
  with_each_loss([&](TimelineRig& rig, const std::set<Piece>&) -> Task<> {
    std::vector<Loss> losses;
    std::set<Piece> named = co_await walk_past(rig, losses, false);
    const TimelineBudget impatient{.span_segments = 0, .block_entries = 2};
    const GroupState& state = rig.log.state();
    const Mending mending = co_await mend_timeline(
        rig.bucket, [&] { return ObjectId{7, ++rig.serial}; }, impatient, rig.timeline, state);
    if (!mending.timeline && !mending.unknown.empty()) {
      const Span& open = rig.timeline.open;
      const auto is_newest = [&](const Loss& loss) { return loss.object == open.segments.back().id; };
      co_await walk_past(rig, losses, true);
      const Retention kept = co_await load_retention(rig.bucket, rig.timeline);
      EXPECT_TRUE(open.segments.empty() || std::ranges::any_of(losses, is_newest) ||
                  !kept.keeps(fallback_of(open)))
          << "it waits though it has a fallback";
      co_return;
    }
    mended += mending.timeline ? 1 : 0;
    rig.timeline = mending.timeline.value_or(rig.timeline);
    Picture expected = rig.log.at(state.time);
    Picture found = co_await rig.picture_at({state.time});
    for (const auto& [volume, ranges] : mending.unknown) {
      for (const Range& range : ranges) {
        for (uint64_t at = range.offset; at < range.end(); ++at) {
          EXPECT_EQ(found.at(volume).at(at).first.pack, kLostPack);
          found[volume][at] = expected.at(volume).at(at) = {};
        }
      }
    }
    EXPECT_TRUE(found == expected);
    named.emplace();
    for (const auto& [volume, cells] : found) {
      for (const auto& [piece, skip] : cells)
        EXPECT_TRUE(named.contains(piece)) << "it may have been collected";
    }
  });
  EXPECT_GE(mended, 12U);
}

// Returns the mending of a timeline whose last segment is away meanwhile.
Task<Mending> mend_without_last_segment(TimelineRig& rig, GroupState state, size_t span_segments) {
  auto away = rig.store.objects().extract(timeline_key(rig.timeline.open.segments.back().id));
  const TimelineBudget budget{.span_segments = span_segments, .block_entries = 64};
  Mending mending = co_await mend_timeline(
      rig.bucket, [&] { return ObjectId{7, ++rig.serial}; }, budget, rig.timeline, state);
  rig.store.objects().insert(std::move(away));
  co_return mending;
}

TEST(LostTimelineObject, ACheckpointWaitsForItHoweverLargeTheVolumesAre) {
  TimelineRig rig(1);
  rig.world.run([&]() -> Task<> {
    rig.timeline = co_await rig.extended(rig.log.grow(30));
    GroupState state = rig.log.state();
    for (auto& [id, volume] : state.volumes) volume.size = 100 * kGiB;
    const Mending mending = co_await mend_without_last_segment(rig, state, 48);
    EXPECT_FALSE(mending.unknown.empty());
    EXPECT_FALSE(mending.timeline);
  });
}

TEST(LostTimelineObject, ACheckNamesWhatACheckpointWithoutAFallbackCalledUnknownAlsoOnceItIsBack) {
  TimelineRig rig(1);
  rig.world.run([&]() -> Task<> {
    rig.timeline = co_await rig.extended(rig.log.grow(30));
    auto away = rig.store.objects().extract(timeline_key(rig.timeline.open.segments.back().id));
    do {
      rig.timeline = co_await rig.extended(rig.log.grow(1));
    } while (rig.timeline.open.segments.size() < 2);
    const Mending mending = co_await mend_timeline(
        rig.bucket, [&] { return ObjectId{7, ++rig.serial}; }, {.span_segments = 0, .block_entries = 64},
        rig.timeline, rig.log.state());
    rig.store.objects().insert(std::move(away));
    rig.timeline = mending.timeline.value();
    rig.timeline.fallbacks.clear();  // As earlier releases left it.
    std::vector<Loss> losses;
    const std::set<Piece> named = co_await walk_past(rig, losses, true);
    EXPECT_TRUE(losses.empty());
    EXPECT_TRUE(std::ranges::any_of(named, [](const Piece& piece) { return piece.pack == kLostPack; }));
  });
}

TEST(LostTimelineObject, NoPointIsSpoiledForGoodHoweverLongTheNewestSegmentIsAway) {
  TimelineRig rig(1);
  rig.world.run([&]() -> Task<> {
    rig.timeline = co_await rig.extended(rig.log.grow(30));
    rig.timeline =
        (co_await mend_without_last_segment(rig, rig.log.state(), 0)).timeline.value_or(rig.timeline);
    rig.replace_writer();
    rig.timeline = co_await rig.extended(rig.log.grow(1));
    const Picture found = co_await rig.picture_at({rig.timeline.end.time});
    EXPECT_TRUE(found == rig.log.at(rig.timeline.end.time));
  });
}

// One object of the present after another is away while a checkpoint is made, and then all of them return.
TEST(LostTimelineObject, EveryMomentIsWholeOnceTheyAreBackHoweverHistoryIsThinned) {
  size_t fallbacks = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    TimelineRig rig(seed);
    rig.world.run([&]() -> Task<> {
      const auto commit = [&](int count) -> Task<> {
        for (int i = 0; i < count; ++i) {
          rig.timeline = co_await rig.extended(rig.log.grow(6));
          co_await sleep_for(1s);
        }
      };
      co_await commit(30);
      std::map<std::string, Bytes> away;
      for (uint64_t losses = 1 + (seed % 3); losses > 0; --losses) {
        rig.budget.span_segments = rig.budget.span_weight = 1000;
        rig.replace_writer();
        co_await commit(6);
        const Span& open = rig.timeline.open;
        const bool is_layer = rig.world.chance(0.4) && !open.base.layers.empty();
        away.insert(rig.store.objects().extract(
            timeline_key(is_layer ? open.base.layers[rig.world.below(open.base.layers.size())].root.object
                                  : open.segments[rig.world.below(open.segments.size() - 1)].id)));
        const Mending mending = co_await mend_timeline(
            rig.bucket, [&] { return ObjectId{7, ++rig.serial}; }, {.span_segments = 1, .block_entries = 2},
            rig.timeline, rig.log.state());
        rig.timeline = mending.timeline.value();
        rig.budget.span_segments = 3;
        co_await commit(8);
      }
      rig.store.objects().merge(away);
      fallbacks += rig.timeline.fallbacks.size();

      Retention keep{rig.timeline.end.time};
      for (const Record& record : rig.log.records()) keep.points.push_back(record.time);
      while (!keep.points.empty()) {
        std::erase_if(keep.points, [&](Timestamp) { return rig.world.chance(0.8); });
        rig.timeline = co_await rig.writer->thin(rig.timeline, keep);
        std::set<Piece> named = co_await rig.collect();
        EXPECT_EQ(std::ranges::count(named, kLostPack, &Piece::pack), 0);
        named.emplace();
        std::vector<Timestamp> moments = keep.points;
        moments.push_back(keep.all_since);
        for (const Timestamp time : moments) {
          const Picture found = co_await rig.picture_at({time});
          EXPECT_TRUE(found == rig.log.at(time));
          for (const auto& [volume, cells] : found)
            EXPECT_TRUE(
                std::ranges::all_of(cells, [&](const Cell& cell) { return named.contains(cell.first); }));
        }
      }
    });
  }
  EXPECT_GE(fallbacks, 40U);
}

// As an earlier release did without the newest segment: all is called lost, and names no fallback.
Task<> close_span_without_fallback(TimelineRig& rig) {
  const auto next_id = [&] { return ObjectId{7, ++rig.serial}; };
  Span& open = rig.timeline.open;
  Checkpoint fresh{.mark = open.end = open.last()};
  Extents lost;
  for (const auto& [id, volume] : rig.log.state().volumes) {
    fresh.volumes[id] = {volume.name, volume.size};
    if (volume.size > 0)
      lost.push_back(
          {.volume = id, .length = volume.size, .piece = {.pack = kLostPack, .length = 16 * kMiB}});
  }
  LayerWriter writer(rig.bucket, next_id, 2, true);
  co_await writer.add(lost);
  if (const auto layer = co_await writer.finish(fresh.mark.position)) fresh.layers = {*layer};
  const std::vector<Span> page{open};
  rig.timeline.pages.push_back(co_await put_page(rig.bucket, next_id(), page));
  open = {.base = std::move(fresh)};
  rig.replace_writer();
}

// Returns the newest segment before the second one.
Task<ObjectId> make_two_old_checkpoints(TimelineRig& rig) {
  ObjectId newest;
  for (int part = 0; part < 3; ++part) {
    for (int commits = 0; commits < 8 || rig.timeline.open.segments.empty(); ++commits) {
      rig.timeline = co_await rig.extended(rig.log.grow(3));
      co_await sleep_for(1s);
    }
    if (part == 2) break;
    newest = rig.timeline.open.segments.back().id;
    co_await close_span_without_fallback(rig);
  }
  co_return newest;
}

TEST(OldCheckpoint, EveryMomentIsWholeOnceItIsLinkedHoweverHistoryIsThinned) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    TimelineRig rig(seed);
    rig.world.run([&]() -> Task<> {
      co_await make_two_old_checkpoints(rig);
      link_checkpoints(rig.timeline, co_await find_unlinked_checkpoints(rig.bucket, rig.timeline));
      EXPECT_TRUE((co_await find_unlinked_checkpoints(rig.bucket, rig.timeline)).empty());
      Retention keep{rig.timeline.end.time};
      for (const Record& record : rig.log.records()) {
        keep.points.push_back(record.time);
        const Picture found = co_await rig.picture_at({.position = record.position});
        EXPECT_TRUE(found == rig.log.at(record.time));
      }
      while (!keep.points.empty()) {
        std::erase_if(keep.points, [&](Timestamp) { return rig.world.chance(0.8); });
        rig.timeline = co_await rig.writer->thin(rig.timeline, keep);
        co_await rig.collect();
        // A collection marks the spans one by one, and follows no fallback.
        std::set<Piece> marked{Piece{}};
        const auto mark = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
          co_return marked.insert(pieces.begin(), pieces.end());
        };
        std::vector<Span> spans = co_await load_closed_spans(rig.bucket, rig.timeline, {});
        spans.push_back(rig.timeline.open);
        const Retention kept = co_await load_retention(rig.bucket, rig.timeline);
        co_await walk_spans(rig.bucket, spans, kept, {[](ObjectId) {}, mark}, {});
        std::vector<Timestamp> moments = keep.points;
        moments.push_back(keep.all_since);
        for (const Timestamp time : moments) {
          const Picture found = co_await rig.picture_at({time});
          EXPECT_TRUE(found == rig.log.at(time));
          for (const auto& [volume, cells] : found)
            EXPECT_TRUE(
                std::ranges::all_of(cells, [&](const Cell& cell) { return marked.contains(cell.first); }));
        }
      }
    });
  }
}

TEST(OldCheckpoint, WhoseSegmentIsStillAwayIsNotFilledInFromAnEarlierOne) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TimelineRig rig(seed);
    rig.world.run([&]() -> Task<> {
      rig.store.objects().erase(timeline_key(co_await make_two_old_checkpoints(rig)));
      link_checkpoints(rig.timeline, co_await find_unlinked_checkpoints(rig.bucket, rig.timeline));
      const Timestamp end = rig.timeline.end.time;
      const auto is_lost_or_same = [](const Cell& found, const Cell& right) {
        return found.first.pack == kLostPack || found == right;
      };
      for (const auto& [volume, cells] : co_await rig.picture_at({end}))
        EXPECT_TRUE(std::ranges::equal(cells, rig.log.at(end).at(volume), is_lost_or_same)) << seed;
    });
  }
}

TEST(LostTimelineObject, ItExpiresLikeAnyOther) {
  with_each_loss([](TimelineRig& rig, const std::set<Piece>&) -> Task<> {
    rig.timeline = co_await rig.writer->thin(rig.timeline, {rig.timeline.end.time});
    EXPECT_TRUE(rig.timeline.pages.empty());
  });
}

}  // namespace
}  // namespace varve
