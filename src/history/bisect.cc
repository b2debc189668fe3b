#include "history/bisect.h"

#include <algorithm>
#include <set>

#include "history/moment.h"
#include "history/tail.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

constexpr size_t kMostSegmentsToRead = 16;
constexpr size_t kMostTimes = kMiB;

// Keeps all the times that it is given, or an even sample if they are too many.
class Sample {
 public:
  Sample(Timestamp after, Timestamp before) : after_(after), before_(before) {}

  void add(Timestamp time) {
    if (time <= after_ || time >= before_ || seen_++ % stride_ != 0) return;
    times.push_back(time);
    if (times.size() < kMostTimes) return;
    for (size_t i = 0; i < kMostTimes / 2; ++i) times[i] = times[2 * i];
    times.resize(kMostTimes / 2);
    stride_ *= 2;
  }

  std::vector<Timestamp> times;

 private:
  Timestamp after_;
  Timestamp before_;
  uint64_t seen_ = 0;
  uint64_t stride_ = 1;
};

// Points strictly between the two: after each change if those are few or it `reads_all`, or else after each
// segment.
Task<std::vector<Timestamp>> find_candidates(Source& source, const Catalogue& catalogue, Timestamp good,
                                             Timestamp bad, bool reads_all) {
  const Bucket& bucket = source.archive().bucket;
  Sample sample(good, bad);
  const auto add_all = [&](const Changes& changes) {
    for (const Change& change : changes.list) sample.add(change.mark.time);
  };
  const Retention kept = co_await load_retention(bucket, catalogue.timeline);
  const Mark after{std::max(good, kept.all_since)};
  std::vector<SegmentRef> segments;
  co_await for_each_span(bucket, catalogue.timeline, after, {bad}, [&](const Span& span) -> Task<> {
    for (const SegmentRef& segment : segments_between(span, after, {bad})) {
      if (reads_all || segments.size() <= kMostSegmentsToRead) segments.push_back(segment);
      sample.add(segment.last.time);
    }
    co_return;
  });
  if (reads_all || segments.size() <= kMostSegmentsToRead) {
    co_await for_each_segment(bucket, segments, add_all);
    co_await for_each_unshipped(source, catalogue.state, {bad}, add_all);
  }
  std::ranges::copy(kept.points, std::back_inserter(sample.times));
  sample.times.push_back(kept.all_since);

  const GroupState state = source.view_of(source.newest_state());
  std::vector<Timestamp> times;
  for (const Timestamp time : sample.times) {
    for (const auto point : {point_at_or_before(time, state, kept), point_at_or_after(time, state, kept)}) {
      if (point && good < *point && *point < bad) times.push_back(*point);
    }
  }
  std::ranges::sort(times);
  times.erase(std::ranges::unique(times).begin(), times.end());
  co_return times;
}

}  // namespace

Task<Bisection> bisect(Source& source, Timestamp good, Timestamp bad,
                       std::function<Task<Verdict>(Timestamp time, size_t left)> judge) {
  std::set<Timestamp> skipped;
  const Timestamp whole_since = (co_await source.catalogue())->timeline.all_since;
  for (bool reads_all = false;;) {
    std::vector<Timestamp> times;
    co_await with_fresh_catalogue(source, co_await source.catalogue(), [&](auto catalogue) -> Task<> {
      if (std::min(catalogue->timeline.all_since, bad) > std::max(whole_since, good)) {
        throw Error(ErrorCode::kNotRetained,
                    "retention has thinned the moments of {} that were left to search", source.group());
      }
      times = co_await find_candidates(source, *catalogue, good, bad, reads_all);
    });
    const size_t passed_over = std::erase_if(times, [&](Timestamp time) { return skipped.contains(time); });
    // A segment whose end cannot be judged may have a moment that can.
    if (times.empty() && (passed_over == 0 || std::exchange(reads_all, true)))
      co_return Bisection{good, bad, passed_over};
    for (Verdict verdict = Verdict::kGood; !times.empty();) {
      // The neighbours of a moment that cannot be judged are likely to be the same.
      const Timestamp time =
          times[verdict == Verdict::kSkip ? runtime().random() % times.size() : times.size() / 2];
      verdict = co_await judge(time, times.size());
      if (verdict == Verdict::kGood) good = time;
      if (verdict == Verdict::kBad) bad = time;
      if (verdict == Verdict::kSkip) skipped.insert(time);
      std::erase_if(times, [&](Timestamp other) { return other <= good || other >= bad || other == time; });
    }
  }
}

}  // namespace varve
