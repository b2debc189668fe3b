#include "node/collect/earlier_versions.h"

#include "clients/s3/answers.h"
#include "node/collect/mark.h"
#include "node/collect/versions.h"

namespace varve {
namespace {

constexpr size_t kVersionsAtOnce = 4;  // Each is in memory whole.

// Returns whether a version below the highest is stored and opens.
Task<bool> add_bases_of_earlier_versions(Bucket bucket, PackId pack, ObjectSet& bases) {
  bool has_later = false;
  bool has_earlier = false;
  for (uint32_t version = kMaxPackVersion + 1; version-- > 0;) {
    const std::string key = pack_key(pack, version);
    if (co_await look_for(bucket.store, key) == Lookup::kAbsent || !std::exchange(has_later, true)) continue;
    try {
      const auto object = co_await of_pack(pack, bucket.store.get(key, Urgency::kBackground));
      if (!object) continue;
      const PackTail whole = open_whole(bucket.key, pack, *object);
      for (const FrameEntry& frame : whole.directory.frames) {
        for (const PackRange& base : frame.bases) bases.add(base.pack);
      }
      has_earlier = true;
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it counts as away.
    }
  }
  co_return has_earlier;
}

}  // namespace

Task<EarlierVersions> find_earlier_versions(const Collector::Parts& parts, const PackTable& table,
                                            const Needs& needs) {
  const ObjectSet kept = co_await load_packs_with_kept_versions(parts.kv);
  EarlierVersions found;
  if (kept.size() == 0) co_return found;
  ObjectSet leaning = table.leaning_on(kept);
  leaning &= needs.objects();
  ObjectSet level = table.reached_by(leaning);
  (level &= kept) &= needs.objects();
  for (int depth = 0; depth < kMaxDepth && level.size() > 0; ++depth) {
    const Described described = co_await answer_describe(parts.bucket, {level.encode()});
    for (const auto& [pack, why] : described.unreadable) found.away.add(pack);
    ObjectSet below(described.bases);
    found.packs += level &= kept;
    co_await for_each_object(level, kVersionsAtOnce, [&](PackId pack) -> Task<> {
      if (!co_await add_bases_of_earlier_versions(parts.bucket, pack, below)) found.away.add(pack);
    });
    level = below -= found.bases;
    found.bases += level;
  }
  co_return found;
}

}  // namespace varve
