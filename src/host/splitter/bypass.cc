#include "host/splitter/bypass.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "host/splitter/volume.h"
#include "stored/format/bypass_rule.h"

namespace varve::splitter {
namespace {

using Kind = BypassOutcome::Kind;
using Group = std::vector<Protection*>;

// A volume that is still starting may be slow for reasons of its own, so the others speak for the log.
Task<bool> log_answers(const Group& group) {
  Group served;
  std::ranges::copy_if(group, std::back_inserter(served), &Protection::takes_writes);
  size_t answered = 0;
  const Group& asked = served.empty() ? group : served;
  co_await race(sleep_for(kWaitBeforeBypass),
                parallel_for(asked.size(), asked.size(), [&](size_t index) -> Task<> {
                  co_await asked[index]->until_log_answers();
                  ++answered;
                }));
  co_return answered == asked.size();
}

// If one volume went on alone while another went on logging, history would have a mix that never was.
BypassOutcome judge(const Group& group) {
  const auto objects = [](const Protection* volume) {
    return volume->takes_writes() && !volume->may_bypass();
  };
  if (std::ranges::any_of(group, objects)) {
    return {
        Kind::kRefused,
        "the group has volumes that this splitter does not serve, or had when it last heard. If those went "
        "on, history would show their writes without this host's. Such a group must consent beforehand, "
        "with `varve group set --on-overload gap --max-stall 24h`. While a node and etcd can be reached, "
        "`--on-overload gap` frees its writes too"};
  }
  if (std::ranges::none_of(group, &Protection::may_bypass)) {
    return {Kind::kRefused,
            "its volumes have not reached the cluster since this splitter started, and it may be an old "
            "snapshot's. To go on anyway, stop the splitter and use the primaries directly. They are then "
            "copied in full. A group with `--on-overload gap --max-stall 24h` starts alone"};
  }
  return {Kind::kBypassed};
}

}  // namespace

Task<BypassOutcomes> bypass_logs(Host& host, std::vector<Volume*> volumes, std::string user) {
  co_await host.bypasses.open();
  std::map<std::string, Group> groups;
  for (Volume* volume : volumes) {
    if (!volume->has_ended()) groups[volume->name().group].push_back(&volume->protection());
  }
  BypassOutcomes outcomes;
  std::multiset<std::string>& ordered = host.bypasses.ordered;
  std::set<std::string> spared;
  for (const auto& [name, group] : groups) ordered.insert(name);
  const Defer ended([&] {
    for (const auto& [name, group] : groups) {
      if (!spared.contains(name)) ordered.extract(name);
    }
  });
  co_await parallel_for(groups.size(), groups.size(), [&](size_t index) -> Task<> {
    const auto& [name, group] = *std::next(groups.begin(), static_cast<ptrdiff_t>(index));
    const bool answers = co_await log_answers(group);
    outcomes[name] = answers ? BypassOutcome{Kind::kNotNeeded} : judge(group);
    if (outcomes[name].kind == Kind::kBypassed) co_return;
    spared.insert(name);  // Its writes must not wait for the other groups' verdicts.
    ordered.extract(name);
  });

  BypassAct act{runtime().wall_time(), std::move(user)};
  std::map<std::string, Timestamp> log_times;
  for (const auto& [name, group] : groups) {
    if (outcomes[name].kind != Kind::kBypassed) continue;
    std::optional<Timestamp> time;
    for (const Protection* volume : group) time = std::max(time, volume->log_time());
    log_times[name] = time.value_or(Timestamp::max());
    act.groups.push_back(name);
  }
  if (act.groups.empty()) co_return outcomes;
  co_await host.bypasses.record(act, log_times, [&](const std::string& name) {
    outcomes[name] = judge(groups[name]);  // The log may have spoken during the save.
    if (outcomes[name].kind != Kind::kBypassed) return false;
    spdlog::warn("{}: {:?} has ordered a bypass: going on alone, inside a gap", name, act.user);
    for (Volume* volume : volumes) {
      if (volume->name().group == name) volume->protection().go_alone();
    }
    return true;
  });
  co_return outcomes;
}

}  // namespace varve::splitter
