// Scheduled bookmarks that are not made need attention.
#include "base/util/units.h"
#include "estate.h"
#include "node/admin/report.h"

namespace varve::splitter {
namespace {

class Schedule : public testing::Test {
 protected:
  Task<> begin(Estate& estate, TestHost& host, Duration every) {
    is_broken_ = false;
    takes_ = 0s;
    host.options.hooks["g"] = {"freeze", "thaw", 30s};
    host.options.shell = [this](ShellCommand command) -> Task<> {
      if (command.text != "freeze") co_return;
      co_await sleep_for(takes_);
      if (is_broken_) throw Error(ErrorCode::kFailed, "it exited with 1");
    };
    co_await host.protect();
    co_await estate.set_policy({.bookmark_every = every, .bookmark_freezes = true});
  }

  // What needs attention after a while.
  static Task<std::string> trouble(Estate& estate, Duration after) {
    co_await sleep_for(after);
    std::string text;
    for (const Concern& concern : (co_await survey(estate.admin, {.group = "g"})).groups.at(0).attention())
      text += fmt::format("{}: {}", concern.text().name, concern.detail);
    co_return text;
  }

  bool is_broken_ = false;
  Duration takes_{};
};

TEST_F(Schedule, AFailureShowsThroughAFailoverUntilABookmarkIsMade) {
  simulate([&](Estate& estate) -> Task<> {
    const auto fails = testing::ContainsRegex("^bookmarks-fail: .*it exited with 1");
    TestHost host(estate);
    co_await begin(estate, host, 1min);
    EXPECT_EQ(co_await trouble(estate, 70s), "");
    is_broken_ = true;
    EXPECT_THAT(co_await trouble(estate, 1min), fails);
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s);
    estate.machines.at(log.leader).node.reset();
    EXPECT_THAT(co_await trouble(estate, 20s), fails);
    is_broken_ = false;
    EXPECT_EQ(co_await trouble(estate, 1min), "");

    is_broken_ = true;
    EXPECT_THAT(co_await trouble(estate, 1min), fails);
    co_await estate.set_policy({});
    EXPECT_EQ(co_await trouble(estate, 1s), "");
  });
}

TEST_F(Schedule, ALateBookmarkIsNamedForItsOwnTime) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await sleep_for(25s);
    co_await begin(estate, host, 1min);
    takes_ = 7s;
    co_await sleep_for(110s);
    const auto made = co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s);
    EXPECT_EQ(made.size(), 3);
    for (const Bookmark& bookmark : made) {
      const std::string time = format_time(bookmark.time);
      EXPECT_EQ(bookmark.name,
                "auto-20300101T" + time.substr(11, 2) + time.substr(14, 2) + time.substr(17, 2) + "Z");
    }
  });
}

TEST_F(Schedule, OneThatOutlastsTheNextPeriodShowsAsASkip) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await begin(estate, host, 2s);
    takes_ = 7s;
    co_await sleep_for(10s);
    for (int look = 0; look < 8; ++look)
      EXPECT_THAT(co_await trouble(estate, 1s), testing::HasSubstr("skipped"));
    takes_ = 0s;
    EXPECT_EQ(co_await trouble(estate, 12s), "");
  });
}

}  // namespace
}  // namespace varve::splitter
