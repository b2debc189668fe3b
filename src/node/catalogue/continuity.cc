#include "node/catalogue/continuity.h"

#include <spdlog/spdlog.h>

#include "clients/s3/answers.h"
#include "node/catalogue/condemned.h"
#include "stored/catalogue/layout.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kObjectsAtOnce = 64;
constexpr size_t kLatestCommits = 16;
constexpr Duration kPeerPatience = 3s;
constexpr size_t kDrawnObjects = 16;

// A timeline's root names only what is needed. A last commit's objects may have been freed since.
Task<KeysById> load_needed_objects(Kv& kv) {
  const auto records = co_await load_all<CatalogueRecord>(kv, catalogue_key(""));
  Condemned condemned(kv);
  co_await condemned.refresh();
  KeysById keys;
  for (const CatalogueRecord& record : records) {
    if (record.catalogue.deleted) continue;
    const auto add = [&](ObjectId id) { keys[id] = timeline_key(id); };
    const Timeline& timeline = record.catalogue.timeline;
    for (const PageRef& page : timeline.pages) add(page.id);
    for (const LayerRef& layer : timeline.open.base.layers) add(layer.root.object);
    for (const SegmentRef& segment : timeline.open.segments) add(segment.id);
    for (const PackId pack : record.objects.packs) {
      if (!condemned.objects().contains(pack)) keys[pack] = pack_key(pack);
    }
  }
  co_return keys;
}

}  // namespace

Task<bool> has_object(Bucket bucket, std::string key) {
  co_return co_await look_for(bucket.store, std::move(key)) != Lookup::kAbsent;
}

Task<KeysById> find_missing(NewObjects objects, std::function<Task<bool>(std::string key)> has) {
  std::vector<std::pair<ObjectId, std::string>> all;
  for (const PackId pack : objects.packs) all.emplace_back(pack, pack_key(pack));
  for (const ObjectId object : objects.timelines) all.emplace_back(object, timeline_key(object));
  KeysById missing;
  co_await parallel_for(all.size(), kObjectsAtOnce, [&](size_t index) -> Task<> {
    if (!co_await has(all[index].second)) missing.insert(all[index]);
  });
  co_return missing;
}

// An object is condemned before it is deleted or hollowed, so the list is read second.
Task<KeysById> find_lost(Kv& kv, Bucket bucket, CatalogueRecord record) {
  if (record.catalogue.deleted) co_return KeysById();
  KeysById missing = co_await find_missing(std::move(record.objects), std::bind_front(has_object, bucket));
  if (missing.empty()) co_return missing;
  Condemned condemned(kv);
  co_await condemned.refresh();
  std::erase_if(missing, [&](const auto& entry) { return condemned.objects().contains(entry.first); });
  co_return missing;
}

Task<> require_objects(Kv& kv, Bucket bucket, CatalogueRecord record) {
  const KeysById lost = co_await find_lost(kv, bucket, record);
  if (lost.empty()) co_return;
  throw Error(ErrorCode::kFailed,
              "the bucket lacks the last commit of {}, such as {}: it has gone back to an earlier state, or "
              "`store.url` names an old copy of it; put the objects back or correct the address, or else run "
              "`varve check`, which gives them up and heals what it can",
              record.catalogue.group.name, lost.begin()->second);
}

// A committed catalogue may be on its way, but its objects and the one before are not.
Task<bool> lacks_latest_commits(Kv& kv, Bucket bucket) {
  std::vector<CatalogueRecord> records = co_await load_all<CatalogueRecord>(kv, catalogue_key(""));
  std::ranges::sort(records, std::greater(),
                    [](const CatalogueRecord& each) { return each.catalogue.state.time; });
  bool lacks = false;
  co_await parallel_for(std::min(records.size(), kLatestCommits), kLatestCommits,
                        [&](size_t index) -> Task<> {
                          const Catalogue& catalogue = records[index].catalogue;
                          const Series series = catalogue_series(bucket, catalogue.group.name);
                          if (!has_predecessor(catalogue.sequence) ||
                              co_await has_object(bucket, series.key_of(catalogue.sequence)) ||
                              co_await has_object(bucket, series.copy_key_of(catalogue.sequence)))
                            co_return;
                          if (!co_await has_object(bucket, series.key_of(catalogue.sequence - 1)) ||
                              !(co_await find_lost(kv, bucket, records[index])).empty())
                            lacks = true;
                        });
  co_return lacks;
}

Task<Witness> find_witness(Kv& kv, Bucket bucket) {
  Witness witness;
  for (const CatalogueRecord& record : co_await load_all<CatalogueRecord>(kv, catalogue_key(""))) {
    const Span& open = record.catalogue.timeline.open;
    std::vector<std::string> keys;
    for (const LayerRef& layer : open.base.layers) keys.push_back(timeline_key(layer.root.object));
    if (!open.segments.empty()) keys.push_back(timeline_key(open.segments.front().id));
    for (const PackId pack : record.objects.packs) keys.push_back(pack_key(pack));
    for (const ObjectId object : record.objects.timelines) keys.push_back(timeline_key(object));
    for (const std::string& key : keys) {
      if (co_await has_object(bucket, key)) co_return Witness{key};
    }
    if (!witness.is_lacking) witness.is_lacking = !(co_await find_lost(kv, bucket, record)).empty();
  }
  co_return witness;
}

Task<bool> shows_most_history(Kv& kv, Bucket bucket) {
  std::vector<std::string> keys;
  for (auto& [id, key] : co_await load_needed_objects(kv)) keys.push_back(std::move(key));
  const size_t drawn = std::min(keys.size(), kDrawnObjects);
  for (size_t index = 0; index < drawn; ++index)
    std::swap(keys[index], keys[index + (runtime().random() % (keys.size() - index))]);
  size_t found = 0;
  co_await parallel_for(drawn, kDrawnObjects, [&](size_t index) -> Task<> {
    if (co_await has_object(bucket, keys[index])) ++found;
  });
  co_return 2 * found > drawn;
}

Task<OtherNodes::Votes> OtherNodes::compare(std::string key, bool is_present) const {
  std::vector<Address> others;
  for (const auto& [name, node] : directory.nodes().all()) {
    if (name != self) others.push_back(node.address);
  }
  Votes votes;
  size_t waiting = others.size();
  Signal answered;
  Scope asking;
  for (const Address& node : others) {
    asking.spawn([&]() -> Task<> {
      try {
        const bool has_it = co_await rpc.call(node, HasObjectRequest{key}, kPeerPatience);
        ++(has_it == is_present ? votes.same : votes.other);
      } catch (const Error& error) {
        spdlog::debug("asking {} about {}: {}", node, key, error.what());
      }
      --waiting;
      answered.notify();
    });
  }
  while (waiting > 0 && votes.same < votes.other + waiting) co_await answered.wait();
  co_return votes;
}

Error OtherNodes::disagreement() const {
  return {ErrorCode::kFailed,
          "{} does not see the same bucket as most other nodes: give all nodes the same `store.url`, in "
          "cluster.toml too, and restart those that had another",
          self};
}

}  // namespace varve
