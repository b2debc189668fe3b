// Which moments of a stretch that 0.4.0 called suspect may lie in a bypass.
#include "history/older_bypass.h"

#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(OlderBypass, OnlyTheQuietEndOfAnOlderStretchIsInDoubt) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto after = [&](Duration pause) -> Task<Timestamp> {
      co_await sleep_for(pause);
      co_return (co_await site.point("g")).time;
    };
    const Timestamp from = co_await after(1s);
    const Timestamp before_write = co_await after(10s);
    co_await site.write("g", 0, noise(100, 1));
    const Timestamp just_after = co_await after(1s);
    const Timestamp quiet = co_await after(10s);
    for (const auto& [name, machine] : site.machines) site.kill(name);  // Its positions leap.
    for (const auto& [name, machine] : site.machines) site.start(name);
    co_await site.save("g", make_record(RecordKind::kChecked, encode(Checked{})));
    const Timestamp to = co_await after(10s);
    co_await site.fill("g", 2);

    const auto direct = store.attach("reader");
    Archive archive({*direct, site.key}, 8 * kMiB);
    Source source(archive, "g");
    const auto catalogue = co_await source.catalogue();
    GroupState state = catalogue->state;
    const auto is_doubted = [&](Timestamp time) -> Task<bool> {
      co_return (co_await find_older_silence(source, *catalogue, state, time)).has_value();
    };
    state.suspect = {{from, to}};
    EXPECT_FALSE(co_await is_doubted(quiet)) << "this release has recorded it";
    state.older_suspect.reset();
    for (int upgraded = 0; upgraded < 2; ++upgraded) {
      EXPECT_TRUE(co_await is_doubted(quiet));
      for (const Timestamp time : {from, before_write, just_after, to})
        EXPECT_FALSE(co_await is_doubted(time));
      state.apply({.position = state.position + 1, .time = state.time + 1ns});
    }
  });
}

}  // namespace
}  // namespace varve::rig
