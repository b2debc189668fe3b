#include "stored/timeline/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "stored/timeline/layer_writer.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"
#include "stored/timeline/view.h"

namespace varve {
namespace {

constexpr Duration kRestAfterFailure = 10s;
constexpr size_t kMostSpansBehind = 4;
constexpr uint64_t kExtentsInScan = 256 * kKiB;
constexpr uint64_t kLargeMerge = 16 * kMiB;

// How many of the segments make `spans` full spans, if they do.
std::optional<size_t> fill(const std::vector<SegmentRef>& segments, const TimelineBudget& budget,
                           size_t spans) {
  uint64_t weight = 0;
  for (size_t count = 1; count <= segments.size(); ++count) {
    weight += segments[count - 1].weight;
    if (count >= spans * budget.span_segments || weight >= spans * budget.span_weight) return count;
  }
  return std::nullopt;
}

template <class Range, class Field>
uint64_t sum_of(const Range& range, Field field) {
  return std::transform_reduce(range.begin(), range.end(), uint64_t{0}, std::plus(), std::mem_fn(field));
}

}  // namespace

Task<> Checkpointer::advance(Timeline& timeline) {
  step(timeline);
  while (closing_ && fill(timeline.open.segments, budget_, kMostSpansBehind)) {
    if (closing_->state == Job::State::kRunning) co_await job_ended_.wait();
    step(timeline);
  }
}

std::optional<ObjectId> Checkpointer::first_pending() const {
  auto first = closing_ ? closing_->first_id : std::nullopt;
  for (const Merge& job : merges_) {
    if (job.first_id && (!first || job.first_id < first)) first = job.first_id;
  }
  return first ? std::optional(first->second) : std::nullopt;
}

// A span that is being closed names the layers that it began with, so they stay in the timeline until then.
void Checkpointer::step(Timeline& timeline) {
  if (closing_ && closing_->state != Job::State::kRunning) adopt_closing(timeline);
  if (!closing_) adopt_merges(timeline.open.base.layers);
  if (now() < rest_until_) return;
  if (!closing_) start_closing(timeline.open);
  start_merge(timeline.open.base.layers);
}

void Checkpointer::adopt_closing(Timeline& timeline) {
  const std::unique_ptr<Closing> job = std::move(closing_);
  Span& open = timeline.open;
  const size_t count = job->span.segments.size();
  if (job->state != Job::State::kDone || open.base.mark != job->span.base.mark ||
      open.base.layers != job->span.base.layers || open.segments.size() < count ||
      open.segments[count - 1].id != job->span.segments.back().id) {
    return;
  }
  timeline.pages.push_back(job->page);
  open.base.mark = job->span.end;
  open.base.volumes = job->volumes;
  if (job->layer) open.base.layers.push_back(*job->layer);
  open.segments.erase(open.segments.begin(), open.segments.begin() + static_cast<ptrdiff_t>(count));
}

void Checkpointer::adopt_merges(std::vector<LayerRef>& layers) {
  std::erase_if(merges_, [&](const Merge& job) {
    const auto inputs = std::ranges::search(layers, job.inputs);
    if (job.state == Job::State::kDone && !inputs.empty()) {
      const auto place = layers.erase(inputs.begin(), inputs.end());
      if (job.layer) layers.insert(place, *job.layer);
    }
    return job.state != Job::State::kRunning;
  });
}

void Checkpointer::start_closing(const Span& open) {
  const auto count = fill(open.segments, budget_, 1);
  if (!count) return;
  closing_ = std::make_unique<Closing>();
  closing_->span = open;
  closing_->span.segments.resize(*count);
  closing_->span.end = closing_->span.last();
  tasks_.spawn(run(*closing_, close(*closing_)));
}

// Layers above those that are being merged go on merging among themselves.
void Checkpointer::start_merge(const std::vector<LayerRef>& layers) {
  Position taken;
  for (const Merge& job : merges_) taken = std::max(taken, job.inputs.back().last);
  const auto free = std::ranges::upper_bound(layers, taken, {}, &LayerRef::last);
  std::vector<uint64_t> sizes;
  for (auto layer = free; layer != layers.end(); ++layer)
    sizes.push_back(std::max<uint64_t>(layer->extents, budget_.block_entries));
  const auto found = find_run_to_merge(sizes);
  if (!found) return;
  const auto first = free + static_cast<ptrdiff_t>(found->first);
  Merge& job = merges_.emplace_back();
  job.inputs.assign(first, first + static_cast<ptrdiff_t>(found->count));
  job.is_bottom = first == layers.begin();
  tasks_.spawn(run(job, merge(job)));
}

Task<> Checkpointer::run(Job& job, Task<> work) {
  try {
    co_await work;
    job.state = Job::State::kDone;
  } catch (const Error& error) {
    spdlog::warn("a checkpoint failed, and will be made again: {}", error.what());
    job.state = Job::State::kFailed;
    rest_until_ = now() + kRestAfterFailure;
  }
  job_ended_.notify();
}

Task<> Checkpointer::close(Closing& job) {
  Span& span = job.span;
  const auto permit = co_await budget_.checkpoints.acquire(sum_of(span.segments, &SegmentRef::weight));
  OpenView replayed{.replay = Replay(span.base)};
  co_await for_each_segment(bucket_, span.segments, [&](const Changes& changes) {
    replayed.replay.apply(changes, span.end);
    count_activity(changes, span.activity);
  });
  const View view = co_await replayed.finish();
  job.volumes = view.volumes;
  LayerWriter writer(bucket_, ids_for(job), budget_.block_entries, span.base.layers.empty());
  co_await writer.add(view.recent);
  job.layer = co_await writer.finish(span.end.position);
  const std::vector<Span> page{span};
  job.page = co_await put_page(bucket_, ids_for(job)(), page);
}

Task<> Checkpointer::merge(Merge& job) {
  const uint64_t extents = sum_of(job.inputs, &LayerRef::extents);
  Semaphore& room = extents < kLargeMerge ? budget_.small_merges : budget_.large_merges;
  const auto permit = co_await room.acquire(std::min(extents, kExtentsInScan));
  BlockCache cache(bucket_);
  LayerWriter writer(bucket_, ids_for(job), budget_.block_entries, job.is_bottom);
  const View stack{.layers = job.inputs};
  co_await stack.scan_all(cache, {}, [&](Extents merged) -> Task<> { co_await writer.add(merged); });
  job.layer = co_await writer.finish(job.inputs.back().last);
}

std::function<ObjectId()> Checkpointer::ids_for(Job& job) {
  return [this, &job] {
    const ObjectId id = next_id_();
    if (!job.first_id) job.first_id = {ids_drawn_, id};
    ++ids_drawn_;
    return id;
  };
}

}  // namespace varve
