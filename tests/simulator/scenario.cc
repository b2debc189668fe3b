#include "simulator/scenario.h"

#include <bit>

#include "base/util/bytes.h"

namespace varve::sim {

uint64_t spread(World& world, uint64_t least, uint64_t most) {
  const uint64_t floor = least << world.below(std::bit_width(std::max<uint64_t>(most / least, 1)));
  return std::min(most, floor + world.below(floor));
}

Duration spread(World& world, Duration least, Duration most) {
  return Duration(spread(world, least.count(), most.count()));
}

Scenario Scenario::draw(World& world, uint64_t seed) {
  Scenario plan{.nodes = world.chance(0.6) ? 3 : 4 + world.below(2),
                .hosts = 1 + world.below(3),
                .harm = static_cast<Harm>(world.below(5) / 2),
                .overload = world.chance(0.025),
                .wild_clocks = world.chance(0.05),
                .short_memory = world.chance(0.35),
                .hard_on_hosts = world.chance(0.2),
                .storm = spread(world, 2s, 20s),
                .latency = spread(world, 200us, 20ms),
                .batch_age = spread(world, 100ms, 4s),
                .batch_bytes = spread(world, 64 * kKiB, 4 * kMiB)};
  if (!plan.wild_clocks && !plan.overload && world.chance(0.03)) {
    plan.nodes = 12;
    plan.wrong_clocks = 1 + world.below(5);
  }
  plan.one_wrong_clock = !plan.wild_clocks && plan.wrong_clocks == 0 && world.chance(0.2);
  plan.meddling =
      plan.harm != Harm::kBeyond && !plan.wild_clocks && !plan.one_wrong_clock && world.chance(0.3);
  plan.cloning = world.chance(0.05);
  plan.adoption = !plan.overload && world.chance(0.06);
  plan.absences = !plan.overload && world.chance(0.15);
  plan.compressed = plan.short_memory && !plan.hard_on_hosts && world.chance(0.2);
  const bool three_copies = world.chance(0.25);
  for (size_t count = 1 + world.below(2); plan.groups.size() < count;) {
    GroupPolicy policy{.on_overload = world.chance(0.3) ? OverloadPolicy::kGap : OverloadPolicy::kSlow,
                       .max_stall = spread(world, 300ms, 5s),
                       .copies = three_copies ? 3U : 2U};
    if (plan.short_memory) {
      policy.keep_all = world.between(1s, 6s);
      policy.keep.assign(world.below(2), {2s, 12s});
    }
    const size_t group = plan.groups.size();
    plan.groups.push_back({GroupId{world.random() | 1}, fmt::format("g{}", group), policy});
    for (size_t volume = 0, volumes = 1 + world.below(3); volume < volumes; ++volume) {
      const uint64_t size = plan.overload ? 600 * kKiB
                                          : spread(world, (plan.compressed ? 128 : 8) * kKiB,
                                                   (plan.hard_on_hosts ? 40 : 300) * kKiB);
      const size_t host = plan.volumes.size() < plan.hosts ? plan.volumes.size() : world.below(plan.hosts);
      plan.volumes.push_back({group, host, fmt::format("v{}", volume), size, world.chance(0.3)});
    }
  }
  plan.hosts = std::min(plan.hosts, plan.volumes.size());
  plan.snapshots = !plan.overload && world.chance(0.25);
  plan.bypasses = !plan.meddling && !plan.wild_clocks && world.chance(0.3);
  plan.moves = plan.harm != Harm::kBeyond && !plan.overload && !plan.adoption && !plan.absences &&
               !plan.snapshots && world.chance(0.25);
  plan.commits = seed >= kFirstSeedWithCommits && !plan.overload;
  return plan;
}

std::string Scenario::describe() const {
  constexpr std::array kHarms{"no harm to disks", "harm that the copies cover", "harm beyond the copies"};
  std::string text =
      fmt::format("{} nodes, {}, latency up to {} us{}{}{}", nodes, kHarms.at(static_cast<size_t>(harm)),
                  latency / 1us, overload ? ", overload" : "", wild_clocks ? ", wild clocks" : "",
                  short_memory ? ", short retention" : "");
  if (one_wrong_clock) text += ", one wrong clock";
  if (wrong_clocks > 0) text += fmt::format(", {} wrong clocks", wrong_clocks);
  if (meddling) text += ", meddling";
  if (cloning) text += ", a clone";
  if (adoption) text += ", an adoption";
  if (absences) text += ", absent objects";
  if (snapshots) text += ", memory snapshots";
  if (bypasses) text += ", bypasses";
  if (commits) text += ", commits";
  if (moves) text += ", new disks";
  if (compressed) text += ", compressed data";
  for (const VolumePlan& volume : volumes) {
    const GroupInfo& group = groups[volume.group];
    text += fmt::format("; {}/{} on host{} ({} of {} bytes, {} copies, {})", group.name, volume.name,
                        volume.host, volume.is_device ? "device" : "file", volume.size, group.policy.copies,
                        group.policy.on_overload == OverloadPolicy::kGap ? "gap" : "slow");
  }
  return text;
}

}  // namespace varve::sim
