#include "lab/check/judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_set>

#include "lab/check/extents.h"

namespace varve::lab {
namespace {

constexpr size_t kMostViolations = 20;

// An extent whose bytes at least one source explains.
struct Explained {
  const VolumeImage* volume;
  Extent extent;
  std::vector<Source> matches;
};

class Judge {
 public:
  explicit Judge(Interval point) : point_(point), cut_(point.from) {}

  void add(const VolumeImage& volume) {
    uint64_t needed_size = 0;
    for (const SentWrite& write : volume.writes) {
      if (write.sent > point_.to) {
        ++verdict_.writes_forbidden;
        continue;
      }
      ++(acknowledged_before(write, point_.from) ? verdict_.writes_required : verdict_.writes_in_flight);
      needed_size = std::max(needed_size, write.limit());
    }
    if (volume.restored.size() < needed_size) {
      return report("wrong size", volume, volume.restored.size(),
                    fmt::format("writes reach {}", needed_size));
    }
    for (Extent& extent : possible_sources(volume, point_)) match(volume, std::move(extent));
  }

  Verdict finish() && {
    for (bool learnt = true; learnt;) {
      learnt = false;
      for (Explained& explained : explained_) learnt |= narrow(explained);
    }
    check_order();
    return std::move(verdict_);
  }

 private:
  void match(const VolumeImage& volume, Extent extent) {
    std::vector<Source> matches;
    uint64_t furthest = extent.offset;
    for (const Source source : extent.sources) {
      const uint64_t end = extent.offset + matching_length(volume, source, extent.offset, extent.limit);
      if (end == extent.limit) matches.push_back(source);
      furthest = std::max(furthest, end);
    }
    if (matches.empty()) return diagnose(volume, extent, furthest);
    explained_.push_back({&volume, std::move(extent), std::move(matches)});
  }

  // No source explains `extent` beyond `offset`. Names the write whose bytes are there.
  void diagnose(const VolumeImage& volume, const Extent& extent, uint64_t offset) {
    if (verdict_.violations.size() == kMostViolations) return;
    const uint64_t limit = std::min(extent.limit, offset + 4096);
    Source found = nullptr;
    uint64_t longest = matching_length(volume, nullptr, offset, limit);
    for (const SentWrite& write : volume.writes) {
      if (offset < write.offset || offset >= write.limit()) continue;
      const uint64_t length = matching_length(volume, &write, offset, std::min(limit, write.limit()));
      if (length > longest) {
        longest = length;
        found = &write;
      }
    }
    const std::string expected = describe(extent.sources.front());
    const std::string detail = fmt::format("holds {} in place of {}", describe(found), expected);
    if (longest < std::min<uint64_t>(8, limit - offset)) {
      report("wrong bytes", volume, offset,
             fmt::format("holds bytes that nobody wrote in place of {}", expected));
    } else if (found && found->sent > point_.to) {
      report("late write", volume, offset, detail);
    } else if (std::ranges::count(extent.sources, found) != 0) {
      report("torn write", volume, offset, fmt::format("{} shows only in part", describe(found)));
    } else {
      report("lost write", volume, offset, detail);
    }
  }

  bool present(Source source) const {
    return source && (acknowledged_before(*source, cut_) || seen_.contains(source));
  }

  // Drops the matches that a present write has certainly overwritten. If one match is left, that write is
  // present; returns whether this is news.
  bool narrow(Explained& explained) {
    auto& matches = explained.matches;
    if (matches.empty()) return false;
    Source newest = nullptr;
    for (const Source source : explained.extent.sources) {
      if (present(source) && (!newest || source->sent > newest->sent)) newest = source;
    }
    const Source shown = matches.front();
    if (newest) std::erase_if(matches, [&](Source match) { return !match || match->ended < newest->sent; });
    if (matches.empty()) report_missing(explained, newest, shown);
    if (matches.size() != 1 || !matches.front() || present(matches.front())) return false;
    seen_.insert(matches.front());
    if (matches.front()->sent > cut_) {
      cut_ = matches.front()->sent;
      cut_by_ = fmt::format("{} on {}", describe(matches.front()), explained.volume->name);
    }
    return true;
  }

  void report_missing(const Explained& explained, Source missing, Source shown) {
    const std::string detail = fmt::format("holds {} in place of {}", describe(shown), describe(missing));
    if (seen_.contains(missing)) {
      report("torn write", *explained.volume, explained.extent.offset, detail + ", which shows elsewhere");
    } else {
      report("torn group", *explained.volume, explained.extent.offset,
             fmt::format("{}, though the later {} is in", detail, cut_by_));
    }
  }

  // Where one present write shows, it came after the others there. That must not go round in a circle.
  void check_order() {
    struct Node {
      std::vector<Source> later;
      size_t earlier = 0;
      const Explained* place = nullptr;
    };
    std::map<Source, Node> order;
    for (const Explained& explained : explained_) {
      if (explained.matches.size() != 1) continue;
      const Source shown = explained.matches.front();
      for (const Source source : explained.extent.sources) {
        if (source == shown || !present(source)) continue;
        order[source].later.push_back(shown);
        ++order[shown].earlier;
        order[shown].place = &explained;
      }
    }
    std::vector<Source> free;
    for (const auto& [source, node] : order) {
      if (node.earlier == 0) free.push_back(source);
    }
    while (!free.empty()) {
      const auto placed = order.extract(free.back());
      free.pop_back();
      for (const Source later : placed.mapped().later) {
        if (--order.at(later).earlier == 0) free.push_back(later);
      }
    }
    for (const auto& [source, node] : order) {
      report("wrong order", *node.place->volume, node.place->extent.offset,
             fmt::format("no one order explains {} and the writes that overlap it", describe(source)));
    }
  }

  // Times are relative to the start of the point.
  std::string describe(Source source) const {
    if (!source) return "the bytes from before the load";
    const auto relative = [&](Nanos time) {
      return time == kNever ? "never"
                            : fmt::format("{:+.3f} ms", static_cast<double>(time - point_.from) / 1e6);
    };
    return fmt::format("{} {}+{} (sent {}, {} {})", carries_data(source->payload) ? "write" : "zeroing",
                       source->offset, source->length, relative(source->sent),
                       source->outcome == Outcome::kAcknowledged ? "acknowledged" : "given up",
                       relative(source->ended));
  }

  void report(const char* kind, const VolumeImage& volume, uint64_t offset, std::string detail) {
    if (verdict_.violations.size() == kMostViolations) return;
    verdict_.violations.push_back({kind, volume.name, offset, std::move(detail)});
  }

  Interval point_;
  Nanos cut_;  // every write that was acknowledged before this is present
  std::string cut_by_;
  std::unordered_set<Source> seen_;  // present, as their bytes prove
  std::vector<Explained> explained_;
  Verdict verdict_;
};

}  // namespace

Verdict judge(std::span<const VolumeImage> group, Interval point) {
  Judge judge(point);
  for (const VolumeImage& volume : group) judge.add(volume);
  return std::move(judge).finish();
}

}  // namespace varve::lab
