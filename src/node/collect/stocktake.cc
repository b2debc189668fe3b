#include "node/collect/stocktake.h"

#include <ranges>

#include "clients/s3/answers.h"
#include "node/catalogue/continuity.h"
#include "node/collect/hollow.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "stored/catalogue/writer_id.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr std::string_view kTimelinesFolder = "timelines/";

constexpr uint64_t kObjectsInListing = 200'000;

// The keys of this many serials share all but their last three digits.
constexpr uint32_t kSerialsInBlock = 0x1000;
constexpr size_t kBlocksAtOnce = 32;

// What is past these is left for the next collection, which comes at once.
constexpr size_t kMaxGarbage = 1'000'000;
constexpr size_t kMaxProbes = 5'000;

// One is enough to call for a check, which finds them all.
constexpr size_t kMaxProbesForLosses = 64;

std::optional<StoredObject> parse_object(const ListedObject& listed) {
  const std::string_view key = listed.key;
  const std::string_view name = key.substr(key.find('/') + 1);
  const auto id = parse_pack_key(fmt::format("{}{}", kPackPrefix, name.substr(0, name.find('.'))));
  if (!id) return std::nullopt;
  StoredObject object{*id, key.starts_with(kPackPrefix), listed.size};
  for (; object.version <= kMaxPackVersion; ++object.version) {
    if (object.key() == key) return object;
  }
  return std::nullopt;
}

// A pack that was rebuilt while it was away ends with the last write that was known then.
Task<bool> is_longer(Bucket bucket, StoredObject lower, PackDirectory higher, CollectReport& report) {
  try {
    const std::optional<Bytes> object =
        co_await of_pack(lower.id, bucket.store.get(lower.key(), Urgency::kBackground));
    if (!object) co_return false;
    report.downloaded_bytes += object->size();
    const PackTail tail = open_whole(bucket.key, lower.id, *object);
    co_return tail.directory.frames.back().content.end() > higher.frames.back().content.end();
  } catch (const PackRefused&) {
    throw;
  } catch (const PackError&) {
    co_return false;
  }
}

}  // namespace

Task<> Stocktake::list_all(const ObjectSet& known) {
  int digits = 0;
  for (uint64_t size = known.size(); size > kObjectsInListing && digits < 2; size /= 16) ++digits;
  const size_t parts = size_t{1} << 4 * digits;
  co_await parallel_for(2 * parts, digits == 0 ? 2 : 16, [&](size_t part) {
    const std::string_view folder = part < parts ? kPackPrefix : kTimelinesFolder;
    return list_prefix(
        digits == 0 ? std::string(folder) : fmt::format("{}{:0{}x}", folder, part % parts, digits), known);
  });
  has_listed_all_ = true;
}

Task<> Stocktake::list_around(const ObjectSet& ids, const ObjectSet& known) {
  std::vector<std::string> prefixes;
  for (const uint64_t writer : ids.writers()) {
    for (uint32_t first = 0; first <= ids.last_serial(writer); first += kSerialsInBlock) {
      if (!ids.intersects({writer, first, first + kSerialsInBlock - 1})) continue;
      for (const std::string& key : {pack_key({writer, first}), timeline_key({writer, first})})
        prefixes.push_back(key.substr(0, key.size() - 3));
    }
  }
  co_await parallel_for(prefixes.size(), kBlocksAtOnce,
                        [&](size_t index) { return list_prefix(prefixes[index], known); });
}

bool Stocktake::has_more() const { return unmarked_.size() >= kMaxGarbage; }

Task<> Stocktake::list_prefix(std::string prefix, const ObjectSet& known) {
  StoredObject previous;
  size_t count = 0;
  for (const ListedObject& listed : co_await bucket_.store.list(prefix)) {
    if (++count % 256 == 0) co_await yield();
    const std::optional<StoredObject> object = parse_object(listed);
    if (!object) continue;
    const uint64_t writer = object->id.writer;
    if (!is_ours_.contains(writer)) is_ours_[writer] = is_our_writer(bucket_.key, writer);
    if (!is_ours_[writer]) continue;
    listed_.add(object->id);
    const PackFacts* facts = object->is_pack ? table_.find(object->id) : nullptr;
    if (facts != nullptr && !facts->is_unreadable) {
      if (facts->version == object->version && facts->size != object->size) resized_.add(object->id);
      if (facts->version < object->version) rewritten_.add(object->id);
    }
    if (!object->is_pack) timeline_bytes_ += object->size;
    if (previous.id == object->id && previous.version < object->version)
      superseded_.emplace_back(previous, *object);
    previous = *object;
    if (!known.contains(object->id) && !has_more()) unmarked_[object->id] = *object;
  }
}

ObjectSet Stocktake::unneeded(ObjectSet known, const std::vector<OpenObjects>& open) const {
  ObjectSet all = known;
  for (const auto& [id, listed] : unmarked_) all.add(id);

  // A writer that did not answer has ended, or will have to store its open objects again.
  std::map<uint64_t, uint32_t> ends;
  for (const OpenObjects& node : open) {
    uint32_t& end = ends.try_emplace(node.first.writer, node.first.serial).first->second;
    end = std::min(end, node.first.serial);
    for (const ObjectId id : node.others) known.add(id);
  }
  for (const uint64_t writer : all.writers()) ends.try_emplace(writer, all.last_serial(writer) + 1);

  ObjectSet drawn;
  for (const auto& [writer, end] : ends) drawn.add_before({writer, end});
  drawn -= known;
  return drawn;
}

Task<std::optional<StoredObject>> Stocktake::probe(PackId id) const {
  try {
    if (const auto object = co_await bucket_.store.get(timeline_key(id), Urgency::kBackground))
      co_return StoredObject{id, false, object->size()};
    if (!co_await is_pack_absent(bucket_, id)) {
      const PackTail tail = co_await fetch_tail(bucket_, id, Urgency::kBackground);
      co_return StoredObject{id, true, tail.directory.stored_size, tail.version};
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;  // A later listing will show it.
  }
  co_return std::nullopt;
}

Task<std::vector<StoredObject>> Stocktake::find(const ObjectSet& ids, const ObjectSet& fresh) const {
  std::vector<StoredObject> found;
  for (const auto& [id, object] : unmarked_) {
    if (ids.contains(id))
      found.push_back({id, object.is_pack, fresh.contains(id) ? object.size : 0, object.version});
  }
  ObjectSet unlisted = fresh;
  unlisted -= listed_;
  if (unlisted.size() > kMaxProbes) co_return found;
  co_await for_each_object(unlisted, 64, [&](PackId id) -> Task<> {
    if (const auto object = co_await probe(id)) found.push_back(*object);
  });
  co_return found;
}

// A listing is late for each writer's newest objects, so the oldest are asked about.
Task<std::set<PackId>> Stocktake::find_missing(ObjectSet needed) const {
  needed -= listed_;
  const std::vector<uint64_t> writers = needed.writers();
  ObjectSet asked;
  for (const uint64_t writer : writers | std::views::take(kMaxProbesForLosses)) {
    const std::vector<PackId> ids = needed.of_writer(writer);
    for (const PackId id : ids | std::views::take(kMaxProbesForLosses / writers.size() + 1)) asked.add(id);
  }
  std::set<PackId> missing;
  co_await for_each_object(asked, 64, [&](PackId id) -> Task<> {
    if (!co_await has_object(bucket_, timeline_key(id)) && co_await is_pack_absent(bucket_, id))
      missing.insert(id);
  });
  co_return missing;
}

// The lower one may have been put back because the higher is lost.
Task<std::vector<std::string>> Stocktake::find_superseded(ObjectSet kept, CollectReport& report) const {
  std::vector<std::string> keys;
  Semaphore memory{64 * kMiB};
  co_await parallel_for(std::min(superseded_.size(), kMaxProbes), 32, [&](size_t index) -> Task<> {
    const auto& [lower, higher] = superseded_[index];
    if (kept.contains(lower.id)) co_return;
    if (co_await look_for(bucket_.store, lower.key(), Urgency::kBackground) == Lookup::kAbsent) co_return;
    if (co_await has_kept_note(bucket_.store, lower.id))
      co_return;  // An adopter's listing may have been late.
    const auto room = co_await memory.acquire(lower.size + higher.size);
    try {
      const std::optional<Bytes> object =
          co_await of_pack(higher.id, bucket_.store.get(higher.key(), Urgency::kBackground));
      if (!object) co_return;
      report.downloaded_bytes += object->size();
      // The listing may be of another upload of that version, on another disk. See versions.h.
      if (higher.version == kMaxPackVersion && object->size() != higher.size) co_return;
      co_await verify_pack(bucket_.key, higher.id, *object);
      if (co_await is_longer(bucket_, lower, open_whole(bucket_.key, higher.id, *object).directory, report)) {
        report.problems.push_back(
            fmt::format("{} lacks the end of {}, so both are kept. Either may be the only readable one: move "
                        "one aside, and put it back unless `varve check --read-data` passes",
                        higher.key(), lower.key()));
      } else {
        keys.push_back(lower.key());
      }
    } catch (const PackRefused& refusal) {
      report.problems.push_back(
          fmt::format("{} is kept beside {}: {}", lower.key(), higher.key(), refusal.what()));
    } catch (const PackError&) {
      report.problems.push_back(
          fmt::format("{} is damaged, so {} is kept: delete the first", higher.key(), lower.key()));
    }
  });
  co_return keys;
}

std::string StoredObject::key() const { return is_pack ? pack_key(id, version) : timeline_key(id); }

}  // namespace varve
