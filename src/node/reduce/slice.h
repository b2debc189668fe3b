// A slice: a page or two of host data as the disk cache keeps it, with the places in the store where its runs
// lie. It needs nothing else to serve as a base. Slices outlive their process and go to other nodes, so a
// change of their layout needs a new kSliceVersion.
#pragma once

#include <optional>

#include "node/reduce/block.h"
#include "node/reduce/cache_view.h"
#include "node/reduce/zones.h"

namespace varve {

// One for its directory, and one for the frame.
constexpr int kTripsToAnotherPack = 2;

constexpr uint32_t kSliceVersion = 4;  // Slices of another fail their checksums.
constexpr size_t kSliceAlignment = 64;
constexpr uint32_t kUsualSlice = 8 * kKiB;  // Short writes share one.
constexpr size_t kMaxSliceSize = 1020 * kSliceAlignment;
constexpr size_t kMaxParcelSize = 512 * kKiB;
constexpr size_t kBytesPerMark = 2 * kKiB;

// An anchor, or a page's key, by which a slice is found.
struct SliceMark {
  uint64_t key = 0;
  uint32_t offset = 0;  // Of the slice, in its parcel.
  uint32_t size = 0;
  bool is_page = false;
};

// A mirror is kept for another node, and is not mirrored further.
enum class SliceOrigin : uint8_t { kOwn, kMirror };

// Compressing takes about 3 CPU s/GB, and the disk then holds two or three times as much.
enum class SlicePacking : uint8_t { kPlain, kCompressed };

// A volume has two: what it wrote, and what that unfolded to.
SliceKind kind_of(const Block& block);

// Slices for one write to the disk.
struct Parcel {
  std::set<FrameId> frames;  // That they stand for.
  Bytes stored;
  std::vector<SliceMark> marks;
  SliceKind kind = 0;
};

struct SliceDraft {
  std::vector<ByteView> content;
  uint32_t length = 0;
  std::vector<FrameName> names;
  std::vector<Run> runs;
  std::vector<SlicePage> pages;  // Each is a mark too.
  std::vector<uint64_t> keys;
  SliceKind kind = 0;
  size_t window = SIZE_MAX;  // Of the last key.

  // Takes the anchor at this offset as a mark, if it is the lowest of its window so far.
  void offer_mark(uint64_t key, size_t offset);
};

class SliceCutter {
 public:
  static constexpr uint32_t kMaxPart = 16 * kKiB;

  SliceCutter(const CacheView& cache, CachedFrame& frame) : cache_(cache), frame_(frame) {}

  // `content` is what the frame holds at `start`, at most kMaxPart of it. The anchors' offsets count from
  // `origin` in the frame, where `block` begins, if there is one. All must stay until finish().
  void add(uint32_t start, ByteView content, std::span<const Anchor> anchors, uint32_t origin,
           const Block* block = nullptr);

  // Does nearly all the work. The frame must be whole by now. It only reads the cache, so many may run side
  // by side.
  std::vector<Parcel> finish(SlicePacking packing, const std::set<SliceKind>& skipped = {});

 private:
  struct Part {
    uint32_t start = 0;
    ByteView content;
    std::span<const Anchor> anchors;
    uint32_t origin = 0;
    const Block* block = nullptr;
    SliceKind kind = 0;
  };

  struct Home {
    const FrameName* frame = nullptr;
    uint32_t offset = 0;
    uint8_t trips = 0;
    uint8_t copies = 0;
  };

  void draft(const Part& part);
  void trace(CachedFrame& frame, uint32_t offset, uint32_t length, Home home);
  void add_run(uint32_t length, const Home& home, const FrameName* root);
  uint16_t index_of(const FrameName& name);

  const CacheView& cache_;
  CachedFrame& frame_;
  std::vector<Part> parts_;
  std::vector<SliceDraft> drafts_;
};

// The literals of a frame that came from the store.
std::vector<Parcel> cut_literals(const CacheView& cache, const OldFrame& old, SlicePacking packing);

// An open slice, with the marks that still lead to it. Its other anchors belong to newer slices by now.
struct MarkedSlice {
  OldFrame slice;
  std::vector<uint64_t> marks;
};

// Wraps them to be written once more.
std::vector<Parcel> wrap_again(std::span<const MarkedSlice> slices, SliceOrigin origin, SlicePacking packing);

// A mark is the lowest of about seven anchors, so these are hardly ever one.
inline bool is_unlikely_mark(uint64_t key) { return static_cast<uint16_t>(key) > UINT16_MAX / 2; }

struct StoredSlice {
  Bytes stored;
  SliceOrigin origin = SliceOrigin::kOwn;
  std::vector<FrameName> names;
  Bytes body;  // Expanded.
};

// The slice that `bytes` begins with. Nothing if it is damaged or cut short.
std::optional<StoredSlice> first_slice(const Bytes& bytes);

// Those that lie in a row, passing over padding and damage.
std::vector<StoredSlice> split_slices(const Bytes& bytes);

OldFrame open_slice(const StoredSlice& slice);

}  // namespace varve
