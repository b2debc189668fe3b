// Gives a bucket what timelines need, from another that has the same key.
//
// What is needed is what the collector's own walk and trace ask for, when they read the target. Nothing here
// rests on a listing, and nothing is replaced unless it is damaged and its replacement is sound.
#pragma once

#include "history/reading_store.h"
#include "node/collect/marks.h"
#include "stored/timeline/walk.h"

namespace varve::mirror {

// What the copiers between two buckets share.
struct Route {
  Bucket from;
  Bucket to;
  uint64_t copied_bytes = 0;
  ObjectSet wanted;       // All that they have asked for, since its owner last emptied it.
  ObjectSet refilled;     // Those of them whose fuller versions may have come to be needed again.
  Semaphore deleting{1};  // Whoever holds it may delete what is not `wanted`.
  Semaphore downloads{32};
  std::set<PackId> busy;
  Signal freed;
  std::set<GroupId> groups;  // Those whose history the target has. An audit finds them all.
};

struct StoredPack {
  PackId id;
  uint32_t version = 0;
};
std::optional<StoredPack> parse_stored_pack(std::string_view key);

// Verifies and copies that version, or else any, and returns which. Throws PackError if there is no sound
// one.
Task<uint32_t> copy_pack(Route& route, PackId pack, std::optional<uint32_t> only = {});

// Copies each version before `below` of which the target has no sound one. Returns the lowest of those.
Task<std::optional<uint32_t>> copy_earlier_versions(Route& route, PackId pack, uint32_t below);

// Reads every retained piece, of those written after `after`, that may lean on `doubted`. Throws kDamaged
// unless each is exact.
Task<> read_back(Bucket bucket, Timeline timeline, std::optional<Timeline> after, std::set<PackId> doubted);

// It remembers what it has found, so each serves one attempt.
class Copier : ReadingStore {
 public:
  // With `refills`, a pack that the target has hollowed is replaced by the source's, if that is another
  // version.
  explicit Copier(Route& route, bool refills = false) : route_(route), refills_(refills) {}

  // The timeline's own objects. The target must have all that `after`, an earlier state of it, needs. Throws
  // kDamaged if it cannot be walked, or unless `despite_losses` if neither bucket has one of them.
  Task<> copy_timeline(Timeline timeline, std::optional<Timeline> after, bool despite_losses = false);

  // The same for the whole of each, side by side.
  Task<> copy_timelines(const std::vector<Timeline>& timelines);

  // The packs that those timelines name, and their bases.
  Task<> copy_packs();

  // What the target has of each object that was asked for, and of the packs alone.
  const std::map<PackId, std::optional<uint32_t>>& versions() const { return versions_; }
  const std::map<PackId, uint32_t>& packs() const { return packs_; }

  // A pack is absent or hollowed either rightly, or by a loss, or for a later catalogue. Only reading tells.
  const std::set<PackId>& partial() const { return partial_; }
  // Those of them that the target did not have before.
  const std::set<PackId>& newly_partial() const { return newly_partial_; }

 private:
  using Losses = std::map<ObjectId, std::string>;

  Task<> provide_values(const Timeline& timeline, const std::optional<Timeline>& after);
  Task<Losses> walk(const Timeline& timeline, const std::optional<Timeline>& after);
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;
  Task<std::optional<uint32_t>> provide(PackId id, bool is_pack);
  Task<std::optional<uint32_t>> provide_pack(PackId pack);
  Task<std::optional<uint32_t>> provide_object(ObjectId id);
  Task<> refill(PackId pack);
  Task<> provide_value(ObjectId id);
  Task<> store(ObjectId id, Bytes content);

  Route& route_;
  bool refills_;
  Marks marks_{16 * kMiB, 0};
  Semaphore marking_{1};
  std::map<PackId, std::optional<uint32_t>> versions_;  // In the target.
  std::map<ObjectId, Bytes> on_trial_;                  // Read in place of the target's damaged ones.
  std::map<PackId, uint32_t> packs_;
  std::set<PackId> partial_;
  std::set<PackId> newly_partial_;
};

}  // namespace varve::mirror
