// A host goes back to a snapshot with its memory. No process can be copied here, so the log is moved forward
// instead: it gets records of the splitter's session that the splitter has never seen.
#include "protocol/attachment.h"
#include "story.h"

namespace varve::splitter {
namespace {

constexpr size_t kForgotten = 4;

// Returns the time of the last.
Task<Timestamp> write_what_is_forgotten(Estate& estate) {
  const auto network = estate.network.attach({Role::kHost, "host"});
  RpcClient rpc(*network);
  ClusterClient cluster(rpc, Estate::seeds());
  Attachment past(cluster, co_await cluster.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 1s));
  for (size_t i = 0; i < kForgotten; ++i)
    past.append(make_write(kElsewhere + (i * 8 * kKiB), estate.noise(4 * kKiB)));
  co_await past.wait_until_saved(past.last_appended());
  co_return past.progress().time;
}

// It makes fewer writes than it has forgotten, as many, or more, before it hears from the leader.
TEST(ReusedNumbers, HistoryNeverMixesTheTwoLivesOfAHost) {
  for (const size_t at_once : {size_t{0}, size_t{1}, kForgotten, 2 * kForgotten}) {
    SCOPED_TRACE(fmt::format("{} writes at once", at_once));
    tell([&](Story& story) -> Task<> {
      Estate& estate = story.estate;
      co_await story.remember();
      co_await sleep_for(3s);
      const Timestamp first_life = co_await write_what_is_forgotten(estate);
      co_await parallel_for(at_once, 2 * kForgotten, [&](size_t i) -> Task<> {
        EXPECT_NE(co_await failure_of(story.write(kHot + (i * 8 * kKiB))), std::nullopt);
      });
      co_await sleep_for(3s);
      EXPECT_NE(co_await failure_of(story.write(kHot)), std::nullopt);
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == co_await estate.restore(first_life));

      story.host.kill();
      EXPECT_EQ(co_await failure_of(story.host.start()), ErrorCode::kUsage);
      story.host.kill();
      story.host.options.supersedes_until = co_await Estate::moment();
      co_await story.host.start();
      co_await story.host.expect_mirrored();
      EXPECT_TRUE(co_await estate.restore(story.point) == story.content);
    });
  }
}

}  // namespace
}  // namespace varve::splitter
