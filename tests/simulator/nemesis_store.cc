// The faults in which the bucket lacks objects for a while. All of them come back, so they excuse no loss.
#include <spdlog/spdlog.h>

#include "simulator/nemesis.h"

namespace varve::sim {
namespace {

constexpr size_t kBucketsKept = 6;

}  // namespace

Task<> Nemesis::keep_old_buckets() {
  while (true) {
    (old_buckets_.size() < kBucketsKept ? old_buckets_.emplace_back() : pick(world_, old_buckets_)) =
        estate_.store.objects();
    co_await sleep_for(spread(world_, 50ms, 4s));
  }
}

// Returns false if objects are away already.
bool Nemesis::begin_absence() {
  Windows& spells = estate_.excuses.objects_away;
  if (!spells.empty() && spells.back().to == Timestamp::max()) return false;
  spells.push_back({world_.true_time()});
  return true;
}

void Nemesis::end_absence() {
  spdlog::info("FAULT ENDS: the bucket has its objects");
  estate_.excuses.objects_away.back().to = world_.true_time();
}

Task<> Nemesis::hide_objects() {
  if (!begin_absence()) co_return;
  static constexpr std::array<std::string_view, 5> kFolders{"packs/", "packs/", "timelines/", "catalogues/",
                                                            ""};
  const std::string_view folder = pick(world_, kFolders);
  const double share = world_.chance(0.5) ? 0.1 : 0.5;
  const bool are_refused = world_.chance(0.3);
  Objects away;
  for (const auto& object : estate_.store.objects()) {
    if (!object.first.starts_with(folder) || !world_.chance(share)) continue;
    spdlog::info("FAULT: {} is {}", object.first, are_refused ? "refused" : "away");
    away.insert(object);
  }
  for (const auto& [key, content] : away) {
    estate_.excuses.note_away(key);
    are_refused ? void(estate_.store.faults().archived.insert(key))
                : void(estate_.store.objects().erase(key));
  }
  co_await linger();
  estate_.store.faults().archived.clear();
  if (!are_refused) estate_.store.objects().merge(away);
  end_absence();
}

// To an old copy, into which the operator later copies what it lacks. Or the store runs without its disk, and
// what it takes meanwhile is gone when that is back.
Task<> Nemesis::turn_bucket_back() {
  if (old_buckets_.empty() || !begin_absence()) co_return;
  Objects& objects = estate_.store.objects();
  // Until the cluster has used the bucket, an empty one is as good, and what is shipped to it would be lost.
  const bool is_used = std::ranges::any_of(
      objects, [](const auto& object) { return object.first.starts_with("catalogues/roster/0"); });
  const bool is_empty = is_used && world_.chance(0.3);
  spdlog::info("FAULT: the bucket {}", is_empty ? "is empty" : "goes back");
  Objects whole = std::exchange(objects, is_empty ? Objects{} : pick(world_, old_buckets_));
  for (const auto& [key, content] : whole) {
    if (!objects.contains(key)) estate_.excuses.note_away(key);
  }
  if (is_empty && world_.chance(0.5)) {  // The upload of the label or of a stamp is delivered once more.
    std::vector<std::pair<std::string, Bytes>> proofs;
    std::ranges::copy_if(whole, std::back_inserter(proofs), [](const auto& object) {
      return object.first.starts_with("owners/") || object.first.find("stamp-") != std::string::npos;
    });
    if (!proofs.empty()) objects.insert(pick(world_, proofs));
  }
  estate_.excuses.old_buckets.push_back({world_.true_time()});
  co_await linger();
  for (const auto& [key, content] : objects) {
    if (is_empty && key.starts_with("catalogues/") && !whole.contains(key))
      estate_.excuses.lost_catalogues.push_back({key.substr(0, key.find('-'))});
  }
  is_empty ? void(objects = std::move(whole)) : objects.merge(whole);
  estate_.excuses.old_buckets.back().to = world_.true_time();
  end_absence();
}

}  // namespace varve::sim
