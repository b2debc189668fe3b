// An operator's `varve bypass`, mostly on a host that a live cluster cannot hear.
#include <spdlog/spdlog.h>

#include "simulator/nemesis.h"

namespace varve::sim {

Task<> Nemesis::bypass() {
  HostMachine& host = pick(world_, hosts_);
  const bool is_cut_off = world_.chance(0.8);
  spdlog::info("FAULT: {} is {}told to bypass the cluster", host.name(), is_cut_off ? "cut off, and " : "");
  if (!is_cut_off) co_return host.order_bypass();
  ++network_faults_;
  silence(host);
  co_await sleep_for(spread(world_, 1ms, 2s));
  host.order_bypass();
  co_await sleep_for(world_.between(1500ms, 10s));
  spdlog::info("FAULT ENDS: the network heals");
  estate_.network.heal();
  --network_faults_;
}

Task<> Nemesis::note_ends_of_bypasses() {
  for (;; co_await sleep_for(300ms)) {
    for (const GroupInfo& group : estate_.plan.groups) {
      if (!estate_.excuses.is_bypassed_after(group.name, world_.true_time())) continue;
      const auto log = co_await estate_.attempt(
          estate_.admin.call_leader(group.name, LogStatusRequest{.quick = true}, 1s));
      if (!log || !log->state.is_protected() || log->state.gaps.empty()) continue;
      for (Excuses::Bypass& bypass : estate_.excuses.bypasses) {
        if (bypass.group == group.name && log->state.gaps.back().to > bypass.order.to)
          bypass.ended = std::min(bypass.ended, world_.true_time());
      }
    }
  }
}

}  // namespace varve::sim
