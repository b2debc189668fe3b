// What one group or one node cannot or need not ship must not use up the journals of the others.
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

// Writes at about 1 MB/s, and returns the longest wait.
Task<Duration> write_steadily(Site& site, std::string group, Duration period) {
  Duration longest{};
  for (const Instant end = now() + period; now() < end; co_await sleep_for(60ms)) {
    const Instant began = now();
    co_await site.write(group, 0, noise(64 * kKiB, runtime().random()));
    longest = std::max(longest, now() - began);
  }
  co_return longest;
}

TEST(JournalRoom, IdleGroupsDoNotHoldIt) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    const std::vector<std::string> idle = {"idle1", "idle2", "idle3"};
    co_await site.create("busy");
    for (const std::string& group : idle) co_await site.create(group);
    co_await sleep_for(15min);
    Scope checking;
    checking.spawn(repeat("checking", 200ms, [&]() -> Task<> {
      for (const std::string& group : idle)
        co_await site.save(group, make_record(RecordKind::kChecked, encode(Checked{})));
    }));
    EXPECT_LT(co_await write_steadily(site, "busy", 1min), 500ms);
  });
}

}  // namespace
}  // namespace varve::rig
