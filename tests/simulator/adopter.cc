#include "simulator/adopter.h"

#include <spdlog/spdlog.h>

#include "node/collect/jobs.h"

namespace varve::sim {

Adopter::Adopter(Estate& estate) : estate_(estate) {
  for (const char* name : {"new0", "new1"}) nodes_.emplace_back(estate, name, kv_).start();
}

Task<> Adopter::run() {
  World& world = estate_.world;
  co_await sleep_for(spread(world, 100ms, 4s));
  ++estate_.tally.faults;
  spdlog::info("FAULT: another cluster adopts the bucket");
  estate_.excuses.is_adopted = true;
  // An operator tries without --fence first. If the owner's nodes are down just then, that is enough.
  if (world.chance(0.5))
    co_await estate_.attempt(await_job(admin_, AdoptRequest{.spares_live_owner = true}, 15s));
  const auto adopt = [&] { return await_job(admin_, AdoptRequest{}, 15s); };
  if (world.chance(0.3)) {
    co_await estate_.attempt(with_timeout(spread(world, 10ms, 4s), "adopting", adopt()));
    spdlog::info("FAULT: the new cluster loses power");
    for (Machine& node : nodes_) node.power_cut();
    for (Machine& node : nodes_) node.start();
  }
  for (const Instant deadline = now() + 2min; !co_await estate_.attempt(adopt()); co_await sleep_for(1s))
    require(now() < deadline, "the bucket cannot be adopted");
  spdlog::info("the bucket is adopted");
  co_await sleep_for(spread(world, 1s, 25s));
}

Task<> Adopter::collect_and_check() {
  co_await await_job(admin_, CollectRequest{}, 15s);
  ++estate_.tally.collections;
  const CheckReport report = co_await await_job(admin_, CheckRequest{.read_data = true}, 15s);
  for (const Damage& damage : report.damage)
    require(false, "after an adoption, a check finds damage in {}: {}", damage.key, damage.what);
}

}  // namespace varve::sim
