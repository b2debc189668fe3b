#include "node/collect/hollow.h"

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "base/util/mistakes.h"
#include "clients/s3/answers.h"
#include "node/catalogue/continuity.h"
#include "node/collect/mark.h"
#include "node/collect/trace.h"
#include "stored/pack/column.h"
#include "stored/pack/unsent_pack.h"

namespace varve {
namespace {

constexpr int kCompressionLevel = 6;
constexpr size_t kFramesAtOnce = 4;
constexpr Duration kListingPatience = 2min;
constexpr Duration kLongestListingPause = 2s;

// A request costs as much as downloading 4 KB, and takes time besides.
constexpr uint64_t kShortestSkip = 8 * kKiB;
constexpr size_t kFramesFetchedAtOnce = 4;
constexpr size_t kStretchesAtOnce = 12;

// Those with every literal that keep_only() reads.
std::vector<size_t> needed_strips(const FrameEntry& entry, const StripHead& head, const Cells& wanted) {
  std::vector<Range> ranges;
  for (const Cells::Run run : trace_frame(entry, head.open_some({}, {}), wanted).runs_in(entry.content))
    ranges.push_back({run.offset, run.length});
  return head.strips_of(ranges);
}

std::vector<Range> places_of(const StripHead& head, const std::vector<size_t>& strips) {
  std::vector<Range> places;
  for (const size_t strip : strips) {
    const Range place = head.place_of(strip);
    if (places.empty() || place.offset - places.back().end() >= kShortestSkip) places.push_back(place);
    places.back().length = place.end() - places.back().offset;
  }
  return places;
}

Frame keep_only(const FrameEntry& entry, const Frame& frame, const Cells& wanted) {
  const auto literals = std::make_shared<std::vector<uint8_t>>();
  Frame kept{.pieces = frame.pieces, .folds = frame.folds, .is_text = frame.is_text};
  const auto zeros_until = [&](uint32_t end) {
    if (const uint32_t start = kept.length(); start < end)
      kept.steps.push_back({.start = start, .length = end - start, .source = Step::kZeros});
  };
  for (const Cells::Run run : trace_frame(entry, frame, wanted).runs_in(entry.content)) {
    zeros_until(run.offset);
    frame.for_each_step(run.offset, run.length, [&](Step step) {
      if (step.source == Step::kLiteral) {
        const ByteView bytes = frame.literals.subspan(step.from, step.length);
        step.from = static_cast<uint32_t>(literals->size());
        literals->insert(literals->end(), bytes.begin(), bytes.end());
      }
      kept.steps.push_back(step);
      return true;
    });
  }
  zeros_until(frame.length());
  kept.literals = *literals;
  kept.literals_owner = literals;
  return kept;
}

bool has_fetched(const std::map<uint64_t, Bytes>& stretches, Range place) {
  const auto& [start, stretch] = *std::prev(stretches.upper_bound(place.offset));
  return place.end() <= start + stretch.size();
}

}  // namespace

Task<bool> has_hollow_note(ObjectStore& store, PackId pack, Urgency urgency) {
  try {
    co_return (co_await store.get(hollow_note_key(pack), urgency)).has_value();
  } catch (const ObjectRefused&) {
    co_return true;
  }
}

// Versions only rise, and each is stored before the one below is deleted, so asking in order misses none.
Task<bool> is_pack_absent(Bucket bucket, PackId pack) {
  for (uint32_t version = 0; version <= kMaxPackVersion; ++version) {
    if (co_await look_for(bucket.store, pack_key(pack, version), Urgency::kBackground) != Lookup::kAbsent)
      co_return false;
    if (version == 0 && !co_await has_hollow_note(bucket.store, pack, Urgency::kBackground)) break;
  }
  co_return true;
}

// A store that ran without its disk may have taken the upload, and may lose or regain that disk between any
// two requests. So only a single answer shows that one disk has both versions: a listing, which may be late,
// or else its verdict on both.
Task<bool> delete_replaced(Bucket bucket, PackId pack, uint32_t old, uint32_t made, uint64_t made_size) {
  invariant(old < made, "a version is replaced by a higher one");
  const std::vector<std::string> keys = {pack_key(pack, old), pack_key(pack, made)};
  const Instant began = now();
  bool has_asked = false;
  for (Duration pause = 100ms;; pause = std::min(2 * pause, kLongestListingPause)) {
    const std::vector<ListedObject> listed = co_await bucket.store.list(pack_key(pack));
    bool shows_both = true;
    for (const std::string& key : keys) {
      const auto shown = std::ranges::find(listed, key, &ListedObject::key);
      if (shown != listed.end() && (key == keys.front() || shown->size == made_size)) continue;
      if (now() > began + kListingPatience || !co_await has_object(bucket, key)) co_return false;
      shows_both = false;
    }
    if (shows_both) break;
    if (!std::exchange(has_asked, true) && (co_await bucket.store.verify_in_place(keys)).size() == 2) break;
    co_await sleep_for(pause);
  }
  co_await bucket.store.remove({pack_key(pack, old)});
  co_return true;
}

// A lower version may have landed again, late. It is swept before the pack is hollowed any further.
Task<std::optional<HollowPack>> HollowPack::fetch(Bucket bucket, PackId pack, uint32_t version,
                                                  const Cells* only) {
  std::optional<Bytes> stored;
  bool has_higher = false;
  co_await parallel_for(kMaxPackVersion + 1 - version, kMaxPackVersion + 1, [&](size_t above) -> Task<> {
    const std::string key = pack_key(pack, version + above);
    if (above == 0) {
      stored = co_await of_pack(pack, only == nullptr ? bucket.store.get(key, Urgency::kBackground)
                                                      : bucket.store.get_tail(key, 1, Urgency::kBackground));
    } else if (co_await look_for(bucket.store, key, Urgency::kBackground) != Lookup::kAbsent) {
      has_higher = true;
    }
  });
  if (!stored || has_higher) co_return std::nullopt;
  PackTail tail;
  if (only == nullptr) {
    tail = open_whole(bucket.key, pack, *std::move(stored));
  } else {
    tail = co_await fetch_tail(bucket, pack, Urgency::kBackground, kShortTail);
    if (tail.version != version) co_return std::nullopt;
  }
  HollowPack fetched(bucket.key, pack, tail);
  if (!co_await fetched.fetch_rest(bucket.store, tail, only)) co_return std::nullopt;
  co_return fetched;
}

// False if that version has gone meanwhile.
Task<bool> HollowPack::fetch_rest(ObjectStore& store, const PackTail& tail, const Cells* only) {
  bool is_gone = false;
  const auto read = [&](Range range) -> Task<Bytes> {
    if (range.length == 0) co_return Bytes();
    if (auto at_hand = tail.find(range)) co_return *std::move(at_hand);
    const auto bytes =
        co_await of_pack(pack_, store.get_range(pack_key(pack_, tail.version), range, Urgency::kData));
    is_gone = is_gone || !bytes;
    if (!bytes || bytes->size() != range.length) throw PackError(pack_, "it is cut short");
    downloaded_bytes_ += range.length;
    co_return *bytes;
  };
  const auto fetch_frame = [&](size_t index) -> Task<> {
    const FrameEntry& entry = directory_.frames[index];
    if (only != nullptr && only->within(entry.content).empty()) co_return;
    const bool is_whole = only == nullptr || entry.head_size == 0;
    const Bytes first =
        co_await read({entry.stored.offset, is_whole ? entry.stored.length : entry.head_size});
    frames_[index][0] = first;
    if (is_whole) co_return;
    const std::vector<Range> places = co_await offload(Pool::kDeferrable, [&] {
      const StripHead head = open_head(key_, entry, first);
      return places_of(head, needed_strips(entry, head, *only));
    });
    co_await parallel_for(places.size(), kStretchesAtOnce, [&](size_t place) -> Task<> {
      Bytes stretch = co_await read({entry.stored.offset + places[place].offset, places[place].length});
      frames_[index][places[place].offset] = std::move(stretch);
    });
  };
  try {
    block_sums_ = co_await read(directory_.block_sums);
    co_await parallel_for(frames_.size(), kFramesFetchedAtOnce, fetch_frame);
  } catch (const PackError&) {
    if (!is_gone) throw;
  }
  co_return !is_gone;
}

Bytes HollowPack::hollow_frame(size_t index, const Cells& wanted) const {
  const FrameEntry& entry = directory_.frames[index];
  const Stretches& fetched = frames_[index];
  const bool is_whole = !fetched.empty() && fetched.at(0).size() == entry.stored.length;
  Frame old;
  if (is_whole) {
    old = open_frame(key_, entry, fetched.at(0));
  } else if (fetched.empty()) {
    invariant(wanted.within(entry.content).empty(), "a frame that is needed was fetched");
    old.add({.length = static_cast<uint32_t>(entry.content.length), .source = Step::kZeros});
  } else {
    const StripHead head = open_head(key_, entry, fetched.at(0));
    old = head.open_some(needed_strips(entry, head, wanted), fetched);
  }
  const int level = old.is_text ? kSortingLevel : kCompressionLevel;
  const Bytes stored = flatten(seal_frame(key_, entry.content, keep_only(entry, old, wanted), level));
  return is_whole && stored.size() >= entry.stored.length ? fetched.at(0) : stored;
}

// Only the readers' code is used here, and nothing of what has chosen the bytes to keep.
void HollowPack::require_same(size_t index, const UnsentPack& made, const Cells& wanted) const {
  const FrameEntry& entry = directory_.frames[index];
  const FrameEntry& new_entry = made.frames()[index];
  if (new_entry.content != entry.content) throw PackError(pack_, "a frame has moved");
  const Frame frame = made.open(index);
  std::vector<Range> ranges;
  for (const Cells::Run run : wanted.runs_in(entry.content)) ranges.push_back({run.offset, run.length});
  if (ranges.empty()) return;
  std::vector<RangeImage> images;
  std::set<Fold> folds;
  for (size_t done = 0; done < ranges.size(); ++done) {
    for (const Fold& fold : images.emplace_back(new_entry, frame, ranges[done]).folds) {
      if (folds.insert(fold).second) ranges.push_back({fold.content_start, fold.content_length});
    }
  }
  const Frame old = open_old(index, ranges);
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (RangeImage(entry, old, ranges[i]) != images[i])
      throw PackError(pack_, fmt::format("the bytes at {} differ", entry.content.offset + ranges[i].offset));
  }
}

Frame HollowPack::open_old(size_t index, std::span<const Range> ranges) const {
  const FrameEntry& entry = directory_.frames[index];
  const Stretches& fetched = frames_[index];
  if (fetched.at(0).size() == entry.stored.length) return open_frame(key_, entry, fetched.at(0));
  const StripHead head = open_head(key_, entry, fetched.at(0));
  const std::vector<size_t> strips = head.strips_of(ranges);
  for (const size_t strip : strips) {
    if (!has_fetched(fetched, head.place_of(strip))) throw PackError(pack_, "a needed strip was not fetched");
  }
  return head.open_some(strips, fetched);
}

// It is to replace the only copy.
Task<> HollowPack::read_back(const Chain& object, const Cells& wanted) const {
  try {
    const UnsentPack made =
        co_await offload(Pool::kDeferrable, [&] { return UnsentPack(key_, pack_, object); });
    if (made.frames().size() != frames_.size()) throw PackError(pack_, "it has other frames");
    co_await parallel_for(frames_.size(), kFramesAtOnce, [&](size_t index) {
      return offload(Pool::kDeferrable, [&, index] { require_same(index, made, wanted); });
    });
  } catch (const Error& error) {
    throw report_mistake(fmt::format("a hollowed pack does not read back: {}", error.what()));
  }
}

Task<Chain> HollowPack::hollow(const Cells& wanted) const {
  std::vector<SealedFrame> frames(directory_.frames.size());
  co_await parallel_for(frames.size(), kFramesAtOnce, [&](size_t index) {
    return offload(Pool::kDeferrable, [&, index] {
      const FrameEntry& entry = directory_.frames[index];
      frames[index] = {entry.content, entry.bases, {hollow_frame(index, wanted)}};
    });
  });
  frames.front().sums = co_await offload(Pool::kDeferrable, [&] {
    return open_block_sums(key_, pack_, block_sums_).filter([&](Range piece) {
      return !wanted.within({pack_, piece.offset, piece.length}).empty();
    });
  });
  Chain object = assemble_pack(key_, frames, wanted.bytes());
  co_await read_back(object, wanted);
  co_return object;
}

}  // namespace varve
