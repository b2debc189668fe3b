#include "stored/format/succession.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kMostFormers = 4;
constexpr size_t kMostMarks = 8;

}  // namespace

bool Succession::Former::wants_more() const { return overwritten.size() < kMostMarks; }

bool Succession::Former::wants(Range page) const {
  const auto overlaps = [&](const Overwritten& known) { return !known.range.within(page).empty(); };
  return wants_more() && !page.empty() && page.length <= Overwritten::kLongest &&
         page.offset < kMaxVolumeSize && std::ranges::none_of(overwritten, overlaps);
}

// An entry without a range names an earlier primary whose sample begins anew.
void Succession::hear(const std::vector<Overwritten>& pages) {
  for (Former& former : formers) {
    for (const Overwritten& page : pages) {
      if (page.range.empty() && page.checksum == former.primary) former.overwritten.clear();
      if (former.wants(page.range)) former.overwritten.push_back(page);
    }
  }
}

void Succession::attach(uint64_t next, Position position) {
  const uint64_t last = std::exchange(primary, next);
  if (last == 0 || last == next) return;
  std::erase_if(formers, [&](const Former& former) { return former.primary == next; });
  if (formers.size() == kMostFormers) formers.erase(formers.begin());
  formers.push_back({last, position});
  if (marks.size() > kMostMarks / 2) marks.erase(marks.begin(), marks.end() - (kMostMarks / 2));
}

// A copy takes the place of a mark, so that a resync does not erase them all.
void Succession::see(const Record& change, Position durable) {
  const bool is_write = change.kind == RecordKind::kWrite;
  const Range range = change.kind == RecordKind::kResize ? Range::between(change.length, UINT64_MAX)
                                                         : Range{change.offset, change.length};
  const auto is_covered = [&](const Mark& mark) { return !mark.range.within(range).empty(); };
  const Mark seen{change.position, range, change.expanded_checksum.value_or(change.checksum)};
  if (is_write && change.is_copy) {
    for (std::vector<Mark>* list : {&marks, &recent}) {
      for (Mark& mark : *list) {
        if (is_covered(mark)) mark = {mark.position, range, seen.checksum};
      }
    }
    if (recent.empty()) recent.push_back(seen);
    return;
  }
  std::erase_if(marks, is_covered);
  std::erase_if(recent, is_covered);
  if (!is_write) return;
  if (marks.size() < kMostMarks && !formers.empty()) marks.push_back(seen);
  note_recent(seen, durable);
}

// The first write that is not durable stays until it is, and then takes the place of the one before it.
void Succession::note_recent(const Mark& write, Position durable) {
  while (recent.size() >= 2 && recent[1].position <= durable) recent.erase(recent.begin());
  if (recent.size() >= 2 && recent[recent.size() - 2].position > durable) recent.pop_back();
  recent.push_back(write);
}

std::vector<Succession::Mark> Succession::marks_after(Position position) const {
  std::vector<Mark> later;
  std::ranges::copy_if(marks, std::back_inserter(later),
                       [&](const Mark& mark) { return mark.position > position; });
  return later;
}

}  // namespace varve
