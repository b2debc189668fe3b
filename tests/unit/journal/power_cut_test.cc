// Random writers, trims and crashes, also in the middle of recovery.
#include "fixture.h"

namespace varve {
namespace {

class Workload : public JournalRig {
 public:
  using JournalRig::JournalRig;

  Task<> run_and_crash() {
    {
      Scope writers;
      for (auto& [stream, progress] : streams_) writers.spawn(write(stream, progress));
      co_await sleep_for(world.between(0ms, 120ms));
    }
    crash();
    while (world.chance(0.3)) {
      co_await race(reopen(any_capacity()), sleep_for(world.between(0ms, 10ms)));
      crash();
    }
  }

  Task<> expect_all_acknowledged() {
    co_await reopen(any_capacity());
    for (const StreamId stream : {kFirstStream, kSecondStream, StreamId{}}) EXPECT_FALSE(disowns(stream));
    for (auto& [stream, progress] : streams_) {
      // What recovery shows is durable, so it must outlast the next crash too.
      while (journal->holds(stream, {progress.synced + 1}, {progress.synced + 1})) ++progress.synced;
      if (journal->streams().contains(stream)) {
        EXPECT_LE(journal->streams().at(stream).last.value, progress.synced) << "a record follows a torn one";
      }
      co_await expect_records(stream, progress.trimmed + 1, progress.synced);
      journal->trim(stream, {progress.trimmed});
    }
  }

 private:
  struct Progress {
    uint64_t trimmed = 0;
    uint64_t synced = 0;
  };

  uint64_t any_capacity() { return Journal::kMinCapacity << world.below(2); }

  void crash() {
    journal.reset();
    if (world.chance(0.7)) disk.power_cut();
  }

  Task<> write(StreamId stream, Progress& progress) {
    while (true) {
      std::vector<Record> records;
      for (uint64_t n = 1 + world.below(4); records.size() < n;) {
        const size_t size = world.below(world.chance(0.01) ? 900 * kKiB : 20 * kKiB);
        records.push_back(record_at(stream, progress.synced + 1 + records.size(), size));
      }
      const auto failure = co_await failure_of(journal->append(stream, records));
      EXPECT_EQ(failure.value_or(ErrorCode::kNoSpace), ErrorCode::kNoSpace);
      if (!failure) progress.synced += records.size();
      if (failure || world.chance(0.05)) {
        progress.trimmed += world.below(progress.synced - progress.trimmed + 1);
        journal->trim(stream, {progress.trimmed});
      }
      co_await sleep_for(world.between(0ms, world.chance(0.05) ? 60ms : 1ms));
    }
  }

  std::map<StreamId, Progress> streams_{{kFirstStream, {}}, {kSecondStream, {}}, {{{2}, {2}}, {}}};
};

TEST(JournalPowerCut, KeepsEveryAcknowledgedRecordAndReportsNoDamage) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Workload workload(seed);
    workload.world.run([&]() -> Task<> {
      for (int life = 0; life < 15; ++life) {
        co_await workload.expect_all_acknowledged();
        co_await workload.run_and_crash();
      }
    });
  }
}

}  // namespace
}  // namespace varve
