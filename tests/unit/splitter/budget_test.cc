#include "host/nbd/budget.h"

#include <gtest/gtest.h>

#include "base/runtime/scope.h"
#include "world/world.h"

namespace varve::nbd {
namespace {

constexpr size_t kLargest = 32 * kMiB;

TEST(Budget, APausedClientStopsNoOtherVolumesLargeRequestsButAStalledLogDoes) {
  for (const std::string_view held : {"unread replies", "half of each write", "whole writes"}) {
    sim::World world(1);
    world.run([&]() -> Task<> {
      Budget budget;
      std::vector<Buffer> buffers;
      for (int connection = 0; connection < 2; ++connection) {
        Budget::Share share(budget, "g/paused");
        buffers.push_back(co_await share.take(kLargest, held != "unread replies"));
        if (held == "whole writes") share.note_received(kLargest);
      }
      Budget::Share other(budget, "g/other");
      const Promise<Buffer> taken;
      Scope taking;
      taking.spawn(deliver(other.take(kLargest, true), taken));
      co_await sleep_for(2s);
      EXPECT_EQ(taken.settled(), held != "whole writes") << held;
      EXPECT_FALSE(Budget::Share(budget, "g/paused").try_take(kLargest, false));
    });
  }
}

}  // namespace
}  // namespace varve::nbd
