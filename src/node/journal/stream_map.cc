#include "node/journal/stream_map.h"

namespace varve::journal {

void StreamMap::erase(Runs& runs, Position first, Position last) {
  auto after = runs.upper_bound(last);
  if (after == runs.begin()) return;
  if (const Run& run = std::prev(after)->second; run.last > last)
    after = runs.emplace_hint(after, last + 1, run);
  after = runs.erase(runs.lower_bound(first), after);
  if (after == runs.begin()) return;
  Run& before = std::prev(after)->second;
  before.last = std::min(before.last, first - 1);
}

void StreamMap::add(const Stretch& stretch, Pin segment) {
  Runs& runs = runs_[stretch.stream];
  auto after = runs.end();
  if (!runs.empty() && runs.rbegin()->second.last >= stretch.first) {
    erase(runs, stretch.first, stretch.last);
    after = runs.upper_bound(stretch.last);
  }
  Run* before = after == runs.begin() ? nullptr : &std::prev(after)->second;
  if (before != nullptr && before->segment == segment && !before->is_unreadable &&
      before->last + 1 == stretch.first) {
    before->last = stretch.last;
  } else {
    runs.emplace_hint(after, stretch.first, Run{stretch.last, std::move(segment)});
  }
  StreamExtent& extent = extents_[stretch.stream];
  extent = {runs.begin()->first, runs.rbegin()->second.last,
            std::max(extent.last_snapshot, stretch.last_snapshot)};
}

void StreamMap::set_unreadable(StreamId stream, Position position, const Pin& segment, bool is_unreadable) {
  if (const auto run = find(stream, position); !run || run->segment != segment) return;
  Runs& runs = runs_.at(stream);
  erase(runs, position, position);
  runs.emplace(position, Run{position, segment, is_unreadable});
}

void StreamMap::trim(StreamId stream, Position through) {
  const auto runs = runs_.find(stream);
  if (runs == runs_.end()) return;
  erase(runs->second, {}, through);
  if (runs->second.empty()) {
    runs_.erase(runs);
    extents_.erase(stream);
    return;
  }
  StreamExtent& extent = extents_.at(stream);
  extent.first = runs->second.begin()->first;
  if (extent.last_snapshot <= through) extent.last_snapshot = {};
}

std::optional<StreamMap::Run> StreamMap::find(StreamId stream, Position position) const {
  const auto runs = runs_.find(stream);
  if (runs == runs_.end()) return std::nullopt;
  const auto after = runs->second.upper_bound(position);
  if (after == runs->second.begin() || std::prev(after)->second.last < position) return std::nullopt;
  return std::prev(after)->second;
}

std::vector<std::pair<Position, Position>> StreamMap::parts_in(const Stretch& stretch,
                                                               const Pin& segment) const {
  std::vector<std::pair<Position, Position>> parts;
  const auto runs = runs_.find(stretch.stream);
  if (runs == runs_.end()) return parts;
  auto run = runs->second.upper_bound(stretch.first);
  if (run != runs->second.begin()) --run;
  for (; run != runs->second.end() && run->first <= stretch.last; ++run) {
    if (run->second.segment == segment && run->second.last >= stretch.first)
      parts.emplace_back(std::max(run->first, stretch.first), std::min(run->second.last, stretch.last));
  }
  return parts;
}

std::map<uint64_t, std::weak_ptr<Segment>> StreamMap::segments() const {
  std::map<uint64_t, std::weak_ptr<Segment>> segments;
  for (const auto& [stream, runs] : runs_) {
    for (const auto& [first, run] : runs) {
      if (run.segment) segments.try_emplace(run.segment->info().sequence, run.segment);
    }
  }
  return segments;
}

bool StreamMap::holds(StreamId stream, Position first, Position last) const {
  while (first <= last) {
    const auto run = find(stream, first);
    if (!run || !run->segment || run->is_unreadable) return false;
    first = run->last + 1;
  }
  return true;
}

}  // namespace varve::journal
