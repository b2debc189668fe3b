#include "node/access/revocation_archive.h"

#include <gtest/gtest.h>

#include "node/access/credential_list.h"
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

}  // namespace
}  // namespace varve
