// A clone of a host whose splitter still runs.
#include "story.h"

namespace varve::splitter {
namespace {

TEST(Proof, ACloneDoesNotDisplaceItsOriginal) {
  for (const bool has_its_memory : {false, true}) {
    const auto body = [&](Story& story) -> Task<> {
      TestHost clone(story.estate);
      clone.state.put_back(story.host.state.take_copy());
      if (has_its_memory) {  // It has the same boot, and the same file.
        clone.primary = std::make_unique<sim::SimPrimary>(*story.host.primary);
        co_await sleep_for(5s);
      }
      EXPECT_EQ(co_await failure_of(clone.start()), ErrorCode::kDenied);
      co_await story.write(kHot);
      co_await story.expect_no_gap();
    };
    tell(body, {Kind::kFile});
  }
}

TEST(Proof, ACloneDoesNotDisplaceItsOriginalDuringAFailover) {
  for (const Duration lead : {0ms, 500ms, 1000ms, 1500ms}) {
    const auto body = [&](Story& story) -> Task<> {
      Estate& estate = story.estate;
      TestHost clone(estate);
      clone.state.put_back(story.host.state.take_copy());
      const Address leader = (co_await estate.admin.locate("g", 10s)).leader;
      const NodeName silent = leader.substr(0, leader.find(':'));
      for (const char* other : {"n1", "n2", "n3", "host", "admin"}) estate.network.cut(silent, other);
      co_await sleep_for(lead);
      EXPECT_EQ(co_await failure_of(clone.start()), ErrorCode::kDenied);
      co_await story.write(kHot);
      co_await story.expect_no_gap();
    };
    tell(body, {Kind::kFile});
  }
}

}  // namespace
}  // namespace varve::splitter
