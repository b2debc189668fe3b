#include "host/splitter/own_pages.h"

#include <algorithm>

#include "base/util/range_set.h"

namespace varve::splitter {
namespace {

// What is left out only leaves a change unexplained.
constexpr size_t kMostEdits = 100'000;
constexpr size_t kMostVersions = 48;

}  // namespace

void OwnPages::before_edits(std::span<const Edit> edits) {
  for (const Edit& edit : edits) editing_.push_back(changed_by(edit.record));
}

void OwnPages::after_edits() {
  if (edited_.size() < kMostEdits) edited_.insert(edited_.end(), editing_.begin(), editing_.end());
  editing_.clear();
}

Task<> OwnPages::read(Primary& primary, std::vector<Range> known) {
  RangeSet watched;
  RangeSet touched;
  for (const Range& page : known) watched.add(page);
  for (const Range& edit : std::exchange(edited_, {})) {
    for (const Range& part : watched.parts_in(edit)) touched.add(part);
  }
  std::erase_if(known, [&](Range page) { return touched.parts_in(page).empty(); });
  if (known.empty()) co_return;
  const uint64_t syncs = syncs_;
  const std::vector<uint64_t> checksums = co_await primary.checksums(known);
  for (size_t i = 0; i < known.size(); ++i) {
    if (syncs == syncs_) {
      keep({known[i], checksums[i]});
    } else {
      edited_.push_back(known[i]);
    }
  }
}

// A hot page gives up its own oldest version, so that it does not push out the only one of a cold page.
void OwnPages::keep(const Page& version) {
  std::erase(versions_, version);
  versions_.push_back(version);
  if (versions_.size() <= kMostVersions) return;
  const auto is_outdated = [&](const Page& page) {
    return std::ranges::count(versions_, page.range, &Page::range) > 1;
  };
  const auto outdated = std::ranges::find_if(versions_, is_outdated);
  versions_.erase(outdated != versions_.end() ? outdated : versions_.begin());
}

// The sync may not have covered the newest ones, so those pages are read again.
void OwnPages::forget_versions() {
  ++syncs_;
  for (const Page& page : std::exchange(versions_, {})) edited_.push_back(page.range);
}

}  // namespace varve::splitter
