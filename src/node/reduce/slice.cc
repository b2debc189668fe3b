#include "node/reduce/slice.h"

#include <cstring>

#include "base/io/aligned.h"
#include "base/util/zstd_result.h"

namespace varve {
namespace {

constexpr int kMaxTripsOfRun = kMaxDepth - kTripsToAnotherPack;

// A slice that compresses well saves little, and gets fewer marks. That bounds the memory for them.
constexpr size_t kStoredForMark = 1536;
constexpr size_t kFewestMarks = 2;

// Of slices that were not cut from this node's writes. The volumes' follow.
constexpr SliceKind kFetchedKind = 0;
constexpr SliceKind kRenewedKind = 1;
constexpr SliceKind kMirrorKind = 2;
constexpr uint64_t kVolumesToldApart = 2039;

// Then comes the body: the names, the runs, the pages and the content.
struct Head {
  uint64_t checksum = 0;
  uint32_t names = 0;
  uint32_t runs = 0;
  uint32_t length = 0;
  uint16_t pages = 0;
  uint16_t is_mirror = 0;
  uint64_t compressed = 0;  // The size of the body as a zstd frame, or zero if it is plain.

  size_t body_size() const {
    return names * sizeof(FrameName) + runs * sizeof(Run) + pages * sizeof(SlicePage) + length;
  }
};

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

uint64_t checksum_of(ByteView slice) { return checksum(slice.subspan(sizeof(uint64_t)), kSliceVersion); }

template <class Item>
uint8_t* put(uint8_t* out, std::span<Item> items) {
  return std::copy_n(reinterpret_cast<const uint8_t*>(items.data()), items.size_bytes(), out);
}

// Writes the item as it lies in memory, but with zeros for all that is not among `fields`. Padding holds
// whatever was there before, and would make a compressed slice's size a matter of chance.
uint8_t* put_fields(uint8_t* out, const auto& item, const auto&... fields) {
  const auto address = [](const auto& part) { return reinterpret_cast<const uint8_t*>(&part); };
  std::fill_n(out, sizeof item, 0);
  (std::copy_n(address(fields), sizeof fields, out + (address(fields) - address(item))), ...);
  return out + sizeof item;
}

template <class Item>
std::vector<Item> take(ByteView& rest, size_t count) {
  std::vector<Item> items(count);
  std::ranges::copy_n(rest.data(), count * sizeof(Item), reinterpret_cast<uint8_t*>(items.data()));
  rest = rest.subspan(count * sizeof(Item));
  return items;
}

size_t stored_size(const Head& head) {
  return round_up(sizeof head + (head.compressed != 0 ? head.compressed : head.body_size()), kSliceAlignment);
}

// Returns the new size, or zero if it would be no smaller.
uint32_t compress_in_place(std::span<uint8_t> body) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(
      unless_out_of_memory(ZSTD_createCCtx()), ZSTD_freeCCtx);
  Buffer out(body.size() - 1);
  const size_t size = unless_out_of_memory(
      ZSTD_compressCCtx(kContext.get(), out.data(), out.size(), body.data(), body.size(), 1));
  if (ZSTD_isError(size) != 0) return 0;
  std::copy_n(out.data(), size, body.data());
  return size;
}

std::optional<Bytes> expand(ByteView compressed, size_t size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      unless_out_of_memory(ZSTD_createDCtx()), ZSTD_freeDCtx);
  Buffer body(size);
  if (ZSTD_decompressDCtx(kContext.get(), body.data(), size, compressed.data(), compressed.size()) != size)
    return std::nullopt;
  return body.share();
}

Head head_of(const SliceDraft& draft, SliceOrigin origin) {
  return {.names = static_cast<uint32_t>(draft.names.size()),
          .runs = static_cast<uint32_t>(draft.runs.size()),
          .length = draft.length,
          .pages = static_cast<uint16_t>(draft.pages.size()),
          .is_mirror = origin == SliceOrigin::kMirror};
}

// `slice` has room for kMaxSliceSize. Returns how much of it is used.
uint32_t store(const SliceDraft& draft, Head head, SlicePacking packing, uint8_t* slice) {
  uint8_t* body = slice + sizeof head;
  uint8_t* out = body;
  for (const FrameName& name : draft.names) {
    const auto& [id, content] = name;
    out = put_fields(out, name, id.pack.writer, id.pack.serial, id.frame, content.pack.writer,
                     content.pack.serial, content.offset, content.length);
  }
  for (const Run& run : draft.runs) {
    const auto& [end, shift, home, root, trips, copies] = run;
    out = put_fields(out, run, end, shift, home, root, trips, copies);
  }
  out = put(out, std::span(draft.pages));
  for (const ByteView part : draft.content) out = put(out, part);
  if (packing == SlicePacking::kCompressed) head.compressed = compress_in_place({body, out});
  const size_t size = stored_size(head);
  std::fill(head.compressed != 0 ? body + head.compressed : out, slice + size, 0);
  put(slice, std::span(&head, 1));
  head.checksum = checksum_of({slice, size});
  put(slice, std::span(&head, 1));
  return size;
}

void add_marks(SliceDraft& draft, uint32_t offset, uint32_t size, std::vector<SliceMark>& marks) {
  std::ranges::sort(draft.keys, {}, [](uint64_t key) { return std::rotr(key, 16); });
  size_t anchors = 0;
  for (const uint64_t key : draft.keys) {
    const bool is_page = std::ranges::find(draft.pages, key, &SlicePage::key) != draft.pages.end();
    if (is_page || anchors++ < std::max(kFewestMarks, size / kStoredForMark))
      marks.push_back({key, offset, size, is_page});
  }
}

std::vector<Parcel> wrap_all(std::vector<SliceDraft> drafts, SliceOrigin origin, SlicePacking packing) {
  std::erase_if(drafts, [&](const SliceDraft& draft) {
    return draft.keys.empty() || stored_size(head_of(draft, origin)) > kMaxSliceSize;
  });
  std::vector<Parcel> parcels;
  for (auto draft = drafts.begin(); draft != drafts.end();) {
    Parcel& parcel = parcels.emplace_back(Parcel{.kind = draft->kind});
    Buffer stored(kMaxParcelSize);
    size_t size = 0;
    for (; draft != drafts.end() && draft->kind == parcel.kind && size + kMaxSliceSize <= stored.size();
         ++draft) {
      const uint32_t length = store(*draft, head_of(*draft, origin), packing, stored.data() + size);
      add_marks(*draft, std::exchange(size, size + length), length, parcel.marks);
      if (origin != SliceOrigin::kMirror) continue;
      for (const FrameName& name : draft->names) parcel.frames.insert(name.id);
    }
    std::fill(stored.data() + size, stored.data() + round_up(size, kDirectAlignment), 0);
    parcel.stored = stored.share(0, round_up(size, kDirectAlignment));
    // Parcels that wait are counted by their size.
    if (size + kMaxSliceSize <= stored.size()) parcel.stored = Bytes::copy_of(parcel.stored);
  }
  return parcels;
}

}  // namespace

SliceKind kind_of(const Block& block) {
  return kMirrorKind + 1 + block.volume % kVolumesToldApart * 2 + (block.is_unfolded ? 1 : 0);
}

// Each window's lowest anchor, so that like data tends to get the same marks, and none goes without.
void SliceDraft::offer_mark(uint64_t key, size_t offset) {
  if (std::exchange(window, offset / kBytesPerMark) != offset / kBytesPerMark) {
    keys.push_back(key);
  } else if (static_cast<uint16_t>(key) < static_cast<uint16_t>(keys.back())) {
    keys.back() = key;
  }
}

uint16_t SliceCutter::index_of(const FrameName& name) {
  std::vector<FrameName>& names = drafts_.back().names;
  const size_t index = std::ranges::find(names, name.id, &FrameName::id) - names.begin();
  if (index == names.size()) names.push_back(name);
  return index;
}

// Without a `root` the run is unknown.
void SliceCutter::add_run(uint32_t length, const Home& home, const FrameName* root) {
  std::vector<Run>& runs = drafts_.back().runs;
  const uint32_t start = runs.empty() ? 0 : runs.back().end;
  Run run{.end = start + length};
  if (root != nullptr)
    run = {run.end, home.offset - start, index_of(*home.frame), index_of(*root), home.trips, home.copies};
  const auto root_pack = [&](const Run& known) { return drafts_.back().names[known.root].id.pack; };
  if (!runs.empty() && runs.back().continues_in(run) &&
      (!run.is_known() || root_pack(runs.back()) == root_pack(run))) {
    runs.back().absorb(run);
  } else {
    runs.push_back(run);
  }
}

// Follows a range down to its literals. Its home is the first frame on the way that is near enough to them.
void SliceCutter::trace(CachedFrame& frame, uint32_t offset, uint32_t length, Home home) {
  const auto home_at = [&](uint32_t start, const Home& own) {
    return home.frame == nullptr ? own
                                 : Home{home.frame, home.offset + (start - offset), home.trips, home.copies};
  };
  if (frame.is_slice()) {
    return frame.for_each_run(offset, length, [&](uint32_t start, const Run& run) {
      if (!run.is_known()) return add_run(run.end - start, {}, nullptr);
      add_run(run.end - start,
              home_at(start, {&frame.names[run.home], start + run.shift, run.trips, run.copies}),
              &frame.names[run.root]);
    });
  }
  frame.frame.for_each_step(offset, length, [&](const Step& step) {
    const bool is_near = step.trips <= kMaxTripsOfRun && step.copies < kMaxCopies;
    const Home next =
        home_at(step.start, is_near ? Home{&frame.name, step.start, step.trips, step.copies} : Home{});
    if (step.trips == 0 && step.source != kUnknownSource && step.source != Step::kFolded &&
        next.frame != nullptr) {
      add_run(step.length, next, &frame.name);
    } else if (CachedFrame* source = cache_.source_of(frame, step)) {
      trace(*source, step.from, step.length, next);
    } else {
      add_run(step.length, {}, nullptr);
    }
    return true;
  });
}

void SliceCutter::add(uint32_t start, ByteView content, std::span<const Anchor> anchors, uint32_t origin,
                      const Block* block) {
  parts_.push_back(
      {start, content, anchors, origin, block, block != nullptr ? kind_of(*block) : kFetchedKind});
}

void SliceCutter::draft(const Part& part) {
  const auto& [start, content, anchors, origin, block, kind] = part;
  if (drafts_.empty() || drafts_.back().length >= kUsualSlice || drafts_.back().kind != kind)
    drafts_.push_back({.kind = kind});
  SliceDraft& draft = drafts_.back();
  trace(frame_, start, content.size(), {});
  for (auto anchor = std::ranges::lower_bound(anchors, start - origin, {}, &Anchor::offset);
       anchor != anchors.end() && origin + anchor->offset < start + content.size(); ++anchor) {
    draft.offer_mark(anchor->key, draft.length + origin + anchor->offset - start);
  }
  if (block != nullptr) {
    int64_t next = start - origin;
    for_each_page(*block, [&](uint64_t key, int64_t begin) {
      const int64_t offset = begin - (part.start - part.origin);
      if (begin < next || offset + kAddressPage > std::ssize(part.content)) return;
      draft.pages.push_back({key, static_cast<uint64_t>(draft.length + offset)});
      next = begin + kUsualSlice;
    });
  }
  draft.content.push_back(content);
  draft.length += content.size();
}

std::vector<Parcel> SliceCutter::finish(SlicePacking packing, const std::set<SliceKind>& skipped) {
  std::erase_if(parts_, [&](const Part& part) { return skipped.contains(part.kind); });
  std::ranges::stable_sort(parts_, {}, &Part::kind);
  for (const Part& part : parts_) draft(part);
  for (SliceDraft& draft : drafts_)
    std::ranges::transform(draft.pages, std::back_inserter(draft.keys), &SlicePage::key);
  std::vector<Parcel> parcels = wrap_all(std::move(drafts_), SliceOrigin::kOwn, packing);
  for (Parcel& parcel : parcels) parcel.frames = {frame_.name.id};
  return parcels;
}

std::vector<Parcel> cut_literals(const CacheView& cache, const OldFrame& old, SlicePacking packing) {
  SliceCutter cutter(cache, *old.frame);
  const Frame& frame = old.frame->frame;
  for (const Step& step : frame.steps) {
    if (step.source != Step::kLiteral || step.length < kAnchorSpan) continue;
    for (uint32_t at = 0; at < step.length; at += SliceCutter::kMaxPart) {
      const uint32_t size = std::min(step.length - at, SliceCutter::kMaxPart);
      cutter.add(step.start + at, frame.literals.subspan(step.from + at, size), old.anchors, 0);
    }
  }
  return cutter.finish(packing);
}

std::vector<Parcel> wrap_again(std::span<const MarkedSlice> slices, SliceOrigin origin,
                               SlicePacking packing) {
  const SliceKind kind = origin == SliceOrigin::kMirror ? kMirrorKind : kRenewedKind;
  std::vector<SliceDraft> drafts;
  for (const auto& [old, marks] : slices) {
    const CachedFrame& slice = *old.frame;
    drafts.push_back(
        {{slice.frame.literals}, slice.frame.length(), slice.names, slice.runs, slice.pages, marks, kind});
  }
  return wrap_all(std::move(drafts), origin, packing);
}

std::optional<StoredSlice> first_slice(const Bytes& bytes) {
  if (bytes.size() < sizeof(Head)) return std::nullopt;
  ByteView rest = bytes;
  const Head head = take<Head>(rest, 1).front();
  const size_t size = stored_size(head);
  if (head.runs == 0 || size > bytes.size() || std::max(head.compressed, head.body_size()) > kMaxSliceSize ||
      head.checksum != checksum_of(bytes.view().first(size)))
    return std::nullopt;
  const std::optional<Bytes> body = head.compressed != 0
                                        ? expand(rest.first(head.compressed), head.body_size())
                                        : Bytes::copy_of(rest.first(head.body_size()));
  if (!body) return std::nullopt;
  rest = *body;
  return StoredSlice{bytes.slice(0, size), head.is_mirror != 0 ? SliceOrigin::kMirror : SliceOrigin::kOwn,
                     take<FrameName>(rest, head.names), *body};
}

std::vector<StoredSlice> split_slices(const Bytes& bytes) {
  std::vector<StoredSlice> slices;
  for (size_t at = 0; at < bytes.size();) {
    auto slice = first_slice(bytes.slice(at));
    at += slice ? slice->stored.size() : kSliceAlignment;
    if (slice) slices.push_back(*std::move(slice));
  }
  return slices;
}

OldFrame open_slice(const StoredSlice& stored) {
  ByteView rest = stored.stored;
  const Head head = take<Head>(rest, 1).front();
  rest = stored.body;
  const auto slice = std::make_shared<CachedFrame>();
  slice->names = take<FrameName>(rest, head.names);
  slice->runs = take<Run>(rest, head.runs);
  slice->pages = take<SlicePage>(rest, head.pages);
  const auto content = std::make_shared<Bytes>(stored.body.slice(stored.body.size() - head.length));
  Frame& frame = slice->frame = {.literals = *content, .literals_owner = content};
  for (size_t i = 0; i < slice->runs.size(); ++i) {
    const Run& run = slice->runs[i];
    if (i + 1 < slice->runs.size() && slice->runs[i + 1].is_known() == run.is_known()) continue;
    const uint32_t start = frame.length();
    frame.add({start, run.end - start, start, run.is_known() ? uint16_t{Step::kLiteral} : kUnknownSource});
  }
  return OldFrame(slice);
}

}  // namespace varve
