// A few pages of a primary whose content is known: the usual superblocks, which any mount changes, and pages
// that were written at many different times, some of which any revert undoes.
#pragma once

#include <array>
#include <deque>
#include <span>

#include "host/splitter/primary.h"

namespace varve::splitter {

constexpr uint64_t kKnownPage = 4 * kKiB;

struct Page {
  Range range;
  uint64_t checksum = 0;
  bool operator==(const Page&) const = default;
};

// A page of what a write or a zeroing puts there.
Page page_of(const Record& record, uint64_t skipped);

// Where superblocks lie, and a few pages further on.
std::vector<Range> sampled_pages(uint64_t size);

std::vector<Range> ranges_of(std::span<const Page> pages);

class KnownPages {
 public:
  // Takes over the written pages that an earlier process knew.
  void inherit(std::span<const Page> written);

  // Around each batch of edits. Batches end in the order in which they began.
  void before_edits(std::span<const Edit> edits);
  void after_edits(std::span<const Edit> edits, bool were_made);

  // These two hold once the batches that have begun have ended.
  std::vector<Page> written() const;
  std::vector<Page> untouched_samples() const;

  // As read_again() found them.
  std::vector<Page> sampled() const;

  // Reads the pages, and returns whether all that were known are as they were. One call at a time.
  // `intact` gets those of written() that it has found so, and a difference in them is newer than this call.
  Task<bool> read_again(Primary& primary, std::vector<Page>& intact);

  // The offset of a page that the last read_again() could not read.
  std::optional<uint64_t> unreadable() const { return unreadable_; }

  // After someone else has written.
  void forget();
  void forget(Range range);

 private:
  // The first few take every write in turn. Each later one keeps its page for longer than the one before.
  // A page that is overwritten frees its slot, so the slots fill with pages that are seldom written.
  struct Slot {
    Page page;  // Empty while it is free.
    Instant kept_until = Instant::min();
    uint64_t serial = 0;  // Of the batch that wrote it.
  };
  static constexpr size_t kSlots = 48;

  struct Sample {
    Page page;
    bool is_untouched = false;  // By edits, since its read began.
    bool is_read = false;
  };

  void keep(const Page& page);
  bool is_being_edited(Range range) const;

  std::array<Slot, kSlots> slots_;
  std::vector<Sample> samples_;  // In order.
  std::deque<Range> editing_;
  uint64_t batches_ = 0;
  std::optional<uint64_t> unreadable_;
};

}  // namespace varve::splitter
