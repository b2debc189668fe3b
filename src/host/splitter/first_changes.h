// After a change of disks, notes what the first pages that really change held before. The disk that was left
// behind still holds that. The log alone cannot tell such writes from those of a replay, which change
// nothing.
#pragma once

#include "host/splitter/known_pages.h"
#include "stored/format/succession.h"

namespace varve::splitter {

class FirstChanges {
 public:
  // After each attachment.
  void begin(const Succession& succession);

  // If so, await look_at() before each batch of edits, one at a time.
  bool wants_more() const;
  Task<> look_at(Primary& primary, std::span<const Edit> edits);

  // Awaits `edits`, which are a rollback's. A sample that they have wholly undone begins anew.
  Task<> around_rollback(Primary& primary, Task<> edits);

  // For the next Checked.
  bool has_news() const { return has_news_; }
  std::vector<Overwritten> take_news();

 private:
  bool wants(Range page) const;
  void report(const Overwritten& page);

  Succession succession_;          // With what the log has yet to hear.
  std::vector<Overwritten> news_;  // Since a sample last began. The log may hear it twice.
  bool is_paused_ = false;
  bool has_news_ = false;
};

}  // namespace varve::splitter
