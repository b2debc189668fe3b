#include "history/rollback.h"
#include "reader.h"

namespace varve {
namespace {

constexpr uint64_t kPart = 256 * kKiB;

// The volume g/v, and the moment `good` that it is to go back to.
struct Mishap {
  explicit Mishap(Estate& in) : estate(in) {}

  // Returns the keys of the packs that this adds.
  Task<std::vector<std::string>> write_and_ship(uint64_t offset, Bytes content) {
    const auto before = estate.store.objects();
    co_await host.make(make_write(offset, std::move(content)));
    co_await estate.ship();
    std::vector<std::string> added;
    for (const auto& [key, object] : estate.store.objects()) {
      if (key.starts_with("packs/") && !before.contains(key)) added.push_back(key);
    }
    EXPECT_FALSE(added.empty());
    co_return added;
  }

  Task<> write_and_lose(uint64_t offset, Bytes content) {
    for (const std::string& key : co_await write_and_ship(offset, std::move(content)))
      estate.store.objects().erase(key);
  }

  Task<> begin() {
    co_await host.protect();
    co_await estate.ship();
    good = co_await Estate::moment();
  }

  // As `varve rollback`. `meanwhile` runs once the check has read all that had changed.
  Task<RolledBack> roll_back(std::function<Task<>()> meanwhile = {}) {
    TestReader reader(estate);
    const auto moment = co_await reader.open(good);
    const RollbackScope scope = co_await scope_of_rollback(*moment);
    UndoCheck check(*moment, scope.volumes);
    if (meanwhile) {
      co_await check.catch_up();
      co_await meanwhile();
    }
    co_return co_await roll_group_back(estate.admin, *moment, scope, &check);
  }

  Task<> expect_refused(ErrorCode code) {
    const Bytes present = host.primary->content();
    EXPECT_EQ(co_await failure_of(roll_back()), code);
    EXPECT_TRUE(host.primary->content() == present);
    EXPECT_NO_THROW(host.volume().on_connect());
    host.volume().on_disconnect();
  }

  Task<> expect_undoable() {
    const Bytes present = host.primary->content();
    const RolledBack done = co_await roll_back();
    EXPECT_FALSE(host.primary->content() == present);
    co_await estate.ship();
    TestReader reader(estate, false);
    const auto undo = co_await reader.open(done.undo.name);
    EXPECT_TRUE(co_await read_whole(*undo) == present);
  }

  Bytes fresh() const { return unique_bytes(estate.world, kPart); }

  Estate& estate;
  TestHost host{estate};
  Timestamp good;
};

TEST(UndoCheck, RefusesToOverwriteTheOnlyCopyUntilItIsStoredAgain) {
  simulate([](Estate& estate) -> Task<> {
    Mishap mishap(estate);
    co_await mishap.begin();
    for (const std::string& key : co_await mishap.write_and_ship(0, mishap.fresh())) {
      if (estate.world.chance(0.5)) {
        estate.store.objects().erase(key);
      } else {
        estate.store.damage(key, kPart / 2);
      }
    }
    co_await mishap.expect_refused(ErrorCode::kDamaged);
    co_await estate.order({.kind = OrderKind::kRepair, .token = 7});
    co_await mishap.expect_undoable();
  });
}

TEST(UndoCheck, FindsThatAnUnshippedWriteBecomesACopyOfALostOne) {
  simulate([](Estate& estate) -> Task<> {
    Mishap mishap(estate);
    co_await mishap.begin();
    const Bytes content = mishap.fresh();
    const std::vector<std::string> first = co_await mishap.write_and_ship(0, content);
    co_await mishap.write_and_ship(kPart, content);  // Now the leader has that pack in its cache.
    for (const std::string& key : first) estate.store.objects().erase(key);
    co_await mishap.host.make(make_zero(0, kPart));
    co_await mishap.host.make(make_write(kPart, content));
    co_await mishap.expect_refused(ErrorCode::kDamaged);
  });
}

TEST(UndoCheck, CoversWhatIsWrittenWhileItRuns) {
  simulate([](Estate& estate) -> Task<> {
    Mishap mishap(estate);
    co_await mishap.begin();
    co_await mishap.write_and_ship(0, mishap.fresh());
    const auto late = [&] { return mishap.write_and_lose(kPart, mishap.fresh()); };
    EXPECT_EQ(co_await failure_of(mishap.roll_back(late)), ErrorCode::kDamaged);
  });
}

TEST(UndoCheck, ReadsNothingThatIsOverwrittenOrUnchanged) {
  simulate([](Estate& estate) -> Task<> {
    Mishap mishap(estate);
    co_await mishap.begin();
    co_await mishap.write_and_lose(0, mishap.fresh());
    co_await mishap.host.make(make_write(0, mishap.fresh()));
    co_await mishap.expect_undoable();

    co_await mishap.write_and_lose(kPart, mishap.fresh());
    mishap.good = co_await Estate::moment();
    const Bytes target = mishap.host.primary->content();
    co_await mishap.host.make(make_write(4 * kPart, mishap.fresh()));
    co_await mishap.roll_back();
    EXPECT_TRUE(mishap.host.primary->content() == target);
  });
}

TEST(UndoCheck, EndsInAnOutageOfTheStore) {
  simulate([](Estate& estate) -> Task<> {
    Mishap mishap(estate);
    co_await mishap.begin();
    estate.store.faults().down = true;
    co_await mishap.host.make(make_write(0, mishap.fresh()));
    co_await mishap.expect_refused(ErrorCode::kUnavailable);
    estate.store.faults().down = false;
    co_await mishap.expect_undoable();
  });
}

}  // namespace
}  // namespace varve
