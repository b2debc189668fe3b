#include "history/activity.h"

#include <algorithm>
#include <set>

#include "base/util/units.h"
#include "history/moment.h"
#include "history/point.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr int kChosenSteps = 30;

Duration choose_step(Duration length) {
  for (const Duration step : std::initializer_list<Duration>{1s, 5s, 15s, 1min, 5min, 15min, 1h, 6h}) {
    if (length <= kChosenSteps * step) return step;
  }
  return 24h * ((length / (kChosenSteps * 24h)) + 1);
}

// History knows only whether a write looked random, so it takes compressed data for encrypted too.
class Watch {
 public:
  uint64_t size = 0;

  void see(Timestamp time, const Activity& more, std::vector<Suspicion>& suspicions) {
    rule_.see(time, more.bytes - more.random_bytes, more.random_bytes, size);
    rule_.plain += more.copied_bytes - more.copied_random_bytes;
    rule_.encrypted += more.copied_random_bytes;
    if (!rule_.suspects(size)) return;
    if (suspicions.empty() || suspicions.back().last_before != rule_.last_clean())
      suspicions.push_back({rule_.last_clean()});
    suspicions.back().bytes = std::max(suspicions.back().bytes, rule_.lead);
  }

 private:
  EncryptionWatch rule_;
};

// Finds the spans whose writes must be seen one by one: those in which a lead may become suspicious, and the
// earlier ones in which that lead may have begun. A span's sums hide the order, so it assumes the worst.
class Scout {
 public:
  explicit Scout(Timestamp from) : from_(from) {}

  std::set<Position> detailed;  // The base of each.

  void visit(const Span& span) {
    if (span.is_open()) {  // It has no sums yet.
      detailed.insert(span.base.mark.position);
      for (auto& [id, lead] : leads_) look_closely(lead);
    }
    for (const auto& [id, more] : span.activity) {
      Lead& lead = leads_[id];
      const auto shape = span.base.volumes.find(id);
      const uint64_t highest = lead.most + more.random_bytes;
      const uint64_t plain = more.bytes - more.random_bytes;
      if (more.random_bytes > 0) lead.spans.emplace_back(span.base.mark.position, span.last().time);
      lead.was_plain = lead.was_plain ||
                       2 * (lead.random + more.copied_random_bytes) <= lead.all + more.copied_bytes + plain;
      if (shape == span.base.volumes.end()) detailed.insert(span.base.mark.position);
      if (highest >= suspicious_bytes(shape == span.base.volumes.end() ? 0 : shape->second.size))
        look_closely(lead);
      if (highest <= plain) {  // Any earlier lead has ended.
        std::erase_if(lead.spans, [&](const auto& old) {
          return old.second + EncryptionWatch::kLongestPause < span.base.mark.time;
        });
      }
      lead.most = std::max(highest - std::min(highest, plain), more.random_bytes);
      lead.all += more.bytes + more.copied_bytes;
      lead.random += more.random_bytes + more.copied_random_bytes;
      if (lead.spans.empty()) lead.was_plain = false;
    }
  }

 private:
  struct Lead {
    uint64_t most = 0;  // At the end of the last span.
    uint64_t all = 0;   // The bytes so far,
    uint64_t random = 0;
    bool was_plain = false;                             // and whether most were plain in any of
    std::vector<std::pair<Position, Timestamp>> spans;  // the spans since it may have begun: base and end.
  };

  void look_closely(Lead& lead) {
    for (const auto& [base, end] : std::exchange(lead.spans, {})) {
      if (lead.was_plain && end >= from_) detailed.insert(base);
    }
  }

  Timestamp from_;
  std::map<VolumeId, Lead> leads_;
};

class Survey {
 public:
  Survey(Bucket bucket, GroupActivity frame) : bucket_(bucket), result_(std::move(frame)) {}

  // The watches see the same whatever the step.
  Task<> visit(const Span& span, bool may_have_onset) {
    for (const auto& [id, shape] : span.base.volumes) name(id, shape);
    const bool is_whole = span.is_open() || span.last() == span.end;
    const bool watches_each = is_whole && may_have_onset;
    const bool counts_each =
        is_whole && (span.is_open() || step_of(span.base.mark.time) != step_of(span.end.time));
    for (const auto& [id, activity] : span.activity) {
      if (!watches_each) watch(id, span.base.mark.time + 1ns, activity);
      if (!counts_each) count(id, span.base.mark.time + 1ns, activity);
    }
    if (!watches_each && !counts_each) co_return;
    co_await for_each_segment(bucket_, span.segments, [&](const Changes& changes) {
      auto added = changes.names.begin();
      for (const Change& change : changes.list) {
        if (change.kind == Change::Kind::kAdd) name(change.volume, {*added++, change.length});
        if (change.kind != Change::Kind::kWrite && change.kind != Change::Kind::kZero) continue;
        Activity one;
        count_activity(change, one);
        if (watches_each) watch(change.volume, change.mark.time, one);
        if (counts_each) count(change.volume, change.mark.time, one);
      }
    });
  }

  GroupActivity finish(const GroupState& state) {
    std::erase_if(result_.volumes, [&](const auto& entry) {
      return !state.volumes.contains(entry.first) &&
             std::ranges::all_of(entry.second.steps,
                                 [](const Activity& step) { return step.writes + step.zeroed_bytes == 0; });
    });
    for (auto& [id, volume] : result_.volumes) {
      volume.steps.resize(step_of(result_.to) + 1);
      std::erase_if(volume.suspicions,
                    [&](const Suspicion& old) { return old.last_before + 1ns < result_.from; });
    }
    return std::move(result_);
  }

 private:
  int64_t step_of(Timestamp time) const {
    return time < result_.from ? -1 : (time - result_.from) / result_.step;
  }

  void name(VolumeId id, const VolumeShape& shape) {
    result_.volumes[id].name = shape.name;
    watches_[id].size = shape.size;
  }

  void watch(VolumeId id, Timestamp time, const Activity& more) {
    watches_[id].see(time, more, result_.volumes[id].suspicions);
  }

  void count(VolumeId id, Timestamp time, const Activity& more) {
    VolumeActivity& volume = result_.volumes[id];
    if (time < result_.from) return;
    const auto step = static_cast<size_t>(step_of(time));
    if (volume.steps.size() <= step) volume.steps.resize(step + 1);
    volume.steps[step].writes += more.writes;
    volume.steps[step].bytes += more.bytes;
    volume.steps[step].random_bytes += more.random_bytes;
    volume.steps[step].zeroed_bytes += more.zeroed_bytes;
  }

  Bucket bucket_;
  GroupActivity result_;
  std::map<VolumeId, Watch> watches_;
};

GroupActivity make_frame(const Catalogue& catalogue, Timestamp since, std::optional<Duration> step) {
  GroupActivity frame{.to = catalogue.state.time};
  since = std::max({since, catalogue.timeline.all_since, catalogue.state.first_point.value_or(frame.to)});
  since = std::min(since, frame.to);
  frame.step = step.value_or(choose_step(frame.to - since));
  if (frame.step <= 0s || std::cmp_greater((frame.to - since) / frame.step, kMostActivitySteps)) {
    throw Error(ErrorCode::kUsage, "a step of {} is too short for {} of history", format_duration(frame.step),
                format_rough_duration(frame.to - since));
  }
  frame.from = since - (since.time_since_epoch() % frame.step);
  return frame;
}

// The moment just before may be in a gap, or have a time that the clocks cannot place.
Task<> name_a_point(Source& source, const Catalogue& catalogue, Suspicion& suspicion) {
  const GroupState view = source.view_of(source.newest_state());
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  const std::optional<Timestamp> point = point_at_or_before(suspicion.last_before, view, kept);
  if (!point) co_return;
  suspicion.last_before = *point;
  suspicion.point = co_await name_of_point(source, *point);
}

}  // namespace

Task<GroupActivity> read_activity(Source& source, Timestamp since, std::optional<Duration> step) {
  GroupActivity result;
  const Bucket& bucket = source.archive().bucket;
  co_await with_fresh_catalogue(source, co_await source.catalogue(), [&](auto catalogue) -> Task<> {
    const GroupActivity frame = make_frame(*catalogue, since, step);
    Scout scout{frame.from};
    co_await for_each_span(bucket, catalogue->timeline, kBeforeLog, {},
                           [&](const Span& span) -> Task<> { co_return scout.visit(span); });
    Survey survey(bucket, frame);
    co_await for_each_span(bucket, catalogue->timeline, kBeforeLog, {}, [&](const Span& span) {
      return survey.visit(span, scout.detailed.contains(span.base.mark.position));
    });
    result = survey.finish(catalogue->state);
    for (auto& [id, volume] : result.volumes) {
      for (Suspicion& suspicion : volume.suspicions) co_await name_a_point(source, *catalogue, suspicion);
    }
  });
  co_return result;
}

}  // namespace varve
