#include <gtest/gtest.h>

#include "stored/format/group_state.h"

namespace varve {
namespace {

TEST(Alert, ItsLastCleanMomentGivesWayToADoubt) {
  const Timestamp start(1h);
  GroupState state{.time = start + 1min, .first_point = start};
  state.alerts["v"] = {start + 30s, start + 20s};
  EXPECT_EQ(state.live_alerts().at("v").last_clean, start + 20s);
  state.unproven = {{start + 15s, start + 25s}};
  EXPECT_EQ(state.live_alerts().at("v").last_clean, start + 15s);
}

}  // namespace
}  // namespace varve
