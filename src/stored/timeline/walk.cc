#include "stored/timeline/walk.h"

#include <algorithm>

#include "base/runtime/scope.h"
#include "stored/timeline/fallbacks.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"
#include "stored/timeline/salvage.h"

namespace varve {
namespace {

constexpr size_t kSpansInFlight = 16;
constexpr uint64_t kWeightInFlight = 512 * kKiB;

struct WalkState {
  BlockCache cache;
  TimelineVisitor visitor;
  Retention kept;
  Semaphore reporting{1};
  Semaphore room{kWeightInFlight};
  std::optional<Fallbacks> fallbacks;
};

struct Harm {
  bool has_lost_segments = false;
  std::vector<LayerRef> layers;  // Those that have lost blocks,
  LostObjects in_layers;         // and the objects of those blocks.
};

// What a moment shows of the writes up to an earlier one, that one showed too. So each retained moment adds
// only what it shows of the layers and changes since the one before, and each layer is read about once.
class SpanWalk {
 public:
  SpanWalk(WalkState& walk, Span span, std::vector<LayerRef> new_layers, Position seen)
      : walk_(walk), span_(std::move(span)), new_layers_(std::move(new_layers)), seen_(seen) {}

  Task<> run() {
    uint64_t weight = 0;
    for (const SegmentRef& segment : span_.segments) weight += segment.weight;
    for (const LayerRef& layer : new_layers_) weight += layer.extents;
    const auto permit = co_await walk_.room.acquire(std::min(weight, kWeightInFlight / 2));
    const Position seen_before = seen_;
    try {
      co_return co_await visit_whole();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged || !walk_.visitor.lost) throw;
    }
    seen_ = seen_before;
    co_await visit_remains();
  }

  // Call it for each span in turn, once they have run. The span before may have named less than this one was
  // told: what it had lost can show again here.
  Task<> follow(const Harm& before) {
    const auto is_here = [&](const LayerRef& layer) {
      return std::ranges::count(span_.base.layers, layer) > 0;
    };
    if (before.has_lost_segments || !std::ranges::all_of(before.layers, is_here)) {
      seen_ = {};
      co_await run();
    }
    std::ranges::copy_if(before.layers, std::back_inserter(harm_.layers), [&](const LayerRef& layer) {
      return is_here(layer) && std::ranges::count(harm_.layers, layer) == 0;
    });
    if (harm_.in_layers.empty() && !harm_.layers.empty()) {
      harm_.in_layers = before.in_layers;
      report_lost(harm_.in_layers, span_.base.mark.time);
    }
  }

  const Harm& harm() const { return harm_; }

 private:
  Task<> visit_whole() {
    for (const SegmentRef& segment : span_.segments) walk_.visitor.object(segment.id);
    LostObjects lost;
    // A mended checkpoint shows ranges as lost that the moments before it may have again.
    const auto on_unknown = [&] { seen_ = {}; };
    for (const LayerRef& layer : new_layers_)
      co_await visit_layer(walk_.cache, layer, walk_.visitor.reads_all, walk_.visitor.object, lost,
                           on_unknown);
    if (!lost.empty()) throw Error(ErrorCode::kDamaged, "{}", lost.begin()->second);
    if (walk_.visitor.reads_all)
      co_await for_each_segment(walk_.cache.bucket(), span_.segments, [](const Changes&) {});
    if (!walk_.visitor.pieces) co_return;
    std::vector<Changes> segments;
    co_await for_each_segment(walk_.cache.bucket(), segments_between(span_, seen(), {}),
                              [&](const Changes& changes) { segments.push_back(changes); });
    co_await visit_pieces(segments, nullptr);
  }

  Task<> visit_remains() {
    const Shapes& volumes = span_.base.volumes;
    const Salvage salvage =
        co_await Salvage::examine(walk_.cache, span_, volumes.empty() ? VolumeId{} : volumes.rbegin()->first);
    const size_t sound = salvage.segments_before_loss();
    Timestamp sound_until = (sound == 0 ? span_.base.mark : span_.segments[sound - 1].last).time;
    if (sound < span_.segments.size()) sound_until = std::max(sound_until, span_.segments[sound].first.time);
    harm_ = {sound < span_.segments.size(), salvage.damaged_layers(), salvage.lost()};
    LostObjects segments;
    for (const SegmentRef& segment : span_.segments) segments.insert(harm_.in_layers.extract(segment.id));
    report_lost(harm_.in_layers, span_.base.mark.time);
    report_lost(segments, sound_until);
    if (!walk_.visitor.pieces) co_return;
    co_await visit_pieces(salvage.sound_segments(), &salvage);
    // A fresh checkpoint will be made of this.
    if (span_.is_open()) co_await salvage.scan_end(walk_.cache, 0, reporter(span_.last().time), {});
  }

  void report_lost(const LostObjects& objects, Timestamp from) const {
    const auto until = span_.is_open() ? std::nullopt : std::optional(span_.end.time);
    for (const auto& [object, what] : objects) walk_.visitor.lost({object, what, from, until});
  }

  // A moment that reads a lost segment can be opened again once that is back. What it shows of the writes up
  // to there is unknown, and older than the loss, so a hold keeps it. What it shows of later ones is named.
  void pass_lost_segments(Timestamp moment, const Salvage& salvage) {
    for (const SegmentRef& segment : segments_between(span_, kLogStart, {moment})) {
      if (salvage.lost().contains(segment.id)) seen_ = std::max(seen_, segment.last.position);
    }
  }

  Task<> visit_pieces(const std::vector<Changes>& segments, const Salvage* salvage) {
    const Timestamp all_since = walk_.kept.all_since;
    const auto points = points_in(span_, walk_.kept);
    std::vector moments(points.begin(), points.end());
    if (span_.end.time > all_since) moments.push_back(std::max(all_since, span_.base.mark.time));
    if (is_read_to_its_end(span_, walk_.kept)) moments.push_back(span_.end.time);
    for (const Timestamp moment : moments) {
      if (salvage != nullptr) pass_lost_segments(moment, *salvage);
      co_await visit_moment(segments, moment, salvage);
    }
    if (span_.end.time <= all_since) co_return;
    for (const Changes& changes : segments) {
      std::vector<Piece> pieces;
      std::optional<Timestamp> from;
      co_await offload(Pool::kCompute, [&] {
        auto piece = changes.pieces.begin();
        for (const Change& change : changes.list) {
          if (change.mark.position > seen_ && change.mark.time > all_since) {
            std::copy_n(piece, change.pieces, std::back_inserter(pieces));
            from = from.value_or(change.mark.time);
          }
          piece += change.pieces;
        }
      });
      if (from) co_await report(std::move(pieces), *from);
    }
  }

  Task<> visit_moment(const std::vector<Changes>& segments, Timestamp time, const Salvage* salvage) {
    OpenView opened{span_.base.layers, Replay(span_.base)};
    std::erase_if(opened.layers, [&](const LayerRef& layer) { return layer.last <= seen_; });
    co_await offload(Pool::kCompute, [&] {
      for (const Changes& changes : segments) {
        if (changes.list.back().mark.position > seen_) opened.replay.apply(changes, {time}, seen());
      }
    });
    if (opened.replay.position() <= seen_) co_return;
    seen_ = opened.replay.position();
    const View view = co_await opened.finish();
    if (salvage == nullptr) co_return co_await view.scan_all(walk_.cache, {}, reporter(time));
    co_await salvage->scan(walk_.cache, view, reporter(time));
  }

  Salvage::Use reporter(Timestamp from) const {
    return [this, from](Extents extents) -> Task<> {
      if (!walk_.fallbacks) co_return co_await report_extents(std::move(extents), from);
      while (!extents.empty()) {
        const Spot end = extents.back().limit();
        Scan filled = co_await walk_.fallbacks->fill_in({extents, end}, {from});
        co_await report_extents(std::move(filled.extents), from);
        Extents rest;
        if (filled.end < end) append_within(extents, {filled.end, end}, rest);
        extents = std::move(rest);
      }
    };
  }

  Task<> report_extents(Extents extents, Timestamp from) const {
    std::vector<Piece> pieces(extents.size());
    co_await offload(Pool::kCompute,
                     [&] { std::ranges::transform(extents, pieces.begin(), &Extent::piece); });
    co_await report(std::move(pieces), from);
  }

  Task<> report(std::vector<Piece> pieces, Timestamp from) const {
    std::erase_if(pieces, [](const Piece& piece) { return piece.is_zeros(); });
    const auto turn = co_await walk_.reporting.acquire();
    if (!pieces.empty()) co_await walk_.visitor.pieces(std::move(pieces), from);
  }

  Mark seen() const { return {.position = seen_}; }

  WalkState& walk_;
  Span span_;
  std::vector<LayerRef> new_layers_;
  Position seen_;  // Whatever this span shows of the writes up to here is named by another walk, or has been.
  Harm harm_;
};

// Takes the spans of a timeline in order, and walks many at once.
class Walk {
 public:
  Walk(Bucket bucket, TimelineVisitor visitor, Retention kept, Position after)
      : state_{BlockCache(bucket), std::move(visitor), std::move(kept)}, after_(after) {}

  // Otherwise it names every lost piece, and what those stand for only at their fallbacks.
  void follow_fallbacks(const Timeline& timeline) {
    if (!timeline.fallbacks.empty()) state_.fallbacks.emplace(state_.cache, timeline);
  }

  Task<> take(const Span& span) {
    std::vector<LayerRef> layers = span.base.layers;
    std::erase_if(layers, [&](const LayerRef& layer) { return std::ranges::count(last_layers_, layer) > 0; });
    last_layers_ = span.base.layers;
    spans_.emplace_back(state_, span, std::move(layers), after_);
    after_ = std::max(after_, last_retained(span, state_.kept));
    if (spans_.size() >= 4 * kSpansInFlight) co_await catch_up();
  }

  Task<> catch_up() {
    co_await parallel_for(spans_.size(), kSpansInFlight, [&](size_t i) { return spans_[i].run(); });
    for (SpanWalk& each : spans_) {
      co_await each.follow(harm_);
      harm_ = each.harm();
    }
    spans_.clear();
  }

 private:
  WalkState state_;
  Position after_;
  std::vector<SpanWalk> spans_;
  std::vector<LayerRef> last_layers_;
  Harm harm_;
};

}  // namespace

Position last_retained(const Span& span, const Retention& kept) {
  if (span.end.time > kept.all_since) return span.last().position;
  const auto points = points_in(span, kept);
  if (points.empty()) return {};
  Position last = span.base.mark.position;
  for (const SegmentRef& segment : span.segments) {
    if (segment.last.time <= points.back()) last = segment.last.position;
  }
  return last;
}

Task<> walk_spans(Bucket bucket, std::vector<Span> spans, Retention kept, TimelineVisitor visitor,
                  Position after) {
  Walk walk(bucket, std::move(visitor), std::move(kept), after);
  for (const Span& span : spans) co_await walk.take(span);
  co_await walk.catch_up();
}

Task<std::vector<Span>> load_closed_spans(Bucket bucket, const Timeline& timeline, Position from) {
  const std::vector<PageRef>& pages = timeline.pages;
  std::vector<std::vector<Span>> listed(pages.size());
  co_await parallel_for(pages.size(), kSpansInFlight, [&](size_t i) -> Task<> {
    const Mark& end = i + 1 == pages.size() ? timeline.open.base.mark : pages[i + 1].first;
    if (end.position >= from) listed[i] = co_await get_value<std::vector<Span>>(bucket, pages[i].id);
  });
  std::vector<Span> spans;
  for (std::vector<Span>& some : listed) std::ranges::move(some, std::back_inserter(spans));
  co_return spans;
}

Task<> walk_timeline(Bucket bucket, Timeline timeline, TimelineVisitor visitor, Position after) {
  if (!visitor.object) visitor.object = [](ObjectId) {};
  if (timeline.points) visitor.object(*timeline.points);
  for (const PageRef& page : timeline.pages) visitor.object(page.id);
  Walk walk(bucket, visitor, co_await load_retention(bucket, timeline), after);
  walk.follow_fallbacks(timeline);
  for (auto page = timeline.pages.begin(); page != timeline.pages.end(); ++page) {
    std::vector<Span> listed;
    try {
      listed = co_await get_value<std::vector<Span>>(bucket, page->id);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged || !visitor.lost) throw;
      const Mark& next = page + 1 == timeline.pages.end() ? timeline.open.base.mark : page[1].first;
      visitor.lost({page->id, error.what(), page->first.time, next.time});
    }
    for (const Span& span : listed) co_await walk.take(span);
  }
  co_await walk.take(timeline.open);
  co_await walk.catch_up();
}

}  // namespace varve
