#include "host/splitter/first_changes.h"

namespace varve::splitter {

void FirstChanges::begin(const Succession& succession) {
  const Succession::Former logged =
      succession.formers.empty() ? Succession::Former{} : succession.formers.back();
  if (logged.until != former_.until) former_ = logged;
  has_news_ = former_.overwritten.size() > logged.overwritten.size();
}

Task<> FirstChanges::look_at(Primary& primary, std::span<const Edit> edits) {
  std::vector<Page> pages;
  for (const Edit& edit : edits) {
    if (edit.record.kind == RecordKind::kResize) break;
    if (const Page page = page_of(edit.record, 0); former_.wants(page.range)) pages.push_back(page);
  }
  if (pages.empty()) co_return;
  const std::vector<uint64_t> before = co_await primary.checksums(ranges_of(pages));
  for (size_t i = 0; i < pages.size(); ++i) {
    if (before[i] == kUnreadable || before[i] == pages[i].checksum || !former_.wants(pages[i].range))
      continue;
    former_.overwritten.push_back({pages[i].range, before[i]});
    has_news_ = true;
  }
}

std::vector<Overwritten> FirstChanges::take_news() {
  return std::exchange(has_news_, false) ? former_.overwritten : std::vector<Overwritten>();
}

}  // namespace varve::splitter
