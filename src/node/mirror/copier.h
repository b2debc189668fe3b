// Gives a bucket what timelines need, from another that has the same key.
//
// What is needed is what the collector's own walk and trace ask for, when they read the target. Nothing here
// rests on a listing, and nothing is replaced unless it is damaged and its replacement is sound.
#pragma once

#include "node/collect/marks.h"
#include "node/mirror/prover.h"
#include "stored/timeline/walk.h"

namespace varve::mirror {

// What steps have learnt of the target's packs. A database's new writes lean on nearly all its older packs,
// and each step would ask for them again.
struct Recollection {
  Recollection(Bucket target, Scratch scratch) : prover(target, std::move(scratch)) {}

  Prover prover;
  std::map<PackId, std::optional<uint32_t>> versions;
  Instant versions_until = Instant::min();
};

// What the copiers between two buckets share.
struct Route {
  Bucket from;
  Bucket to;
  Scratch scratch;
  uint64_t copied_bytes = 0;
  ObjectSet wanted;       // All that they have asked for, since its owner last emptied it.
  ObjectSet refilled;     // Those of them whose fuller versions may have come to be needed again.
  Semaphore deleting{1};  // Whoever holds it may delete what is not `wanted`.
  Semaphore downloads{32};
  std::set<PackId> busy;
  Signal freed;
  std::set<GroupId> groups;  // Those whose history the target has. An audit finds them all.
  ObjectSet found;           // Every pack that a copier has taken the target to have.

  // Whoever deletes a pack resets it, before letting go of `deleting`.
  std::shared_ptr<Recollection> recollection;
  std::shared_ptr<Recollection> recall();
};

// Verifies and copies that version, or else any, and returns which. Throws PackError if there is no sound
// one.
Task<uint32_t> copy_pack(Route& route, PackId pack, std::optional<uint32_t> only = {});

// Copies each version before `below` of which the target has no sound one. Returns the lowest of those.
Task<std::optional<uint32_t>> copy_earlier_versions(Route& route, PackId pack, uint32_t below);

// It remembers what it has found, so each serves one attempt.
class Copier : ReadingStore {
 public:
  enum class Packs : uint8_t {
    kRecalled,  // It goes by the route's recollection, and adds to it.
    kAskedFor,
    kRefilled,  // Also, one that the target has hollowed is replaced by the source's, if that is another
                // version.
  };

  explicit Copier(Route& route, Packs how = Packs::kAskedFor) : route_(route), how_(how) {}

  // The timeline's own objects. The target must have all that `after`, an earlier state of it, needs. Throws
  // kDamaged if it cannot be walked, or unless `despite_losses` if neither bucket has one of them.
  Task<> copy_timeline(Timeline timeline, std::optional<Timeline> after, bool despite_losses = false);

  // The same for the whole of each, side by side.
  Task<> copy_timelines(const std::vector<Timeline>& timelines);

  // The packs that those timelines name, and their bases.
  Task<> copy_packs();

  // Throws kDamaged unless the target, as it is after those, serves what was written after `after`.
  Task<> read_back(Timeline timeline, std::optional<Timeline> after);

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
  Task<std::optional<uint32_t>> find_or_copy(PackId pack);
  Task<std::optional<uint32_t>> provide_object(ObjectId id);
  Task<> refill(PackId pack);
  Task<> provide_value(ObjectId id);
  Task<> store(ObjectId id, Bytes content);

  Route& route_;
  Packs how_;
  Marks marks_{16 * kMiB, 0};
  Semaphore marking_{1};
  std::map<PackId, std::optional<uint32_t>> versions_;  // In the target.
  std::map<ObjectId, Bytes> on_trial_;                  // Read in place of the target's damaged ones.
  std::map<PackId, uint32_t> packs_;
  std::set<PackId> partial_;
  std::set<PackId> newly_partial_;
};

}  // namespace varve::mirror
