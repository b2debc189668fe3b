// What was written to a volume and when, as its application saw it. It shares nothing with the product.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/util/bytes.h"
#include "base/util/range.h"
#include "base/util/time.h"

namespace varve::sim {

using Image = std::vector<uint8_t>;

// In true time, with both ends.
struct Window {
  Timestamp from = Timestamp::min();
  Timestamp to = Timestamp::max();
};
using Windows = std::vector<Window>;

Windows intersect(const Windows& first, const Windows& second);
std::string describe(const Windows& windows);

// Changes are made in order, so at any moment a volume is one of a list of versions. One that was sent and
// never saved is possible until a later one is saved.
class VolumeTruth {
 public:
  static constexpr uint64_t kAbsent = 0;  // The digest of a volume that has not joined its group.

  // Each returns the new version's number.
  size_t write(uint64_t offset, ByteView content, Timestamp sent);
  size_t replace(Image image, Timestamp sent);

  // Someone other than the application has made the primary `image`, from `before`. History may lack the
  // bytes that differ, until the application writes them itself. Only once.
  size_t meddle(const Image& before, Image image, Timestamp when);

  // Whether some of those bytes have never been written over.
  bool has_foreign_bytes() const;

  bool was_changed_within(Window when) const;
  bool has_saved_write_within(Window when) const;

  // When the first change was sent that came after `time` by more than its own time in flight. Only a write
  // that was acknowledged has one.
  Timestamp first_sent_well_after(Timestamp time) const;

  // Content that a restore may show from `since` until the next save, though nobody wrote it.
  void allow(uint64_t digest, Timestamp since) { allowed_.push_back({digest, since}); }

  void mark_saved(size_t version, Timestamp when);
  size_t last_saved() const { return saved_; }
  const Image& newest() const { return newest_; }

  // When the volume can have had the content with this checksum.
  Windows windows_of(uint64_t digest, bool with_allowed = true) const;

  // When it can have had `image`, if each of those bytes may be the other's or the one that it replaced.
  Windows windows_but_for_meddling(const Image& image) const;

  // Whether each byte is the last saved one, or one written since.
  bool has_bytes_since_saved(const Image& image) const;

 private:
  struct Meddled {
    Image image;
    std::vector<bool> is_foreign;  // For each byte.
  };
  struct Version {
    uint64_t digest = kAbsent;
    Timestamp sent = Timestamp::min();
    Timestamp saved = Timestamp::max();
    std::shared_ptr<const Meddled> meddled;  // From meddle() on.
    bool is_write = false;
  };
  struct Change {
    uint64_t offset = 0;
    Bytes content;
    uint64_t size = 0;  // Of the volume afterwards.

    void apply_to(Image& image) const;
  };

  size_t add(Change change, Timestamp sent);
  void note_foreign(std::vector<bool> is_foreign);
  Windows windows_where(const std::function<bool(const Version&)>& matches) const;
  std::vector<Image> images_since_saved() const;
  bool is_either_writers(size_t offset, uint8_t byte) const;

  std::vector<Version> versions_{1};
  std::vector<Version> allowed_;  // Here `saved` is when the next version was.
  size_t saved_ = 0;
  std::optional<size_t> meddled_;
  std::vector<bool> never_written_;     // The foreign bytes that no write has covered, saved or not.
  std::vector<Image> around_meddling_;  // What the other left, and all that the volume may have been before.
  Image at_save_;
  std::deque<Change> since_save_;
  Image newest_;
};

}  // namespace varve::sim
