#include "node/access/revocation_archive.h"

#include <gtest/gtest.h>

#include "clients/s3/forwarding_store.h"
#include "node/access/credential_list.h"
#include "world/failure.h"
#include "world/known_issue.h"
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
    EXPECT_EQ(bucket.objects().erase("revocations/A/0000000000000001"), 1U);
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
    bucket.objects().erase("revocations/A/0000000000000001");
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
      bucket.faults().archived.insert(bucket.objects().rbegin()->first);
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
        const std::string key = bucket.objects().rbegin()->first;
        if (is_refused) bucket.faults().archived.insert(key);
        if (!is_refused) bucket.damage(key);
        co_await sleep_for(5min);
      }
      EXPECT_EQ(bucket.objects().size(), 2U);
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
      bucket.damage(is_newest ? bucket.objects().rbegin()->first : bucket.objects().begin()->first);
      const Keeper recovered(world, *store);
      co_await sleep_for(10min);
      EXPECT_EQ((co_await recovered.kv->get("revocations-read")).has_value(), !is_newest);
    });
  }
}

// Two are revoked, and etcd is recovered. `harm` comes in between, if there is a trigger.
void expect_revocation_to_be_forgotten(const std::function<void(sim::SimStore&, Unlisted&)>& harm) {
  expect_known_issue("is_revoked", [&](bool is_harmed) {
    sim::World world;
    sim::SimStore bucket(world);
    world.run([&]() -> Task<> {
      const auto direct = bucket.attach();
      Unlisted store(*direct);
      store.fails = false;
      {
        Keeper first(world, store);
        co_await first.revoke("1");
        co_await first.revoke("2");
      }
      if (is_harmed) harm(bucket, store);
      const Keeper recovered(world, store);
      co_await sleep_for(10min);
      EXPECT_TRUE(co_await recovered.is_revoked("2"));
    });
  });
}

TEST(KnownIssue, OneLostObjectForgetsEveryRevocation) {
  expect_revocation_to_be_forgotten(
      [](sim::SimStore& bucket, Unlisted&) { bucket.objects().erase(std::prev(bucket.objects().end())); });
}

TEST(KnownIssue, WithheldRevocationListIsNeverReadAgain) {
  expect_revocation_to_be_forgotten([](sim::SimStore& bucket, Unlisted&) {
    bucket.faults().archived.insert(bucket.objects().rbegin()->first);
  });
}

TEST(KnownIssue, FailingListingsStopRevocations) {
  expect_revocation_to_be_forgotten([](sim::SimStore& bucket, Unlisted& store) {
    bucket.objects().erase(bucket.objects().begin());
    store.fails = true;
  });
}

}  // namespace
}  // namespace varve
