#include "node/mirror/copier.h"

#include "base/util/defer.h"
#include "clients/s3/answers.h"
#include "node/collect/hollow.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "node/collect/trace.h"
#include "node/mirror/walk_since.h"
#include "stored/timeline/objects.h"

namespace varve::mirror {
namespace {

constexpr size_t kObjectsAtOnce = 32;
constexpr size_t kWalksAtOnce = 16;
constexpr size_t kReadMemory = 64 * kMiB;
constexpr size_t kMostRecalled = 1'000'000;
constexpr Duration kVersionsAreRecalledFor = 1h;  // The target may lose a pack that new writes lean on.

}  // namespace

std::shared_ptr<Recollection> Route::recall() {
  if (!recollection) recollection = std::make_shared<Recollection>(to, scratch);
  if (now() >= recollection->versions_until) {
    recollection->versions.clear();
    recollection->versions_until = now() + kVersionsAreRecalledFor;
  }
  return recollection;
}

// Upwards, since a version is deleted only once a higher one is there.
Task<uint32_t> copy_pack(Route& route, PackId pack, std::optional<uint32_t> only) {
  const auto turn = co_await route.downloads.acquire();
  std::optional<PackError> damage;
  for (uint32_t version = only.value_or(0); version <= only.value_or(kMaxPackVersion); ++version) {
    std::optional<Bytes> object;
    try {
      object = co_await of_pack(pack, route.from.store.get(pack_key(pack, version), Urgency::kData));
      if (!object) continue;
      co_await verify_pack(route.from.key, pack, *object);
    } catch (const PackError& error) {
      damage = error;
      continue;
    }
    if (version > 0) {
      const bool is_kept = co_await has_kept_note(route.from.store, pack);
      co_await (is_kept ? write_kept_note : write_hollow_note)(route.to.store, pack);
    }
    const Defer forget([&] {
      if (!route.recollection) return;
      route.recollection->prover.forget(pack);
      route.recollection->versions.erase(pack);
    });
    co_await route.to.store.put(pack_key(pack, version), {*object}, Urgency::kData);
    route.copied_bytes += object->size();
    co_return version;
  }
  throw damage.value_or(PackError(pack, "it is missing from the store"));
}

Task<std::optional<uint32_t>> copy_earlier_versions(Route& route, PackId pack, uint32_t below) {
  std::optional<uint32_t> lowest;
  for (uint32_t version = below; version-- > 0;) {
    try {
      const std::string key = pack_key(pack, version);
      const auto object = co_await of_pack(pack, route.to.store.get(key, Urgency::kData));
      if (!object) throw PackError(pack, "that version is absent");
      co_await verify_pack(route.to.key, pack, *object);
      continue;
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it is copied.
    }
    try {
      lowest = co_await copy_pack(route, pack, version);
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): the other bucket lacks it too.
    }
  }
  co_return lowest;
}

// A walk cannot go on without these.
Task<> Copier::provide_values(const Timeline& timeline, const std::optional<Timeline>& after) {
  ObjectSet values;
  if (timeline.points) values.add(*timeline.points);
  for (const PageRef& page : timeline.pages) {
    if (after && std::ranges::count(after->pages, page.id, &PageRef::id) == 0) values.add(page.id);
  }
  co_await for_each_object(values, kObjectsAtOnce, [&](ObjectId id) { return provide_value(id); });
}

// Only a walk knows where the blocks of an object lie, so it is the walk that verifies them.
Task<Copier::Losses> Copier::walk(const Timeline& timeline, const std::optional<Timeline>& after) {
  const auto mark = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    const auto alone = co_await marking_.acquire();
    co_await offload(Pool::kCompute, [&] { marks_.add(pieces); });
  };
  Losses lost;
  const auto note = [&](const Loss& loss) { lost.emplace(loss.object, loss.what); };
  co_await walk_since({*this, route_.to.key}, timeline, after,
                      {.pieces = mark, .reads_all = true, .lost = note});
  co_return lost;
}

// An object on trial is judged by one walk, so the timelines that need mending go one by one.
Task<> Copier::copy_timelines(const std::vector<Timeline>& timelines) {
  const std::optional<Timeline> nothing;
  std::set<size_t> to_mend;
  co_await parallel_for(timelines.size(), kWalksAtOnce, [&](size_t index) -> Task<> {
    co_await provide_values(timelines[index], nothing);
    if (!(co_await walk(timelines[index], nothing)).empty()) to_mend.insert(index);
  });
  for (const size_t index : to_mend) co_await copy_timeline(timelines[index], nothing);
}

Task<> Copier::copy_timeline(Timeline timeline, std::optional<Timeline> after, bool despite_losses) {
  co_await provide_values(timeline, after);
  for (std::set<ObjectId> tried;;) {
    const Losses lost = co_await walk(timeline, after);
    for (const auto& [id, content] : std::exchange(on_trial_, {})) {
      if (!lost.contains(id)) co_await store(id, content);
    }
    if (lost.empty()) co_return;
    for (const auto& [id, what] : lost) {
      if (!tried.insert(id).second) continue;
      if (auto content = co_await route_.from.store.get(timeline_key(id), Urgency::kData))
        on_trial_[id] = *std::move(content);
    }
    if (on_trial_.empty() && despite_losses) co_return;
    if (on_trial_.empty()) throw Error(ErrorCode::kDamaged, "{}", lost.begin()->second);
  }
}

Task<> Copier::copy_packs() {
  const Bucket bucket{*this, route_.to.key};
  FrameSource frames(bucket, kReadMemory, Urgency::kData);
  const Trace trace = co_await trace_bases(bucket, frames, marks_, {});
  for (const PackId pack : trace.too_short) partial_.insert(pack);
  for (const auto& [pack, why] : trace.unreadable) {
    if (pack != kLostPack) partial_.insert(pack);
  }
}

Task<> Copier::read_back(Timeline timeline, std::optional<Timeline> after) {
  if (partial_.empty()) co_return;
  const std::shared_ptr<Recollection> known =
      how_ == Packs::kRecalled ? route_.recall() : std::make_shared<Recollection>(route_.to, route_.scratch);
  co_await known->prover.read_back(std::move(timeline), std::move(after), partial_);
}

Task<std::optional<Bytes>> Copier::read(ReadObjectRequest request) {
  if (const auto pack = parse_stored_pack(request.key)) {
    if (co_await provide(pack->id, true) != pack->version) co_return std::nullopt;
    if (how_ == Packs::kRecalled) {
      const std::shared_ptr<Recollection> known = route_.recall();
      co_return co_await read_object(known->prover.packs(), std::move(request));
    }
  } else {
    const std::string name = request.key.substr(request.key.find('/') + 1);
    const ObjectId id = parse_pack_key(std::string(kPackPrefix) + name).value();
    if (const auto trial = on_trial_.find(id); trial != on_trial_.end()) {
      if (request.part == ReadObjectRequest::Part::kWhole) co_return trial->second;
      if (request.offset + request.length > trial->second.size()) co_return std::nullopt;
      co_return trial->second.slice(request.offset, request.length);
    }
    co_await provide(id, false);
  }
  co_return co_await read_object(route_.to.store, std::move(request));
}

// Groups share packs, so only one copier at a time sees to each.
Task<std::optional<uint32_t>> Copier::provide(PackId id, bool is_pack) {
  while (!versions_.contains(id) && route_.busy.contains(id)) co_await route_.freed.wait();
  if (versions_.contains(id)) co_return versions_.at(id);
  route_.busy.insert(id);
  const Defer release([&] {
    route_.busy.erase(id);
    route_.freed.notify();
  });
  route_.wanted.add(id);
  co_await route_.deleting.acquire();
  const auto version = co_await (is_pack ? provide_pack(id) : provide_object(id));
  co_return versions_[id] = version;
}

Task<std::optional<uint32_t>> Copier::provide_pack(PackId pack) {
  if (pack == kLostPack) co_return std::nullopt;
  const std::shared_ptr<Recollection> known = how_ == Packs::kRecalled ? route_.recall() : nullptr;
  std::optional<uint32_t> version;
  if (known && known->versions.contains(pack)) {
    version = known->versions.at(pack);
  } else {
    version = co_await find_or_copy(pack);
    if (known && known->versions.size() >= kMostRecalled) known->versions.clear();
    if (known) known->versions[pack] = version;
  }
  if (version != 0) partial_.insert(pack);
  if (version) {
    packs_[pack] = *version;
    route_.found.add(pack);
  }
  co_return version;
}

Task<std::optional<uint32_t>> Copier::find_or_copy(PackId pack) {
  std::optional<uint32_t> version;
  ObjectStore& target = route_.to.store;
  if (how_ == Packs::kRefilled) co_await refill(pack);
  try {
    if (co_await look_for(target, pack_key(pack)) != Lookup::kAbsent ||
        co_await has_hollow_note(target, pack))
      version = (co_await fetch_tail(route_.to, pack, Urgency::kMetadata, kShortTail)).version;
  } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it is copied again.
  }
  if (!version) {
    try {
      version = co_await copy_pack(route_, pack);
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): read_back() tells whether that matters.
    }
    if (version != 0) newly_partial_.insert(pack);
  }
  if (version > 0U && co_await has_kept_note(route_.from.store, pack)) {
    // It was rebuilt without some text, and a fuller version may have come back since it was copied.
    if (const auto earlier = co_await copy_earlier_versions(route_, pack, *version); earlier == 0U)
      version = 0;
  }
  co_return version;
}

// Each version has all that the higher ones have.
Task<> Copier::refill(PackId pack) {
  if (!co_await route_.to.store.get(hollow_note_key(pack), Urgency::kMetadata)) co_return;
  route_.refilled.add(pack);
  co_await route_.deleting.acquire();
  try {
    const uint32_t version = (co_await fetch_tail(route_.from, pack, Urgency::kMetadata, kShortTail)).version;
    std::vector<std::string> higher;
    for (uint32_t each = version + 1; each <= kMaxPackVersion; ++each) {
      if (co_await route_.to.store.get_tail(pack_key(pack, each), 1, Urgency::kMetadata))
        higher.push_back(pack_key(pack, each));
    }
    if (higher.empty() && co_await route_.to.store.get_tail(pack_key(pack, version), 1, Urgency::kMetadata))
      co_return;
    co_await copy_pack(route_, pack, version);
    const Defer forget([&] { route_.recollection.reset(); });
    if (!higher.empty()) co_await route_.to.store.remove(std::move(higher));
  } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): read_back() tells whether that matters.
  }
}

Task<std::optional<uint32_t>> Copier::provide_object(ObjectId id) {
  if (co_await look_for(route_.to.store, timeline_key(id)) == Lookup::kSent) co_return 0;
  const auto turn = co_await route_.downloads.acquire();
  const auto content = co_await route_.from.store.get(timeline_key(id), Urgency::kData);
  if (!content) co_return std::nullopt;
  co_await store(id, *content);
  co_return 0;
}

// A page, or the list of points.
Task<> Copier::provide_value(ObjectId id) {
  try {
    open_block(route_.to.key, id, 0, co_await get_object({*this, route_.to.key}, id));
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  const Bytes content = co_await get_object(route_.from, id);
  open_block(route_.to.key, id, 0, content);
  co_await store(id, content);
}

Task<> Copier::store(ObjectId id, Bytes content) {
  co_await route_.to.store.put(timeline_key(id), {content}, Urgency::kData);
  route_.copied_bytes += content.size();
}

}  // namespace varve::mirror
