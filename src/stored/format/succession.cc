#include "stored/format/succession.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kMostFormers = 4;
constexpr size_t kMostMarks = 8;

}  // namespace

void Succession::attach(uint64_t next, Position position) {
  const uint64_t last = std::exchange(primary, next);
  if (last == 0 || last == next) return;
  std::erase_if(formers, [&](const Former& former) { return former.primary == next; });
  if (formers.size() == kMostFormers) formers.erase(formers.begin());
  formers.push_back({last, position});
  if (marks.size() > kMostMarks / 2) marks.erase(marks.begin(), marks.end() - (kMostMarks / 2));
}

// A copy takes the place of a mark, so that a resync does not erase them all.
void Succession::see(const Record& change) {
  if (formers.empty()) return;
  const bool is_write = change.kind == RecordKind::kWrite;
  const Range range = change.kind == RecordKind::kResize ? Range::between(change.length, UINT64_MAX)
                                                         : Range{change.offset, change.length};
  const auto is_covered = [&](const Mark& mark) { return !mark.range.within(range).empty(); };
  const uint64_t sum = change.expanded_checksum.value_or(change.checksum);
  if (is_write && change.is_copy) {
    for (Mark& mark : marks) {
      if (is_covered(mark)) mark = {mark.position, range, sum};
    }
    return;
  }
  std::erase_if(marks, is_covered);
  if (is_write && marks.size() < kMostMarks) marks.push_back({change.position, range, sum});
}

std::vector<Succession::Mark> Succession::marks_after(uint64_t former) const {
  std::vector<Mark> later;
  if (const auto found = std::ranges::find(formers, former, &Former::primary); found != formers.end())
    std::ranges::copy_if(marks, std::back_inserter(later),
                         [&](const Mark& mark) { return mark.position > found->until; });
  return later;
}

}  // namespace varve
