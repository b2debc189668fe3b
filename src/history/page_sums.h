// For each page of a fill's target, the checksum of what a client last wrote in it. So a disk can show that
// it has every acknowledged write. Calls block, and may come from any thread.
#pragma once

#include <functional>
#include <map>

#include "base/io/descriptor.h"

namespace varve {

class PageSums {
 public:
  // A write is no longer than this. A zeroing may cover the whole volume, and only its start gets sums.
  static constexpr uint64_t kLongestSummed = 32 * kMiB;

  struct Change {
    uint64_t serial = 0;
    uint64_t first_page = 0;
    std::vector<uint64_t> sums;
  };

  static std::filesystem::path beside(std::filesystem::path log) { return log.replace_extension(".sums"); }

  explicit PageSums(const std::filesystem::path& path);

  // Both come before a change begins, in the order of the changes. From then on its pages may have either
  // version. Zeroing has no content.
  Change expect(Range range, const Bytes& content);
  void permit(const Change& change);

  // They are durable, so from now on their pages must have them. Sums that found no room are tried again.
  void settle(const std::vector<Change>& changes);

  bool are_in(const Descriptor& target);

  // Whether a change has ever begun in a page of `range`, other than a long zeroing.
  bool knows(Range range);

  // Whether each page of `range` has the sum of an acknowledged change.
  bool covers(Range range);

  // Gives up the sums that `target` lacks. Without `looks_at_all`, only where a change was interrupted.
  void forget_missing(const Descriptor& target, bool looks_at_all);

 private:
  struct Slot {
    uint64_t settled = 0;  // Zero for none.
    uint64_t expected = 0;
  };

  std::vector<Slot> read(uint64_t first_page, size_t count) const;
  void write(uint64_t first_page, const std::vector<Slot>& slots);
  void drop_to_memory(uint64_t first_page, size_t count);
  void put_back();
  void visit_while(const std::function<bool(uint64_t page, Slot slot)>& goes_on) const;

  Descriptor file_;
  std::mutex editing_;  // Guards the file's content, and the rest.
  uint64_t changes_ = 0;
  uint64_t durable_changes_ = 0;         // So many are known to be expected after a power cut too.
  std::map<uint64_t, uint64_t> newest_;  // For each page with changes under way, the serial of the last.
  std::map<uint64_t, std::vector<Slot>>
      dropped_;  // By first page: the blocks that wait for room in the file.
};

}  // namespace varve
