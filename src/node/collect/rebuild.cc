#include "node/collect/rebuild.h"

#include "base/runtime/offload.h"
#include "clients/s3/answers.h"
#include "node/catalogue/condemned.h"
#include "node/collect/hollow.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "node/collect/roots.h"
#include "node/collect/salvaged_pack.h"
#include "node/collect/trace.h"
#include "node/collect/versions.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kPacksAtOnce = 128;

std::vector<Timeline> timelines_of(const Roots& roots) {
  std::map<std::string, Timeline> distinct;
  const auto add = [&](const Timeline& timeline) { distinct.emplace(encode(timeline).text(), timeline); };
  for (const Catalogue& catalogue : roots.catalogues) add(catalogue.timeline);
  for (const auto& [group, timeline] : roots.pinned) add(timeline);
  std::vector<Timeline> timelines;
  for (auto& [encoded, timeline] : distinct) timelines.push_back(std::move(timeline));
  return timelines;
}

bool copies_from_holes(const SalvagedPack& pack, const FrameEntry& entry, const Frame& frame) {
  return std::ranges::any_of(frame.steps, [&](const Step& step) {
    if (!step.is_copy() || step.source == Step::kSelf) return false;
    const PackRange& base = entry.bases.at(step.source - Step::kFirstBase);
    return base.pack == pack.id() && !pack.has({base.offset + step.from, step.length});
  });
}

class Rebuild {
 public:
  Rebuild(const Collector::Parts& parts, const OtherLosses& others, Replacements& replacements)
      : parts_(parts),
        others_(others),
        replacements_(replacements),
        frames_(parts.bucket, parts.options.read_memory, Urgency::kBackground) {}

  Task<ObjectSet> run(PackId lost) {
    lost_ = lost;
    if (co_await plan(lost)) co_await store_ready();
    co_return stored_;
  }

 private:
  struct Ready {
    PackId pack;
    Chain object;
    uint64_t bytes = 0;
    uint32_t used = 0;  // The highest version that it may have had.
  };

  // Returns whether it has stored them all. A level waits until the old versions below it are gone.
  Task<bool> store_ready() {
    for (const auto& level : std::exchange(ready_, {})) {
      const std::vector<Ready>& packs = level.second;
      if (stored_.size() > 0) co_await replacements_.wait();
      bool has_all = true;
      co_await parallel_for(packs.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
        if (co_await store(packs[index])) {
          stored_.add(packs[index].pack);
          bytes_ -= packs[index].bytes;
        } else {
          has_all = false;
        }
      });
      needs_all_ = needs_all_ || !has_all;
      if (!has_all) co_return false;
    }
    co_return true;
  }

  // Those that are ready serve every point even if the rest cannot be made, unless one counts on the rest.
  Task<bool> make_room() {
    if (bytes_ > parts_.options.rebuild_memory && !needs_all_ && !co_await store_ready()) co_return false;
    co_return bytes_ <= parts_.options.rebuild_memory;
  }

  // Makes the pack, after all that copy from its holes. Returns whether the journals have what that takes.
  Task<bool> plan(PackId id) {
    if (replacements_.has_begun(id)) {
      co_await replacements_.wait();  // Only its old version copies from others.
      co_return true;
    }
    if (!planned_.add(id)) {
      needs_all_ = needs_all_ || !levels_.contains(id);
      co_return true;
    }
    if (!co_await make_room()) co_return false;
    const uint32_t used = co_await highest_version(id);
    if (used >= kMaxPackVersion && used < kLastIsHealings) co_return false;
    co_await Condemned(parts_.kv).add(planned_);  // So these roots show all that will ever lean on it.
    const Roots roots = co_await load_roots(parts_.kv);
    SalvagedPack pack(parts_, id);
    co_await pack.gather(roots.catalogues);
    if (pack.bytes() == 0) co_return false;
    const uint64_t bytes = pack.bytes();
    bytes_ += bytes;
    std::set<PackId> leaning;
    // A later version may itself have been rebuilt without its end.
    const bool is_whole = co_await keep_own_frames(pack) && measured_.at(id) == 0 && !pack.has_holes();
    if (!is_whole && !co_await survey(pack, used >= kMaxPackVersion, roots, leaning)) co_return false;
    // A chain of packs, each of which copies from the last, may be longer than memory.
    const bool waits_empty = !leaning.empty() && bytes_ > parts_.options.rebuild_memory / 2;
    if (waits_empty) {
      pack.set_aside();
      bytes_ -= bytes;
    }
    size_t level = 0;
    // One that copies from it and cannot be made does not bar it. Its old version then stays, for what text
    // that still has, and the next check names what is lost.
    const bool may_go_alone = id == lost_ && used < kMaxPackVersion && !co_await has_gone_alone(id);
    bool has_all = true;
    for (const PackId other : leaning) {
      has_all = co_await plan(other) && has_all;
      if (!has_all && (!may_go_alone || needs_all_)) co_return false;
      if (levels_.contains(other)) level = std::max(level, levels_.at(other) + 1);
    }
    if (!has_all) {
      may_lack_copied_text_.add(id);
      goes_alone_ = true;
    }
    if (waits_empty) {
      if (!co_await make_room() || !co_await pack.take_up(roots.catalogues)) co_return false;
      bytes_ += bytes;
    }
    std::optional<Chain> object = co_await offload(Pool::kCompute, [&] { return pack.assemble(); });
    if (!object) co_return false;
    ready_[level].push_back({id, *std::move(object), bytes, used});
    levels_[id] = level;
    co_return true;
  }

  // Of all that it may ever have had, in the store now or not. If an earlier release or cluster hollowed the
  // pack, only the note may be left. All versions but the last then count as used.
  Task<uint32_t> highest_version(PackId pack) {
    ObjectStore& store = parts_.bucket.store;
    const bool has_note = co_await has_hollow_note(store, pack);
    uint32_t highest = co_await last_version(parts_.kv, pack);
    co_await parallel_for(kMaxPackVersion, kMaxPackVersion, [&](size_t index) -> Task<> {
      const auto version = static_cast<uint32_t>(index + 1);
      if (co_await look_for(store, pack_key(pack, version)) != Lookup::kAbsent)
        highest = std::max(highest, version);
    });
    co_return has_note&& highest == 0 ? kMaxPackVersion - 1 : highest;
  }

  // Whether a sound version stands behind the damaged one that readers take first.
  Task<bool> has_gone_alone(PackId pack) {
    if (!measured_.contains(pack)) co_return false;
    for (uint32_t version = measured_.at(pack) + 1; version <= kMaxPackVersion; ++version) {
      try {
        const std::string key = pack_key(pack, version);
        const auto object = co_await of_pack(pack, parts_.bucket.store.get(key, Urgency::kBackground));
        if (!object) continue;
        co_await verify_pack(parts_.bucket.key, pack, *object);
        co_return true;
      } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it serves nothing.
      }
    }
    co_return false;
  }

  // Returns whether its directory can be read.
  Task<bool> keep_own_frames(SalvagedPack& pack) {
    try {
      const auto tail = co_await frames_.tail(pack.id());
      for (const FrameEntry& entry : tail->directory.frames) pack.keep_frame(entry.content);
      measured_[pack.id()] = tail->version;
    } catch (const PackError&) {
      co_return false;
    }
    co_return true;
  }

  // Returns whether it is known that no point names what `pack` lacks. Adds the packs that may copy that.
  Task<bool> survey(SalvagedPack& pack, bool overwrites, const Roots& roots, std::set<PackId>& leaning) {
    Marks named(kMiB, 0);
    ObjectSet lost;
    bool has_all = true;
    const auto on_pieces = [&](std::vector<Piece> pieces, Timestamp) {
      return offload(Pool::kCompute, [&, pieces = std::move(pieces)] {
        named.add(pieces);
        for (const Piece& piece : pieces)
          has_all = has_all && (piece.pack != pack.id() || pack.has({piece.offset, piece.length}));
      });
    };
    for (const Timeline& timeline : timelines_of(roots)) {
      co_await walk_timeline(parts_.bucket, timeline,
                             {.pieces = on_pieces, .lost = [&](const Loss& loss) { lost.add(loss.object); }});
    }
    if (!has_all) co_return false;
    const Trace trace = co_await trace_bases(parts_.bucket, frames_, named, {});
    ObjectSet others = trace.needed.packs();
    others.remove(pack.id());
    co_await for_each_object(others, kPacksAtOnce, [&](PackId other) -> Task<> {
      if (!trace.unreadable.contains(other) && co_await leans_on_holes(other, pack)) leaning.insert(other);
    });
    // Without its directory, the pack may lack an end that only an unreadable object knows of. That
    // can be had again only from a version that is not overwritten.
    const ObjectSet given_up = pack.has_holes() || overwrites ? ObjectSet() : others_.long_lost;
    // Copies lead to older packs.
    for (const auto& [other, why] : trace.unreadable) {
      const bool may_lean = other.writer == pack.id().writer ? other > pack.id() : named.contains(other);
      if (!may_lean || other == kLostPack || given_up.contains(other)) continue;
      if (is_hopeless(other, pack.id()) && !overwrites) {
        may_lack_copied_text_.add(pack.id());
      } else {
        leaning.insert(other);
      }
    }
    co_return (lost -= given_up).size() == 0;
  }

  // Whether to rebuild `pack` though `other`, which cannot be read, may copy from its holes. If that deletes
  // a version of `pack`, `other` first gets the time between two checks to come back.
  bool is_hopeless(PackId other, PackId pack) const {
    return !others_.salvageable.contains(other) &&
           (!measured_.contains(pack) || others_.long_lost.contains(other));
  }

  // It also keeps the frames that `other` names, so that a read of one needs no more than it did.
  Task<bool> leans_on_holes(PackId other, SalvagedPack& pack) {
    const auto tail = co_await frames_.tail(other);
    bool leans = false;
    for (const FrameEntry& entry : tail->directory.frames) {
      bool may_lean = false;
      for (const PackRange& base : entry.bases) {
        if (base.pack != pack.id()) continue;
        pack.keep_frame(base);
        may_lean = may_lean || !pack.has({base.offset, base.length});
      }
      if (!may_lean || leans) continue;
      try {
        co_await frames_.with_frame(entry.content,
                                    [&](const FrameEntry& current, const Frame& frame) -> Task<> {
                                      leans = copies_from_holes(pack, current, frame);
                                      co_return;
                                    });
      } catch (const PackError&) {
        leans = true;
      }
    }
    co_return leans;
  }

  // An old version of unknown length stays until a collection has seen both, unless readers would stop at it.
  // They pass over one that the store refuses.
  Task<bool> store(const Ready& ready) {
    const PackId pack = ready.pack;
    ObjectStore& store = parts_.bucket.store;
    // The note goes first, so a store that takes no writes uses up no versions.
    if (may_lack_copied_text_.contains(pack)) {
      co_await write_kept_note(store, pack);
      co_await keep_earlier_versions(parts_.kv, pack);
    } else {
      co_await write_hollow_note(store, pack);
    }
    // A hollowing that begins before this has landed copies the old version, and must not end as the highest.
    uint32_t made = 0;
    uint64_t size = 0;
    do {
      const auto allotment = co_await allot_to_healing(parts_.kv, pack, ready.used);
      if (!allotment) co_return false;
      made = allotment->version;
      Chain object = co_await offload(
          Pool::kCompute, [&] { return with_size_of_its_own(parts_.bucket.key, *allotment, ready.object); });
      size = size_of(object);
      co_await store.put(pack_key(pack, made), std::move(object), Urgency::kData);
    } while (made<kMaxPackVersion&& co_await last_version(parts_.kv, pack)> made);
    if (measured_.contains(pack)) {
      const bool is_still_needed = goes_alone_ && pack == lost_;
      if (measured_.at(pack) < made && !is_still_needed)
        replacements_.begin(pack, measured_.at(pack), made, size);
      co_return true;
    }
    try {
      co_await fetch_tail(parts_.bucket, pack, Urgency::kMetadata);
    } catch (const PackRefused&) {
      co_return true;
    } catch (const PackError&) {
      replacements_.begin(pack, 0, made, size);  // Readers take no other in place of the highest.
    }
    co_return true;
  }

  const Collector::Parts& parts_;
  const OtherLosses& others_;
  Replacements& replacements_;
  FrameSource frames_;
  PackId lost_;
  ObjectSet planned_;
  std::map<PackId, size_t> levels_;  // Of those that are made. Each is above all that lean on its holes.
  ObjectSet stored_;
  ObjectSet may_lack_copied_text_;
  bool goes_alone_ = false;              // The lost pack is stored without one that copies from it.
  bool needs_all_ = false;               // One that is made counts on another that is not, as in a cycle.
  std::map<PackId, uint32_t> measured_;  // The versions whose directories were read.
  uint64_t bytes_ = 0;
  std::map<size_t, std::vector<Ready>> ready_;  // By level.
};

}  // namespace

void Replacements::begin(PackId pack, uint32_t old, uint32_t made, uint64_t made_size) {
  tasks_.spawn(deliver(replace(pack, old, made, made_size), outcomes_[pack]));
}

Task<> Replacements::wait() {
  for (const auto& [pack, outcome] : outcomes_) co_await outcome.get();
}

Task<> Replacements::replace(PackId pack, uint32_t old, uint32_t made, uint64_t made_size) {
  if (!co_await delete_replaced(bucket_, pack, old, made, made_size))
    throw Error(ErrorCode::kUnavailable, "the store does not list {} beside its new version",
                pack_key(pack, old));
}

Task<ObjectSet> rebuild_from_journals(const Collector::Parts& parts, PackId pack, OtherLosses others,
                                      Replacements& replacements) {
  try {
    Rebuild rebuild(parts, others, replacements);
    co_return co_await rebuild.run(pack);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return ObjectSet();
}

}  // namespace varve
