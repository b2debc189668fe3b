#include "node/ship/base_watch.h"

#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"
#include "base/util/token_bucket.h"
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
constexpr size_t kPacksInMemory = 8;

constexpr Duration kPatience = 5s;

class Verifier : public BaseWatch {
 public:
  Verifier(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten)
      : bucket_(bucket), condemned_(condemned), on_rotten_(std::move(on_rotten)) {}

 protected:
  enum class Verdict : uint8_t { kSound, kAbsent, kRotten };

  bool is_condemned(PackId pack) const { return condemned_.objects().contains(pack); }

  Task<std::set<PackId>> find_sound_in_place(const std::vector<PackId>& packs) {
    std::vector<std::string> keys;
    keys.reserve(packs.size());
    for (const PackId pack : packs) keys.push_back(pack_key(pack));
    std::set<PackId> sound;
    for (const ListedObject& object : co_await bucket_.store.verify_in_place(std::move(keys)))
      sound.insert(parse_pack_key(object.key).value());
    co_return sound;
  }

  Task<Verdict> download(PackId pack, uint64_t& bytes) {
    try {
      const auto object = co_await of_pack(pack, bucket_.store.get(pack_key(pack), Urgency::kData));
      if (!object) co_return Verdict::kAbsent;
      bytes += object->size();
      co_await verify_pack(bucket_.key, pack, *object);
      co_return Verdict::kSound;
    } catch (const PackError& error) {
      spdlog::warn("new writes will not lean on {}", error.what());
    }
    co_return Verdict::kRotten;
  }

  Task<> condemn(const std::string& group, PackId pack, Verdict verdict) {
    ObjectSet unusable;
    unusable.add(pack);
    co_await condemned_.add(std::move(unusable));
    if (verdict == Verdict::kRotten && on_rotten_) on_rotten_(group, pack);
  }

 private:
  Bucket bucket_;
  Condemned& condemned_;
  OnRottenBase on_rotten_;
};

class NowAndThen : public Verifier {
 public:
  using Verifier::Verifier;

  void begin(const std::string& group, const std::set<PackId>& bases) override {
    if (due_.size() > kMostKnown) due_.clear();
    std::vector<PackId> packs;
    for (const PackId pack : bases) {
      if (awaited_until_.size() == kMostAtOnce) break;
      if ((due_.contains(pack) && now() < due_.at(pack)) || is_condemned(pack)) continue;
      if (!awaited_until_.emplace(pack, now() + kPatience).second) continue;
      due_[pack] = now() + kTryAgainAfter;
      packs.push_back(pack);
    }
    if (!packs.empty()) tasks_.spawn(verify(group, std::move(packs)));
  }

  Task<> wait_for(Commit commit) override {
    if (commit.is_starving) co_return;
    for (const PackId pack : commit.bases) {
      while (awaited_until_.contains(pack) && now() < awaited_until_.at(pack))
        co_await changed_.wait_for(awaited_until_.at(pack) - now());
    }
  }

 private:
  Task<> verify(std::string group, std::vector<PackId> packs) {
    try {
      const std::set<PackId> sound = co_await find_sound_in_place(packs);
      for (const PackId pack : packs) {
        if (sound.contains(pack)) {
          due_[pack] = now() + kVerdictLasts;
        } else {
          co_await download_if_allowed(group, pack);
        }
      }
    } catch (const Error& error) {
      spdlog::debug("bases of {} are verified later: {}", group, error.what());
    }
    for (const PackId pack : packs) awaited_until_.erase(pack);
    changed_.notify();
  }

  // One that is absent is left to the commit's proof of the bucket.
  Task<> download_if_allowed(const std::string& group, PackId pack) {
    {
      const auto alone = co_await downloading_.acquire();
      if (downloads_.refill(now()) <= 0) co_return;
      uint64_t bytes = 0;
      const Verdict verdict = co_await download(pack, bytes);
      downloads_.take(static_cast<double>(bytes));
      if (verdict == Verdict::kSound) due_[pack] = now() + kVerdictLasts;
      if (verdict != Verdict::kRotten) co_return;
    }
    due_.erase(pack);  // Until it is condemned, every commit must meet it again.
    co_await condemn(group, pack, Verdict::kRotten);
  }

  std::map<PackId, Instant> due_;
  std::map<PackId, Instant> awaited_until_;  // Those that have begun.
  TokenBucket downloads_{kDownloadRate, kDownloadsAtOnce};
  Semaphore downloading_{1};
  Signal changed_;
  Scope tasks_;
};

class EveryCommit : public Verifier {
 public:
  using Verifier::Verifier;

  // Commits take turns, so that the groups of a batch share its verdicts.
  Task<> wait_for(Commit commit) override {
    if (commit.bases.empty()) co_return;
    const auto alone = co_await turn_.acquire();
    if (sound_at_.size() > kMostKnown) sound_at_.clear();
    std::vector<PackId> packs;
    for (const PackId pack : commit.bases) {
      if (!sound_at_.contains(pack) || sound_at_.at(pack) <= commit.saved) packs.push_back(pack);
    }
    if (packs.empty()) co_return;
    const Instant began = now();
    const std::set<PackId> sound = co_await find_sound_in_place(packs);
    uint64_t bytes = 0;
    co_await parallel_for(packs.size(), kPacksInMemory, [&](size_t index) -> Task<> {
      const PackId pack = packs[index];
      Verdict verdict = Verdict::kSound;
      if (!sound.contains(pack)) verdict = co_await download(pack, bytes);
      if (verdict != Verdict::kSound) co_return co_await condemn(commit.group, pack, verdict);
      sound_at_[pack] = began;
    });
  }

 private:
  std::map<PackId, Instant> sound_at_;  // When the read began that found it so.
  Semaphore turn_{1};
};

}  // namespace

std::unique_ptr<BaseWatch> watch_now_and_then(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten) {
  return std::make_unique<NowAndThen>(bucket, condemned, std::move(on_rotten));
}

std::unique_ptr<BaseWatch> watch_every_commit(Bucket bucket, Condemned& condemned, OnRottenBase on_rotten) {
  return std::make_unique<EveryCommit>(bucket, condemned, std::move(on_rotten));
}

}  // namespace varve
