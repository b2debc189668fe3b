#include "node/collect/hollow.h"

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/catalogue/continuity.h"
#include "node/collect/trace.h"

namespace varve {
namespace {

constexpr int kCompressionLevel = 6;
constexpr size_t kFramesAtOnce = 4;
constexpr Duration kListingPatience = 2min;
constexpr Duration kLongestListingPause = 2s;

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

// This replaces the only copy, so it is opened again and compared with the old one first.
void require_same(const FrameEntry& entry, const Frame& old, const Frame& made, const Cells& wanted) {
  invariant(made.folds == old.folds, "a hollowed frame keeps its folds");
  for (const Cells::Run run : wanted.runs_in(entry.content)) {
    old.for_each_step(run.offset, run.length, [&](const Step& before) {
      return made.for_each_step(before.start, before.length, [&](const Step& after) {
        const uint32_t from = before.from + (after.start - before.start);
        const bool is_same = after.source == before.source &&
                             (after.source == Step::kLiteral
                                  ? std::ranges::equal(made.literals.subspan(after.from, after.length),
                                                       old.literals.subspan(from, after.length))
                                  : after.source == Step::kZeros || after.from == from);
        if (!is_same) throw Error(ErrorCode::kFailed, "hollowing {} would change it", entry.content.pack);
        return true;
      });
    });
  }
}

}  // namespace

// Versions only rise, and each is stored before the one below is deleted, so asking in order misses none.
Task<bool> is_pack_absent(Bucket bucket, PackId pack) {
  try {
    for (uint32_t version = 0; version <= kMaxPackVersion; ++version) {
      if (co_await bucket.store.get_tail(pack_key(pack, version), 1, Urgency::kBackground)) co_return false;
      if (version == 0 && !co_await bucket.store.get(hollow_note_key(pack), Urgency::kBackground)) break;
    }
  } catch (const PackError&) {
    co_return false;
  }
  co_return true;
}

// A store that ran without its disk may have taken the upload, and may lose or regain that disk between any
// two requests. So only a single answer shows that one disk has both versions: a listing, which may be late,
// or else its verdict on both.
Task<bool> delete_replaced(Bucket bucket, PackId pack, uint32_t old, uint32_t made) {
  const std::vector<std::string> keys = {pack_key(pack, old), pack_key(pack, made)};
  const Instant began = now();
  bool has_asked = false;
  for (Duration pause = 100ms;; pause = std::min(2 * pause, kLongestListingPause)) {
    const std::vector<ListedObject> listed = co_await bucket.store.list(pack_key(pack));
    bool shows_both = true;
    for (const std::string& key : keys) {
      if (std::ranges::count(listed, key, &ListedObject::key) > 0) continue;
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
Task<std::optional<HollowPack>> HollowPack::fetch(Bucket bucket, PackId pack, uint32_t version) {
  std::optional<Bytes> stored;
  bool has_higher = false;
  co_await parallel_for(kMaxPackVersion + 1 - version, kMaxPackVersion + 1, [&](size_t above) -> Task<> {
    const std::string key = pack_key(pack, version + above);
    if (above == 0) stored = co_await bucket.store.get(key, Urgency::kBackground);
    if (above > 0 && co_await bucket.store.get_tail(key, 1, Urgency::kBackground)) has_higher = true;
  });
  if (!stored || has_higher) co_return std::nullopt;
  co_return HollowPack(bucket.key, pack, open_whole(bucket.key, pack, *std::move(stored)));
}

Task<Chain> HollowPack::hollow(const Cells& wanted) const {
  std::vector<SealedFrame> frames(directory_.frames.size());
  co_await parallel_for(frames.size(), kFramesAtOnce, [&](size_t index) {
    return offload(Pool::kDeferrable, [&, index] {
      const FrameEntry& entry = directory_.frames[index];
      const Frame old = open_frame(key_, entry, stored_frame(entry));
      const Bytes stored =
          flatten(seal_frame(key_, entry.content, keep_only(entry, old, wanted), kCompressionLevel));
      const FrameEntry made{entry.content, {0, stored.size()}, entry.bases, head_size(stored)};
      require_same(entry, old, open_frame(key_, made, stored), trace_frame(entry, old, wanted));
      frames[index] = {
          entry.content, entry.bases, {stored.size() < entry.stored.length ? stored : stored_frame(entry)}};
    });
  });
  frames.front().sums = co_await offload(Pool::kDeferrable, [&] {
    const Range place = directory_.block_sums;
    return open_block_sums(key_, pack_, stored_.slice(place.offset, place.length)).filter([&](Range piece) {
      return !wanted.within({pack_, piece.offset, piece.length}).empty();
    });
  });
  co_return assemble_pack(key_, frames, wanted.bytes());
}

}  // namespace varve
