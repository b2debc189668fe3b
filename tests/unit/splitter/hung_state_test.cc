// A state directory that hangs holds up no write for long.
#include <future>
#include <thread>

#include "estate.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;

TEST(HungState, WritesGoOnWhileSyncsHangAndAKillLosesNone) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.state.set_sync_time(1h, 1h);
    for (const Instant end = now() + 4 * kNoteLasts; now() < end; co_await sleep_for(2s))
      co_await with_timeout(1500ms, "a write", host.scribble(1));
    host.kill();
    host.state.set_sync_time(100us, 1ms);
    co_await host.protect();
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  };
  simulate(body, {}, 2);
  simulate(body, kGapPolicy, 2);
}

struct Answers : nbd::Writer {
  void answer(uint64_t cookie, const Error* /*failure*/) override { cookies.push_back(cookie); }
  void send_answers() override {}
  std::vector<uint64_t> cookies;
};

TEST(HungState, AnswersPassAPreludeThatHangsInOrderAndOnce) {
  const auto answers = std::make_shared<Answers>();
  AnswerLine line;
  std::promise<void> began;
  std::promise<void> thawed;
  size_t preludes = 0;
  const auto join = [&](uint64_t cookie) { return line.join({{answers, cookie}}, [&] { ++preludes; }); };
  const uint64_t first = line.join({{answers, 1}}, [&] {
    began.set_value();
    thawed.get_future().wait();
  });
  const uint64_t second = join(2);
  const uint64_t third = join(3);
  std::thread stuck([&] { line.note_durable(first); });
  began.get_future().wait();
  line.note_durable(second);
  EXPECT_THAT(answers->cookies, ElementsAre());

  EXPECT_EQ(line.pass_if_stuck(), std::nullopt);
  EXPECT_EQ(line.pass_if_stuck(), first);
  EXPECT_THAT(answers->cookies, ElementsAre(1, 2));
  line.note_durable(third);
  EXPECT_EQ(preludes, 0U);

  const uint64_t fourth = join(4);
  thawed.set_value();
  stuck.join();
  EXPECT_THAT(answers->cookies, ElementsAre(1, 2, 3));
  line.note_durable(fourth);
  EXPECT_EQ(preludes, 1U);
  EXPECT_THAT(answers->cookies, ElementsAre(1, 2, 3, 4));
}

TEST(WritePath, SettlingEndsWithTheFailureOfAChangeThatWaited) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    Ledger ledger(host.state, "note", 1);
    co_await ledger.load(kSize);
    Sentry sentry(*host.primary);
    WritePath path(*host.primary, ledger, sentry);
    path.begin({host.random_change()}, {});
    const Promise<> settled;
    Scope settling;
    settling.spawn(deliver(path.settle(), settled));
    path.fail(Error(ErrorCode::kFenced, "another splitter has it"));
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "settling", settled.get())), ErrorCode::kFenced);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
