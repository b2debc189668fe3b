// For each page of a fill's target, the checksum of what a client last wrote in it. So a disk can show that
// it has every acknowledged write. Calls block, and may come from any thread.
#pragma once

#include <functional>

#include "base/io/descriptor.h"

namespace varve {

class PageSums {
 public:
  struct Change {
    uint64_t first_page = 0;
    std::vector<uint64_t> sums;
    uint64_t notice = 0;  // How many notices must be durable before it begins.
  };

  static std::filesystem::path beside(std::filesystem::path log) { return log.replace_extension(".sums"); }

  explicit PageSums(const std::filesystem::path& path);

  // Both come before a change begins, in the order of the changes. From then on its pages may have either
  // version. Zeroing has no content.
  Change expect(Range range, const Bytes& content);
  void permit(const Change& change);

  // They are durable, so from now on their pages must have them.
  void settle(const std::vector<Change>& changes);

  // It stops after finding `enough` pages that are not blank.
  bool are_in(const Descriptor& target, uint64_t enough = UINT64_MAX);

  // Whether it has a sum for a page of `range`.
  bool knows(Range range);

  // Gives up the sums that `target` lacks. Without `looks_at_all`, only where a change was interrupted.
  void forget_missing(const Descriptor& target, bool looks_at_all);

 private:
  struct Slot {
    uint64_t settled = 0;  // Zero for none.
    uint64_t expected = 0;
  };

  std::vector<Slot> read(uint64_t first_page, size_t count) const;
  void write(uint64_t first_page, const std::vector<Slot>& slots);
  void visit_while(const std::function<bool(uint64_t page, Slot slot)>& goes_on) const;

  Descriptor file_;
  std::mutex editing_;    // Guards the file's content, and the next two.
  uint64_t notices_ = 0;  // Edits that withdraw a settled sum.
  uint64_t durable_notices_ = 0;
};

}  // namespace varve
