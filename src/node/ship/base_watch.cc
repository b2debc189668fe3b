#include "node/ship/base_watch.h"

#include <spdlog/spdlog.h>

#include "stored/pack/pack_file.h"

namespace varve {
namespace {

// Each verdict costs two requests or a download. See journal/bugs/new-writes-lean-on-a-rotten-base.md.
constexpr Duration kVerdictLasts = 6h;
constexpr Duration kTryAgainAfter = 10min;
constexpr size_t kMostAtOnce = 32;
constexpr size_t kMostKnown = 100'000;
constexpr double kDownloadsAtOnce = 8 * kMiB;
constexpr double kDownloadRate = 16 * kKiB;

constexpr Duration kPatience = 5s;

}  // namespace

BaseWatch::BaseWatch(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten)
    : bucket_(bucket),
      condemned_(condemned),
      on_rotten_(std::move(on_rotten)),
      downloads_(kDownloadRate, kDownloadsAtOnce) {}

void BaseWatch::begin(const std::string& group, const std::set<PackId>& bases) {
  if (due_.size() > kMostKnown) due_.clear();
  std::vector<PackId> packs;
  for (const PackId pack : bases) {
    if (awaited_until_.size() == kMostAtOnce) break;
    if ((due_.contains(pack) && now() < due_.at(pack)) || condemned_.objects().contains(pack)) continue;
    if (!awaited_until_.emplace(pack, now() + kPatience).second) continue;
    due_[pack] = now() + kTryAgainAfter;
    packs.push_back(pack);
  }
  if (!packs.empty()) tasks_.spawn(verify(group, std::move(packs)));
}

Task<> BaseWatch::wait_for(const std::set<PackId>& bases) {
  for (const PackId pack : bases) {
    while (awaited_until_.contains(pack) && now() < awaited_until_.at(pack))
      co_await changed_.wait_for(awaited_until_.at(pack) - now());
  }
}

Task<> BaseWatch::verify(std::string group, std::vector<PackId> packs) {
  std::vector<std::string> keys;
  keys.reserve(packs.size());
  for (const PackId pack : packs) keys.push_back(pack_key(pack));
  try {
    const std::vector<ListedObject> sound = co_await bucket_.store.verify_in_place(std::move(keys));
    for (const PackId pack : packs) {
      if (std::ranges::count(sound, pack_key(pack), &ListedObject::key) > 0) {
        due_[pack] = now() + kVerdictLasts;
      } else {
        co_await download(group, pack);
      }
    }
  } catch (const Error& error) {
    spdlog::debug("bases of {} are verified later: {}", group, error.what());
  }
  for (const PackId pack : packs) awaited_until_.erase(pack);
  changed_.notify();
}

// One that is absent is left to the commit's proof of the bucket.
Task<> BaseWatch::download(const std::string& group, PackId pack) {
  {
    const auto alone = co_await downloading_.acquire();
    if (downloads_.refill(now()) <= 0) co_return;
    try {
      const auto object = co_await of_pack(pack, bucket_.store.get(pack_key(pack), Urgency::kData));
      if (!object) co_return;
      downloads_.take(static_cast<double>(object->size()));
      co_await verify_pack(bucket_.key, pack, *object);
      due_[pack] = now() + kVerdictLasts;
      co_return;
    } catch (const PackError& error) {
      spdlog::warn("new writes will not lean on {}", error.what());
    }
  }
  due_.erase(pack);  // Until it is condemned, every commit must meet it again.
  ObjectSet rotten;
  rotten.add(pack);
  co_await condemned_.add(std::move(rotten));
  if (on_rotten_) on_rotten_(group, pack);
}

}  // namespace varve
