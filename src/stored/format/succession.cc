#include "stored/format/succession.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kMostFormers = 4;
constexpr size_t kMostMarks = 8;

}  // namespace

void Succession::part(Position position, Position durable) {
  if (recent.empty()) return;
  std::vector<Mark> held{recent.front()};  // The likeliest, even if it is not known to be durable.
  std::copy_if(recent.begin() + 1, recent.end(), std::back_inserter(held),
               [&](const Mark& mark) { return mark.position <= durable; });
  if (partings.size() == kMostFormers) partings.erase(partings.begin());
  partings.push_back({position, std::move(held)});
  make_room_for_marks();
}

void Succession::attach(uint64_t next, Position position) {
  const uint64_t last = std::exchange(primary, next);
  if (last == 0 || last == next) return;
  std::erase_if(formers, [&](const Former& former) { return former.primary == next; });
  if (formers.size() == kMostFormers) formers.erase(formers.begin());
  formers.push_back({last, position});
  make_room_for_marks();
}

void Succession::make_room_for_marks() {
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
  if (marks.size() < kMostMarks && !(formers.empty() && partings.empty())) marks.push_back(seen);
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
