// While an application commits steadily, its primary gets each write while the log is still saving it.
#include <future>

#include "story.h"
#include "unproven.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kSampled = 0;  // Its splitter knows that page, and would take a change for another's.

Task<> commit_steadily(Story& story, uint64_t offset = kHot) {
  co_await sleep_for(1s);
  for (int i = 0; i < 20; ++i) co_await story.write(offset);
}

// A write that the log cannot get.
struct Stranded {
  Task<> begin(Story& story, uint64_t offset = kHot) {
    story.host.cut_off();
    range = {offset, kPage};
    content = story.estate.noise(kPage);
    tasks.spawn(deliver(story.host.volume().write(offset, content), answer));
    co_await sleep_for(700ms);
    is_on_primary = story.host.primary->peek(range) == content;
  }

  // Or else the network would deliver it once it has healed.
  void end_with_its_splitter(Story& story, bool loses_power) {
    tasks.cancel();
    story.estate.network.reset_connections("host");
    loses_power ? story.host.power_cut() : story.host.kill();
    story.estate.network.heal();
  }

  Range range;
  Bytes content;
  bool is_on_primary = false;
  Promise<> answer;
  Scope tasks;
};

void on_a_file(const std::function<Task<>(Story&)>& body, const GroupPolicy& policy = {}) {
  tell(body, {Kind::kFile}, policy);
}

Task<> restart_nodes(Estate& estate, std::map<NodeName, sim::SimDisk::Image> disks = {}) {
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  estate.etcd.faults().down = false;
  for (auto& [name, machine] : estate.machines) {
    disks.contains(name) ? machine.journal.put_back(disks[name]) : machine.journal.power_cut();
    co_await estate.start_node(name);
  }
}

TEST(EarlyWrite, IsNeitherAnsweredNorReadUntilItIsSaved) {
  for (const uint64_t offset : {kHot, kMiB + kHot}) {
    on_a_file([&](Story& story) -> Task<> {
      co_await commit_steadily(story);
      Stranded write;
      co_await write.begin(story, offset);
      EXPECT_TRUE(write.is_on_primary);
      const Promise<Bytes> read;
      write.tasks.spawn(deliver(story.host.volume().read(offset, kPage), read));
      co_await story.host.volume().read(offset + kPage, kPage);
      co_await sleep_for(1s);
      EXPECT_FALSE(write.answer.settled());
      EXPECT_FALSE(read.settled());
      story.estate.network.heal();
      co_await write.answer.get();
      EXPECT_TRUE(co_await read.get() == write.content);
      co_await story.expect_no_gap();
    });
  }
}

TEST(EarlyWrite, IsNotAnsweredUntilItIsDurable) {
  on_a_file([](Story& story) -> Task<> {
    for (int round = 0; round < 5; ++round) {
      co_await commit_steadily(story);
      story.host.primary->slowest = 50ms;
      const Bytes content = story.estate.noise(kPage);
      co_await story.host.volume().write(kHot, content);
      story.host.power_cut();
      EXPECT_TRUE(story.host.primary->peek({kHot, kPage}) == content);
      story.host.primary->slowest = 300us;
      co_await story.host.start();
      co_await story.expect_no_gap();
    }
  });
}

TEST(EarlyWrite, ReachesHistoryAfterACrashWithNoGap) {
  for (const bool loses_power : {false, true}) {
    for (const uint64_t offset : {kHot, kSampled}) {
      on_a_file([&](Story& story) -> Task<> {
        co_await sleep_for(15s);
        co_await commit_steadily(story);
        co_await sleep_for(150ms);  // A look has then seen the file's time after the last saved write.
        Stranded write;
        co_await write.begin(story, offset);
        EXPECT_TRUE(write.is_on_primary);
        write.end_with_its_splitter(story, loses_power);
        co_await sleep_for(20s);
        EXPECT_FALSE(co_await story.estate.restore(co_await Estate::moment(), write.range) == write.content);
        co_await story.host.start();
        EXPECT_TRUE(co_await story.estate.restore(co_await Estate::moment(), write.range) == write.content);
        co_await story.expect_no_gap();
        EXPECT_THAT((co_await story.estate.state()).suspect, IsEmpty());
      });
    }
  }
}

TEST(EarlyWrite, WaitsForItsIntentOutsideTheHotRanges) {
  for (const uint64_t offset : {kHot, kMiB + kHot}) {
    on_a_file([&](Story& story) -> Task<> {
      for (uint64_t i = 0; i < 40; ++i) co_await story.write(kHot + (i % 2 * 2 * kPage));
      story.host.state.fail_syncs(true);
      Stranded write;
      co_await write.begin(story, offset);
      EXPECT_EQ(write.is_on_primary, offset == kHot);
    });
  }
}

TEST(EarlyWrite, IsFoundAfterAnyCrashOfALogOrOfScatteredCommits) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr uint64_t kLargeSize = 16 * kMiB;
    Story story(estate, Kind::kFile);
    story.host.primary = std::make_unique<sim::SimPrimary>(estate.world, kLargeSize);
    co_await story.host.protect();
    for (uint64_t round = 0, end = 0; round < 12; ++round) {
      co_await sleep_for(1s);
      const auto commit = [&](size_t) {
        end = round % 2 == 0 ? end + (8 * kPage) : estate.world.random();
        return story.write(end % (kLargeSize - (8 * kPage)), 8 * kPage);
      };
      const auto cut_off = [&]() -> Task<> {
        co_await sleep_for(estate.world.between(20ms, 60ms));
        story.host.cut_off();
        co_await sleep_for(estate.world.between(0ms, 3ms));
      };
      co_await race(parallel_for(1000, 1 + (round % 3), commit), cut_off());
      Stranded().end_with_its_splitter(story, estate.world.chance(0.5));
      co_await story.host.start();
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == story.host.primary->content());
    }
    co_await story.expect_no_gap();
  };
  simulate(body, {}, 1);
}

TEST(EarlyWrite, IsNotMadeOnADeviceWhichAnotherHostMayHaveTakenOver) {
  const auto body = [](Story& story) -> Task<> {
    co_await commit_steadily(story);
    Stranded write;
    co_await write.begin(story);
    EXPECT_FALSE(write.is_on_primary);
  };
  tell(body, {Kind::kDevice});
}

TEST(EarlyWrite, IsNotMadeInASlowGroupOfSeveralHosts) {
  on_a_file([](Story& story) -> Task<> {
    TestHost other(story.estate, kMiB, "other");
    other.volume_name = "w";
    co_await other.protect();
    co_await commit_steadily(story);
    Stranded write;
    co_await write.begin(story);
    EXPECT_FALSE(write.is_on_primary);
  });
}

TEST(EarlyWrite, IsNotMadeByASplitterThatWasFencedInAPause) {
  simulate([](Estate& estate) -> Task<> {
    Story story(estate, Kind::kFile);
    TestHost second(estate);
    sim::Process& process = estate.world.add_process("first");
    const Promise<> started;
    Scope starting;
    process.enter([&] { starting.spawn(deliver(story.host.protect(), started)); });
    co_await started.get();
    co_await commit_steadily(story);
    const Bytes content = story.host.primary->content();
    process.pause();
    second.options.supersedes_until = Timestamp::max();
    co_await second.start();
    process.resume();
    co_await story.host.volume().flush();
    EXPECT_EQ(co_await failure_of(story.write(kHot)), ErrorCode::kFenced);
    EXPECT_TRUE(story.host.primary->content() == content);
  });
}

TEST(EarlyWrite, FailsTogetherWithItsReadersIfItsVolumeHasBeenMoved) {
  on_a_file([](Story& story) -> Task<> {
    co_await commit_steadily(story);
    Stranded write;
    co_await write.begin(story);
    EXPECT_TRUE(write.is_on_primary);
    const Promise<Bytes> read;
    write.tasks.spawn(deliver(story.host.volume().read(kHot, kPage), read));
    co_await story.estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .host = "second"}, 10s);
    story.estate.network.heal();
    EXPECT_TRUE(co_await failure_of(write.answer.get()));
    EXPECT_TRUE(co_await failure_of(read.get()));
    EXPECT_FALSE(co_await story.estate.restore(co_await Estate::moment(), write.range) == write.content);
  });
}

TEST(EarlyWrite, IsAnsweredInsideAGapOnceItsSplitterGoesAlone) {
  const auto body = [](Story& story) -> Task<> {
    co_await commit_steadily(story);
    Stranded write;
    co_await write.begin(story);
    EXPECT_TRUE(write.is_on_primary);
    co_await write.answer.get();
    const Timestamp answered = runtime().wall_time();
    write.end_with_its_splitter(story, true);
    co_await story.host.start();
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(story.estate.restore(answered)), ErrorCode::kInGap);
  };
  on_a_file(body, kGapPolicy);
}

TEST(EarlyWrite, ThatThePrimaryFailsIsCopiedInsideAGap) {
  on_a_file([](Story& story) -> Task<> {
    co_await commit_steadily(story);
    story.host.primary->failing_edits = true;
    EXPECT_EQ(co_await failure_of(story.write(kHot)), ErrorCode::kNoSpace);
    story.host.primary->failing_edits = false;
    co_await story.host.volume().read(kHot, kPage);
    co_await commit_steadily(story, kCold);
    co_await sleep_for(10s);
    co_await story.host.expect_mirrored();
    EXPECT_THAT((co_await story.estate.state()).gaps, testing::SizeIs(1));
  });
}

TEST(EarlyWrite, HidesNoOtherProgramsWriteElsewhereNorOnceTheCommitsHaveEnded) {
  for (const bool has_rested : {false, true}) {
    on_a_file([&](Story& story) -> Task<> {
      co_await commit_steadily(story);
      if (has_rested) co_await sleep_for(500ms);
      story.host.power_cut();
      story.host.primary->tamper(make_write(has_rested ? kHot : kSampled, story.estate.noise(10)));
      co_await story.host.start();
      co_await sleep_for(30s);
      co_await story.host.expect_mirrored();
      EXPECT_THAT((co_await story.estate.state()).gaps, testing::SizeIs(1));
    });
  }
}

TEST(EarlyWrite, CostsNoGapAndNoSavedWritesMomentIfTheWholeSiteStops) {
  for (const bool loses_power : {false, true}) {
    on_a_file([&](Story& story) -> Task<> {
      co_await commit_steadily(story);
      const Bytes saved = story.host.primary->content();
      const Timestamp last = runtime().wall_time();
      Stranded write;
      co_await write.begin(story);
      EXPECT_TRUE(write.is_on_primary);
      write.end_with_its_splitter(story, loses_power);
      const Timestamp written_at = (co_await story.estate.state()).volumes.begin()->second.written_at;
      co_await restart_nodes(story.estate);
      co_await story.host.start();
      const Timestamp back = co_await Estate::moment();
      co_await story.expect_no_gap();
      EXPECT_TRUE((co_await ask_for(story.estate, loses_power ? written_at : last)).content == saved);
      EXPECT_TRUE((co_await ask_for(story.estate, back)).content == story.host.primary->content());
    });
  }
}

// The disks are then just as if that write had still been under way.
TEST(EarlyWrite, ThatEveryJournalDroppedLeavesNoMomentExactThatLacksIt) {
  on_a_file([](Story& story) -> Task<> {
    Estate& estate = story.estate;
    co_await commit_steadily(story);
    std::map<NodeName, sim::SimDisk::Image> disks;
    for (auto& [name, machine] : estate.machines) disks[name] = machine.journal.take_copy();
    estate.etcd.faults().down = true;
    co_await story.write(kHot);
    const Timestamp lost = runtime().wall_time();
    story.host.power_cut();
    co_await restart_nodes(estate, disks);
    co_await story.host.start();
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(ask_for(estate, lost)), ErrorCode::kInGap);
  });
}

class Zeros : public nbd::Source {
 public:
  bool read_cached(uint64_t /*offset*/, std::span<uint8_t> /*room*/) const override { return true; }
  void read(uint64_t /*offset*/, std::span<uint8_t> /*room*/) const override { has_read.set_value(); }

  mutable std::promise<void> has_read;
};

TEST(EarlyWrite, HoldsUpAWorkersReadUntilItIsSavedOrAbandoned) {
  for (const bool is_saved : {true, false}) {
    const auto disk = std::make_shared<Zeros>();
    const auto unsaved = std::make_shared<UnsavedRanges>();
    const auto source = without_unsaved(disk, unsaved);
    std::vector<uint8_t> room(kPage);
    unsaved->add(1, std::vector<Edit>{{make_zero(kPage, 1)}});
    EXPECT_TRUE(source->read_cached(0, room));
    EXPECT_FALSE(source->read_cached(1, room));
    auto read = std::async(std::launch::async, [&] { source->read(1, room); });
    disk->has_read.get_future().wait();
    is_saved ? unsaved->remove(1) : unsaved->abandon(Error(ErrorCode::kFenced, "fenced"));
    if (is_saved) {
      EXPECT_NO_THROW(read.get());
    } else {
      EXPECT_THROW(read.get(), Error);
    }
  }
}

}  // namespace
}  // namespace varve::splitter
