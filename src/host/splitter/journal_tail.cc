#include "host/splitter/journal_tail.h"

#include <ranges>

namespace varve::splitter {
namespace {

constexpr size_t kMostChanges = 1'000'000;
constexpr double kPagesInShortLog = 32;

}  // namespace

Task<JournalTail> JournalTail::survey(Host& host, VolumeView view, Position since, bool if_short,
                                      Duration patience) {
  JournalTail tail(host, std::move(view), since, patience);
  co_await tail.list_changes(if_short);
  // Only the newest bytes are written, so that a crash on the way leaves no older ones on the primary.
  RangeSet later;
  for (Change& change : tail.changes_ | std::views::reverse) {
    for (const Range& part : change.is_copy ? std::exchange(change.lasting, {}) : std::vector{change.range}) {
      std::ranges::copy(later.gaps_in(part), std::back_inserter(change.lasting));
      later.add(part);
    }
  }
  co_return tail;
}

Task<> JournalTail::list_changes(bool if_short) {
  RangeSet written;
  double pages = 0;
  for (Position from = since_ + 1; from <= view_.position;) {
    if (changes_.size() > kMostChanges || (if_short && pages > kPagesInShortLog))
      throw Error(ErrorCode::kNotRetained, "too much has changed");
    const JournalReader::Page page = co_await read_page(from, view_.position, true);
    for (const Record& record : page.records) {
      const Range range =
          record.changes_content() ? changed_by(record).within({0, view_.state.size}) : Range{};
      if (!record.is_copy && !range.empty()) {
        written.add(range);
        changes_.push_back({record.position, range});
      } else if (std::vector<Range> parts = written.parts_in(range); !parts.empty()) {
        changes_.push_back({record.position, range, std::move(parts), true});
      }
      if (record.write == view_.state.last_write) co_return;
    }
    pages += page.share;
    from = page.next;
  }
}

RangeSet JournalTail::changed_after(Position since) const {
  RangeSet changed;
  for (const Change& change : changes_) {
    if (change.position > since && !change.is_copy) changed.add(change.range);
  }
  return changed;
}

Task<> JournalTail::read(std::function<Task<>(const VolumeRuns&)> use) const {
  const auto is_outdated = [](const Change& change) { return change.lasting.empty(); };
  for (auto next = changes_.begin();
       (next = std::find_if_not(next, changes_.end(), is_outdated)) != changes_.end();) {
    const JournalReader::Page page = co_await read_page(next->position, changes_.back().position, false);
    VolumeRuns newest{.size = view_.state.size};
    for (; next != changes_.end() && next->position < page.next; ++next) {
      const auto record = std::ranges::lower_bound(page.records, next->position, {}, &Record::position);
      if (record == page.records.end() || record->position != next->position || !record->is_intact() ||
          changed_by(*record).within({0, newest.size}) != next->range)
        throw Error(ErrorCode::kUnavailable, "the log was damaged on its way to this host");
      const bool is_zeros = record->kind != RecordKind::kWrite;
      for (const Range& part : next->lasting) {
        const Bytes content =
            is_zeros ? Bytes() : record->payload.slice(part.offset - record->offset, part.length);
        newest.runs.push_back({part.offset, part.length, content, is_zeros});
      }
    }
    co_await use(newest);
  }
}

Task<JournalReader::Page> JournalTail::read_page(Position from, Position until, bool without_content) const {
  const LastRecord last{view_.state.session, view_.state.last_write};
  return host_->journals_of(view_.group.name).read({view_.id, last, from, until, without_content, patience_});
}

}  // namespace varve::splitter
