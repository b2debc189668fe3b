#include "node/access/revocation_archive.h"

#include <gtest/gtest.h>

#include "clients/s3/forwarding_store.h"
#include "node/access/credential_list.h"
#include "node/access/kept_revocations.h"
#include "world/failure.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_store.h"

namespace varve {
namespace {

// A node on an empty etcd.
struct Keeper {
  Keeper(sim::World& world, ObjectStore& store) : etcd(world), archive(*kv, known, {store, {}}, "A") {}

  Task<> revoke(std::string id) {
    const Credential revoked{.id = id, .holder = {Role::kOperator, "holder of " + id}, .revoked = true};
    co_await replace(*kv, credential_key(id), {}, revoked);
    co_await archive.exchange();
  }

  Task<bool> is_revoked(std::string id) const {
    co_await archive.wait_until_read();
    co_return (co_await load<Credential>(*kv, credential_key(id))).value.revoked;
  }

  sim::SimKv etcd;
  std::unique_ptr<Kv> kv = etcd.attach();
  Mirror<Credential> known{*kv, credential_key("")};
  RevocationArchive archive;
};

std::array<std::string, 2> keys_of(int number) {
  const std::string key = fmt::format("revocations/A/{:016x}", number);
  return {key, key + "-copy"};
}

TEST(RevocationArchive, ALostListHidesNoLaterOne) {
  sim::World world;
  sim::SimStore bucket(world);
  world.run([&]() -> Task<> {
    const auto store = bucket.attach();
    {
      Keeper first(world, *store);
      co_await first.revoke("1");
      co_await first.revoke("2");
    }
    for (const std::string& key : keys_of(1)) EXPECT_EQ(bucket.objects().erase(key), 1U);
    const Keeper recovered(world, *store);
    EXPECT_TRUE(co_await recovered.is_revoked("1"));
    EXPECT_TRUE(co_await recovered.is_revoked("2"));
  });
}

struct Unlisted : ForwardingStore {
  using ForwardingStore::ForwardingStore;

  Task<std::vector<ListedObject>> list(std::string prefix) override {
    if (fails) throw Error(ErrorCode::kUnavailable, "it lists nothing");
    co_return co_await ForwardingStore::list(std::move(prefix));
  }

  bool fails = true;
};

TEST(RevocationArchive, DoesWithoutListingsAndTriesThemAgain) {
  sim::World world;
  sim::SimStore bucket(world);
  world.run([&]() -> Task<> {
    const auto direct = bucket.attach();
    Unlisted store(*direct);
    {
      Keeper first(world, store);
      EXPECT_EQ(co_await failure_of(first.revoke("1")), std::nullopt);
      EXPECT_EQ(co_await failure_of(first.revoke("2")), std::nullopt);
      const Keeper second(world, store);
      EXPECT_TRUE(co_await with_timeout(1min, "the archive", second.is_revoked("2")));
    }
    for (const std::string& key : keys_of(1)) bucket.objects().erase(key);
    const Keeper third(world, store);
    co_await sleep_for(5min);
    store.fails = false;
    co_await sleep_for(5min);
    EXPECT_TRUE(co_await third.is_revoked("2"));
  });
}

TEST(RevocationArchive, AListThatWasWithheldIsReadOnceItIsBack) {
  for (const bool has_older : {false, true}) {
    sim::World world;
    sim::SimStore bucket(world);
    world.run([&]() -> Task<> {
      const auto store = bucket.attach();
      {
        Keeper first(world, *store);
        if (has_older) co_await first.revoke("1");
        co_await first.revoke("2");
      }
      for (const std::string& key : keys_of(has_older ? 2 : 1)) bucket.faults().archived.insert(key);
      const Keeper recovered(world, *store);
      co_await sleep_for(10min);
      bucket.faults().archived.clear();
      co_await sleep_for(2min);
      EXPECT_TRUE(co_await recovered.is_revoked("2"));
    });
  }
}

TEST(RevocationArchive, AListThatCannotBeReadIsStoredAgain) {
  for (const bool is_refused : {true, false}) {
    sim::World world;
    sim::SimStore bucket(world);
    world.run([&]() -> Task<> {
      const auto store = bucket.attach();
      {
        Keeper first(world, *store);
        co_await first.revoke("1");
        for (const std::string& key : keys_of(1)) {
          if (is_refused) bucket.faults().archived.insert(key);
          if (!is_refused) bucket.damage(key);
        }
        co_await sleep_for(5min);
      }
      EXPECT_EQ(bucket.objects().size(), 4U);
      const Keeper recovered(world, *store);
      EXPECT_TRUE(co_await with_timeout(1min, "the archive", recovered.is_revoked("1")));
    });
  }
}

TEST(RevocationArchive, ADamagedListLeavesDoubtOnlyIfNoLaterOneHasItsEntries) {
  for (const bool is_newest : {false, true}) {
    sim::World world;
    sim::SimStore bucket(world);
    world.run([&]() -> Task<> {
      const auto store = bucket.attach();
      {
        Keeper first(world, *store);
        co_await first.revoke("1");
        co_await first.revoke("2");
      }
      for (const std::string& key : keys_of(is_newest ? 2 : 1)) bucket.damage(key);
      for (int recovery = 0; recovery < 2; ++recovery) {
        const Keeper recovered(world, *store);
        co_await sleep_for(10min);
        EXPECT_EQ((co_await recovered.kv->get("revocations-read")).has_value(), !is_newest);
      }
    });
  }
}

// Two are revoked, and etcd is recovered. `harm` comes in between, once to one object of a list, with no disk
// left, and once to both.
void expect_revocation_to_hold(
    int number, const std::function<void(sim::SimStore&, Unlisted&, const std::string&)>& harm) {
  for (const bool has_disk : {false, true}) {
    SCOPED_TRACE(has_disk);
    sim::World world;
    sim::SimStore bucket(world);
    sim::SimDisk disk(world);
    world.run([&]() -> Task<> {
      const auto direct = bucket.attach();
      Unlisted store(*direct);
      store.fails = false;
      {
        Keeper first(world, store);
        Scope keeping;
        keeping.spawn(keep_revocations_on(disk, *first.kv, first.known, "A"));
        co_await first.revoke("1");
        co_await first.revoke("2");
        co_await sleep_for(1s);
      }
      harm(bucket, store, keys_of(number)[0]);
      if (has_disk) harm(bucket, store, keys_of(number)[1]);
      Keeper recovered(world, store);
      Scope keeping;
      if (has_disk) keeping.spawn(keep_revocations_on(disk, *recovered.kv, recovered.known, "A"));
      co_await sleep_for(10min);
      EXPECT_TRUE(co_await recovered.is_revoked("2"));
    });
  }
}

TEST(RevocationArchive, OutlastsTheLossOfTheNewestList) {
  expect_revocation_to_hold(2, [](auto& bucket, auto&, auto& key) { bucket.objects().erase(key); });
}

TEST(RevocationArchive, OutlastsANewestListThatIsWithheld) {
  expect_revocation_to_hold(2, [](auto& bucket, auto&, auto& key) { bucket.faults().archived.insert(key); });
}

TEST(RevocationArchive, OutlastsALostListWhileListingsFail) {
  expect_revocation_to_hold(1, [](auto& bucket, auto& store, auto& key) {
    bucket.objects().erase(key);
    store.fails = true;
  });
}

}  // namespace
}  // namespace varve
