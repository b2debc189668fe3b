#include "host/splitter/first_changes.h"

#include "base/util/defer.h"

namespace varve::splitter {
namespace {

Position last_change_of_disks(const Succession& succession) {
  return succession.formers.empty() ? Position{} : succession.formers.back().until;
}

// A page beyond the end has gone with its change.
Task<bool> is_undone(Primary& primary, std::vector<Overwritten> sample) {
  for (const Overwritten& page : sample) {
    if (page.range.offset < primary.size() &&
        (co_await primary.checksums(std::vector{page.range})).front() != page.checksum)
      co_return false;
  }
  co_return !sample.empty();
}

}  // namespace

void FirstChanges::begin(const Succession& succession) {
  if (last_change_of_disks(succession) != last_change_of_disks(succession_)) news_.clear();
  succession_ = succession;
  succession_.hear(news_);
  has_news_ = !news_.empty();
}

bool FirstChanges::wants_more() const {
  return !is_paused_ && std::ranges::any_of(succession_.formers, &Succession::Former::wants_more);
}

bool FirstChanges::wants(Range page) const {
  return std::ranges::any_of(succession_.formers, [&](const auto& former) { return former.wants(page); });
}

Task<> FirstChanges::look_at(Primary& primary, std::span<const Edit> edits) {
  std::vector<Page> pages;
  for (const Edit& edit : edits) {
    if (edit.record.kind == RecordKind::kResize) break;
    if (const Page page = page_of(edit.record, 0); wants(page.range)) pages.push_back(page);
  }
  if (pages.empty()) co_return;
  const std::vector<uint64_t> before = co_await primary.checksums(ranges_of(pages));
  for (size_t i = 0; i < pages.size(); ++i) {
    if (before[i] != kUnreadable && before[i] != pages[i].checksum && wants(pages[i].range))
      report({pages[i].range, before[i]});
  }
}

// Unless it makes the first changes itself, what it overwrites is a successor's, which no earlier disk holds.
Task<> FirstChanges::around_rollback(Primary& primary, Task<> edits) {
  is_paused_ = !succession_.formers.empty() && !succession_.formers.back().overwritten.empty();
  const Defer go_on([this] { is_paused_ = false; });
  co_await std::move(edits);
  const std::vector<Succession::Former> formers = succession_.formers;
  std::vector<uint64_t> undone;
  for (const Succession::Former& former : formers) {
    if (co_await is_undone(primary, former.overwritten)) undone.push_back(former.primary);
  }
  if (!undone.empty() && !has_news_) news_.clear();
  for (const uint64_t former : undone) report({.checksum = former});
}

void FirstChanges::report(const Overwritten& page) {
  succession_.hear({page});
  news_.push_back(page);
  has_news_ = true;
}

std::vector<Overwritten> FirstChanges::take_news() {
  return std::exchange(has_news_, false) ? news_ : std::vector<Overwritten>();
}

}  // namespace varve::splitter
