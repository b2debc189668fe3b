// What the disk cache knows about its slices, kept in a second circular file so that it survives a restart.
// It is a row of numbered pages, each with a checksum. A page that is lost costs only its notes.
#pragma once

#include <functional>
#include <vector>

#include "base/io/circular_file.h"

namespace varve {

struct CacheNote {
  enum Kind : uint8_t {
    kMark,     // `first` is an anchor's key, and `second` says where its slice is.
    kFrame,    // The slices of this frame follow. `first` is its writer.
    kEnd = 3,  // `first` is how much has been written to the slices' file, in all.
  };
  uint64_t first = 0;
  uint64_t second : 62 = 0;
  uint64_t kind : 2 = kMark;
};

class CacheLog {
 public:
  static constexpr size_t kPage = 16 * kKiB;

  // `seed` goes into the checksums.
  CacheLog(Disk& disk, uint64_t size, uint64_t seed);

  // Gives the notes that the file has, oldest first. Call it once, before anything else.
  Task<> replay(std::function<Task<>(std::span<const CacheNote>)> take);

  void add(CacheNote note) { unsaved_.push_back(note); }

  // Writes the full pages, and the last one too if `all`. One call at a time.
  Task<> save(bool all);

 private:
  struct Page {
    uint64_t number = 0;
    std::vector<CacheNote> notes;
  };

  uint64_t pages() const { return file_.capacity() / kPage; }
  std::optional<Page> open(ByteView stored) const;
  Task<uint64_t> find_end();

  CircularFile file_;
  uint64_t seed_;
  uint64_t next_page_ = 0;
  std::vector<CacheNote> unsaved_;  // From the start of that page.
};

}  // namespace varve
