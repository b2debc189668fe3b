// One protected volume whose primary something happens to.
#pragma once

#include "estate.h"

namespace varve::splitter {

using Kind = sim::SimPrimary::Kind;
using Trace = sim::SimPrimary::Trace;
using testing::IsEmpty;

// Away from the sampled pages, which would give a change away by themselves.
constexpr uint64_t kCold = 256 * kKiB;
constexpr uint64_t kHot = 512 * kKiB;
constexpr uint64_t kElsewhere = 768 * kKiB;

struct Story {
  Story(Estate& in, Kind of) : estate(in), kind(of), host(in) {
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, kind);
  }

  Task<> write(uint64_t offset, size_t length = 4 * kKiB) {
    co_await host.volume().write(offset, estate.noise(length));
    co_await host.volume().flush();
  }

  void tamper(Trace trace) { host.primary->tamper(make_write(kElsewhere, estate.noise(10)), trace); }

  // A moment that must stay a point.
  Task<> remember() {
    content = host.primary->content();
    point = co_await Estate::moment();
  }

  // The primary has just been changed, and no splitter runs. `is_dated` if a file's time tells when.
  Task<> expect_start_inside_a_gap(bool is_dated = false, Duration time_to_compare = {}) {
    const Bytes changed = host.primary->content();
    const Timestamp meanwhile = co_await Estate::moment();
    const Bytes history = co_await estate.restore(meanwhile);
    co_await sleep_for(5s);
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == changed) << "the primary was overwritten";
    if (is_dated && kind == Kind::kFile) co_return co_await expect_gap_at(meanwhile);
    if (time_to_compare > 0s) co_await sleep_for(time_to_compare);
    co_await host.expect_mirrored();
    const GroupState state = co_await estate.state();
    EXPECT_TRUE(!state.gaps.empty() && state.gaps.back().from > meanwhile + 5s);
    EXPECT_NE(find_outage(state.suspect, meanwhile), nullptr);
    EXPECT_TRUE(co_await estate.restore(meanwhile) == history);
    EXPECT_TRUE(co_await estate.restore(point) == content);
  }

  Task<> expect_gap_at(Timestamp time) {
    co_await host.expect_mirrored();
    EXPECT_TRUE(find_outage((co_await estate.state()).gaps, time) != nullptr);
    EXPECT_EQ(co_await failure_of(estate.restore(time)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(point) == content);
  }

  Task<> expect_no_gap() {
    co_await sleep_for(30s);
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  }

  Estate& estate;
  Kind kind;
  TestHost host;
  Timestamp point;
  Bytes content;
};

inline void tell(const std::function<Task<>(Story&)>& body,
                 std::vector<Kind> kinds = {Kind::kFile, Kind::kDevice}, const GroupPolicy& policy = {}) {
  for (const Kind kind : kinds) {
    SCOPED_TRACE(kind == Kind::kFile ? "a file" : "a device");
    const auto begin = [&](Estate& estate) -> Task<> {
      Story story(estate, kind);
      co_await story.host.protect();
      co_await story.write(kCold);
      co_await body(story);
    };
    simulate(begin, policy, 2);
  }
}

}  // namespace varve::splitter
