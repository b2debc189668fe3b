#include "history/lasting.h"

namespace varve {
namespace {

constexpr Duration kLogPatience = 15s;
constexpr Duration kSplitterPatience = 10s;

}  // namespace

bool is_settled_for_good(const GroupState& state, Timestamp moment) {
  // A move sets `clean_at` too, but is no word of a splitter.
  const auto has_spoken = [&](const auto& entry) {
    const VolumeState& volume = entry.second;
    return volume.attached && volume.former_host.empty() && volume.clean_at >= moment;
  };
  return std::ranges::all_of(state.volumes, has_spoken) && state.settled_until() >= moment;
}

Task<> require_lasting_present(ClusterClient& cluster, std::string group, std::string danger) {
  std::optional<Timestamp> present;
  for (const Instant deadline = now() + kSplitterPatience; now() < deadline; co_await sleep_for(100ms)) {
    const GroupState state = (co_await cluster.call_leader(group, LogStatusRequest{}, kLogPatience)).state;
    present = present.value_or(state.time);
    if (!state.is_protected()) break;
    for (const auto& [id, volume] : state.volumes) {
      if (!volume.unchecked_since) continue;
      throw Error(ErrorCode::kFailed,
                  "the disk of {0}/{1} is still being checked, so {2}. Run `varve wait {0} --checked` first",
                  group, volume.name, danger);
    }
    if (is_settled_for_good(state, *present)) co_return;
  }
  throw Error(ErrorCode::kFailed,
              "{0} is not fully protected now, so {1}. Start all of its splitters, or retire their volumes, "
              "and run `varve wait {0} --protected` first",
              group, danger);
}

}  // namespace varve
