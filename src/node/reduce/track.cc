#include "node/reduce/track.h"

#include <map>

namespace varve {
namespace {

// A file's last page is written again once there is more in it.
constexpr uint64_t kMostOverlap = 4 * kKiB;

// Bounds the search among many versions of one page.
constexpr size_t kMostCandidates = 8;

}  // namespace

Track::Leg Track::Leg::part(Range range) const {
  return {0, write, static_cast<uint32_t>(offset + range.offset), address + range.offset,
          content.slice(range.offset, range.length)};
}

void Track::append(Leg leg) {
  leg.start = size();
  if (!leg.content.empty()) legs_.push_back(std::move(leg));
}

void Track::append(const Track& other) {
  for (const Leg& leg : other.legs_) append(leg);
}

void Track::drop_last(size_t bytes) {
  const size_t end = size() - bytes;
  while (!legs_.empty() && legs_.back().start >= end) legs_.pop_back();
  if (!legs_.empty()) legs_.back().content = legs_.back().content.slice(0, end - legs_.back().start);
}

Track Track::part(Range range) const {
  Track part;
  auto leg = std::ranges::upper_bound(legs_, range.offset, {},
                                      [](const Leg& one) { return one.start + one.content.size(); });
  for (; leg != legs_.end() && leg->start < range.end(); ++leg) {
    const Range inside = range.within({leg->start, leg->content.size()});
    part.append(leg->part({inside.offset - leg->start, inside.length}));
  }
  return part;
}

Bytes Track::read(Range range) const {
  Chain chain;
  for (Leg& leg : part(range).legs_) chain.push_back(std::move(leg.content));
  return chain.size() == 1 ? chain.front() : flatten(chain);
}

std::vector<Cover> Track::covers(Range range) const {
  std::vector<Cover> covers;
  for (const Leg& leg : part(range).legs_) {
    if (leg.write != kEarlierBatch)
      covers.push_back({leg.write, leg.offset, static_cast<uint32_t>(leg.content.size()),
                        static_cast<uint32_t>(leg.start)});
  }
  return covers;
}

Track Track::detached() const {
  Track copy;
  if (legs_.empty()) return copy;
  copy.append({.write = kEarlierBatch,
               .address = end_address() - size(),
               .content = Bytes::copy_of(read({0, size()}))});
  return copy;
}

// In order of address, since a file system may send a file's pages in any order.
std::vector<Track> join_into_tracks(std::span<const HostWrite> writes, std::vector<size_t> indexes) {
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return writes[index].offset; });
  std::vector<Track> tracks;
  std::multimap<uint64_t, size_t> by_end;
  for (const size_t index : indexes) {
    const HostWrite& write = writes[index];
    if (write.content.empty()) continue;
    by_end.erase(by_end.begin(), by_end.lower_bound(write.offset));
    auto best = by_end.end();
    size_t nearest = SIZE_MAX;
    size_t seen = 0;
    for (auto next = by_end.begin();
         next != by_end.end() && next->first <= write.offset + kMostOverlap && seen++ < kMostCandidates;
         ++next) {
      const size_t last = tracks[next->second].legs().back().write;
      const bool fits =
          next->first == write.offset || (last < index && next->first <= write.offset + write.content.size());
      if (const size_t apart = std::max(last, index) - std::min(last, index); fits && apart < nearest) {
        nearest = apart;
        best = next;
      }
    }
    const size_t chosen = best == by_end.end() ? tracks.size() : best->second;
    if (best == by_end.end()) {
      tracks.emplace_back();
    } else {
      tracks[chosen].drop_last(best->first - write.offset);
      by_end.erase(best);
    }
    tracks[chosen].append({.write = index, .address = write.offset, .content = write.content});
    by_end.emplace(tracks[chosen].end_address(), chosen);
  }
  std::ranges::sort(tracks, {}, [](const Track& track) { return track.legs().front().write; });
  return tracks;
}

}  // namespace varve
