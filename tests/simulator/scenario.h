// What a seed decides before the run begins.
#pragma once

#include "stored/format/group.h"
#include "world/world.h"

namespace varve::sim {

// How much the faults may destroy.
enum class Harm : uint8_t {
  kNone,     // No disk loses anything that was synced.
  kCovered,  // Fewer nodes do than there are copies, so no saved write may be lost.
  kBeyond,   // Any do. Writes may be lost, but only inside a recorded gap.
};

struct VolumePlan {
  size_t group = 0;
  size_t host = 0;
  std::string name;
  uint64_t size = 0;
  bool is_device = false;
};

// From this seed on, applications commit as databases do, so their splitters write early.
constexpr uint64_t kFirstSeedWithCommits = 1'000'000;

struct Scenario {
  static Scenario draw(World& world, uint64_t seed);

  size_t nodes = 3;
  size_t hosts = 1;
  std::vector<GroupInfo> groups;
  std::vector<VolumePlan> volumes;
  Harm harm = Harm::kNone;
  bool overload = false;       // Hosts write enough to fill the journals.
  bool wild_clocks = false;    // Any number are wrong at once, so nothing need say when a write was made.
  bool short_memory = false;   // Retention ends within the run.
  bool hard_on_hosts = false;  // They crash often, around resizes and slow copies of tiny volumes.
  Duration storm{};            // How long faults go on.
  Duration latency{};          // The longest, of the network and of a sync.
  Duration batch_age{};
  uint64_t batch_bytes = 0;

  // The clocks of this many nodes, a minority, jump about for good. Times must still be true.
  size_t wrong_clocks = 0;

  // One machine at a time is paused with its clocks, or its wall clock jumps. Times must still be true.
  bool one_wrong_clock = false;

  bool meddling = false;  // People put hosts' disks back to snapshots, and write behind the splitters.
  bool cloning = false;   // A copy of a running host is started, before the storm.
  bool adoption = false;  // After the storm, a second cluster adopts the bucket while this one runs on.

  bool absences = false;    // Objects are away for a while, or the bucket goes back.
  bool compressed = false;  // Files are compressed or copied with edits, beside small caches and collections.

  bool snapshots = false;  // After the storm, nodes go back to a snapshot with their memory.
  bool moves = false;      // See mover.h.

  bool bypasses = false;  // Operators tell hosts to go on without the cluster, whether or not it is alive.

  bool commits = false;

  std::string describe() const;
};

// As likely in any order of magnitude as in another, since narrow races and long outages both matter.
uint64_t spread(World& world, uint64_t least, uint64_t most);
Duration spread(World& world, Duration least, Duration most);

template <class Range>
auto& pick(World& world, Range& from) {
  return *std::next(from.begin(), static_cast<ptrdiff_t>(world.below(from.size())));
}

}  // namespace varve::sim
