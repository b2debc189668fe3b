// Answers the DigestVolumeRequests of one pass.
//
// It first walks the ranges in order, and gives their zeros. The extents are sorted by piece meanwhile, so
// that it then visits each pack once, however large the volume. Most are whole pieces, and their sums are
// sorted back into the volume's order, so that the host reads its disk in that.
#pragma once

#include "history/digest_list.h"
#include "history/extent_sorter.h"
#include "history/group_reader.h"

namespace varve {

class DigestPass {
 public:
  // The log has reached `newest`, which is not before `first.at`. A long list of extents goes through
  // `scratch`.
  DigestPass(std::shared_ptr<GroupReader> group, Position newest, DigestVolumeRequest first, Disk& scratch);

  // It works one step ahead of its caller. After it has thrown, it is of no more use.
  Task<Digests> answer(uint64_t step);

 private:
  Task<> run();
  Task<> hand_over(DigestList list, Digests::State state = Digests::State::kMore);
  Task<> walk(std::span<const Range> ranges);
  Task<> walk_differences();
  Task<> digest_sorted();
  Task<> send_whole();
  Task<> send_sorted();
  bool goes_back() const { return request_.back_to != Position{}; }
  Task<std::pair<Scan, bool>> scan(Range rest);
  Task<> sort_out(const Extents& scanned, Range range, DigestList& list);
  Task<Extents> next_sorted(uint64_t most_bytes);

  std::shared_ptr<GroupReader> group_;
  Position newest_;
  DigestVolumeRequest request_;
  std::shared_ptr<Moment> moment_;
  uint64_t stride_ = UINT64_MAX;
  uint64_t end_ = UINT64_MAX;

  ExtentSorter sorter_;
  uint64_t sorted_count_ = 0;
  Extents sorted_;
  size_t taken_ = 0;
  Semaphore taking_{1};
  ExtentSorter whole_;  // See by_address().
  Semaphore adding_whole_{1};

  std::map<uint64_t, Digests> replies_;  // The last step that was asked for, and the next few.
  uint64_t made_ = 0;
  uint64_t asked_ = 0;
  std::optional<Error> failure_;
  Signal changed_;
  Scope work_;
};

}  // namespace varve
