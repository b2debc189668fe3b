#include "node/collect/verdicts.h"

#include "base/runtime/scope.h"
#include "node/collect/mark.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kDirectoriesAtOnce = 128;
constexpr size_t kMemoryOfDirectories = 64 * kMiB;
constexpr size_t kEntryOverhead = 192;

// Each batch costs two requests of its own, so packs gather while these are under way.
constexpr size_t kBatchesAtOnce = 4;
constexpr size_t kPacksInBatch = 256;

size_t weigh(const IntactPack& pack) {
  size_t size = kEntryOverhead;
  for (const auto& [writer, serials] : pack.bases) size += kEntryOverhead + serials.size();
  return size;
}

}  // namespace

Verdicts::Verdicts(Bucket bucket)
    : bucket_(bucket),
      described_(kMemoryOfDirectories, weigh),
      describing_(kDirectoriesAtOnce),
      verifying_(kBatchesAtOnce) {}

Task<IntactPack> Verdicts::describe(PackId pack) {
  const auto turn = co_await describing_.acquire();
  const PackTail tail = co_await fetch_tail(bucket_, pack, Urgency::kData, kShortTail);
  ObjectSet bases;
  for (const FrameEntry& frame : tail.directory.frames) {
    for (const PackRange& base : frame.bases) {
      if (base.pack != pack) bases.add(base.pack);
    }
  }
  co_return IntactPack{tail.version, tail.directory.frames.back().content.end(), bases.encode()};
}

// If it fails or is cancelled, its batch is left to the next caller.
Task<> Verdicts::verify_waiting() {
  const auto turn = co_await verifying_.acquire();
  std::map<std::string, PackId> batch;
  std::vector<std::string> keys;
  while (!waiting_.empty() && keys.size() < kPacksInBatch)
    keys.push_back(batch.insert(waiting_.extract(waiting_.begin())).position->first);
  if (keys.empty()) co_return;
  const Defer hand_back([&] {
    waiting_.merge(batch);
    judged_.notify();
  });
  for (const ListedObject& object : co_await bucket_.store.verify_in_place(std::move(keys)))
    intact_.add(batch.at(object.key));
  for (const auto& [key, pack] : std::exchange(batch, {})) {
    if (!intact_.contains(pack)) doubted_.add(pack);
  }
}

Task<IntactPacks> Verdicts::find_intact(ObjectSet packs) {
  IntactPacks found;
  co_await for_each_object(packs -= doubted_, kDirectoriesAtOnce, [&](PackId pack) -> Task<> {
    try {
      const auto described = co_await described_.get(pack, [this, pack] { return describe(pack); });
      found[pack] = *described;
    } catch (const PackError&) {  // Reading shows whether it matters.
      doubted_.add(pack);
    }
  });
  for (const auto& [pack, described] : found) {
    if (asked_.add(pack)) waiting_[pack_key(pack, described.version)] = pack;
  }
  for (const auto& [pack, described] : found) {
    while (!is_judged(pack)) {
      if (waiting_.empty()) {
        co_await judged_.wait();
      } else {
        co_await verify_waiting();
      }
    }
  }
  std::erase_if(found, [&](const auto& entry) { return doubted_.contains(entry.first); });
  co_return found;
}

}  // namespace varve
