#include "node/reduce/borrow.h"

#include "estate.h"

namespace varve {
namespace {

class BorrowTest : public Estate {
 protected:
  static constexpr size_t kStored = 64 * kMiB;
  static constexpr Borrower::Limits kLimits{.batch_size = kStored, .memory = kGiB, .room = kGiB};

  Task<> store_frames() {
    const auto node = start_node(nullptr);
    const Shipped shipped = co_await ship(*node, {write_at(0, noise(kStored, 1))});
    for (const auto& [pack, hooks] : shipped.announcement.packs) {
      for (size_t i = 0; i < hooks.size(); ++i) frames_.push_back({pack, static_cast<uint8_t>(i)});
    }
  }

  // In MiB, for a batch that shares so much with each frame.
  Task<size_t> borrowed(size_t shared, Duration needed_in = 1min) {
    Evidence evidence;
    for (const FrameId id : frames_) evidence[id] = shared;
    size_t bytes = 0;
    for (const OldFrame& old : co_await borrower_.fetch(evidence, kLimits, sleep_for(needed_in)))
      bytes += old.frame->frame.literals.size();
    co_return bytes / kMiB;
  }

  std::vector<FrameId> frames_;
  Borrower borrower_{Bucket{*store_, key_}};
};

TEST_F(BorrowTest, ItsOwnFramesComeOutOfWhatTheHostsEarn) {
  world_.run([&]() -> Task<> {
    co_await store_frames();
    borrower_.note_own(frames_[0].pack);
    EXPECT_LE(co_await borrowed(4 * kMiB), 20);
    EXPECT_EQ(co_await borrowed(4 * kMiB), 0);
    borrower_.earn(1000 * kMiB);
    EXPECT_NEAR(co_await borrowed(4 * kMiB), 40, 5);
  });
}

TEST_F(BorrowTest, FramesThatShareLittleLeaveMostOfTheAllowanceToDuplicates) {
  world_.run([&]() -> Task<> {
    co_await store_frames();
    borrower_.note_own(frames_[0].pack);
    borrower_.earn(1000 * kMiB);
    EXPECT_NEAR(co_await borrowed(100 * kKiB), 26, 5);
    EXPECT_EQ(co_await borrowed(100 * kKiB), 0);
    EXPECT_NEAR(co_await borrowed(4 * kMiB), 30, 5);
  });
}

TEST_F(BorrowTest, DuplicatesOfOtherNodesNeedNoAllowanceAndAreAwaited) {
  world_.run([&]() -> Task<> {
    co_await store_frames();
    co_await borrowed(100 * kKiB);
    EXPECT_EQ(co_await borrowed(100 * kKiB), 0);
    EXPECT_EQ(co_await borrowed(4 * kMiB, 1us), kStored / kMiB);
  });
}

TEST_F(BorrowTest, DuplicatesAreAwaitedWhileAnswersComeAndNoLonger) {
  world_.run([&]() -> Task<> {
    co_await store_frames();
    bucket_.faults().least = bucket_.faults().most = 2s;
    EXPECT_EQ(co_await borrowed(4 * kMiB, 1us), kStored / kMiB);

    bucket_.faults().least = bucket_.faults().most = 1min;
    const Instant began = now();
    EXPECT_EQ(co_await borrowed(4 * kMiB, 1us), 0);
    EXPECT_LT(now() - began, 4s);
  });
}

TEST_F(BorrowTest, LaterBatchesDoNotWaitBehindASlowStore) {
  world_.run([&]() -> Task<> {
    const HostWrite known = write_at(0, noise(kMiB, 1));
    const auto other = start_node(&index_);
    co_await ship(*other, {known});
    bucket_.faults().least = bucket_.faults().most = 1s;
    const std::vector writes{known, write_at(kGiB, noise(16 * kMiB, 2))};
    const auto calm = start_node(&index_);
    EXPECT_FALSE((co_await calm->reduce(writes)).leans_on.empty());

    const auto busy = start_node(&index_);
    const Instant began = now();
    co_await parallel_for(3, 3, [&](size_t i) -> Task<> {
      const std::vector later{write_at(0, noise(kMiB, 3 + i))};
      co_await busy->reduce(i == 0 ? writes : later);
    });
    EXPECT_LT(now() - began, 500ms);
  });
}

}  // namespace
}  // namespace varve
