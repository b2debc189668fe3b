#include "history/patient_store.h"

#include <gtest/gtest.h>

#include "protocol/health.h"
#include "world/failure.h"
#include "world/sim_network.h"
#include "world/sim_store.h"

namespace varve {
namespace {

constexpr Urgency kData = Urgency::kData;

// Of a node's error only the code and the text arrive.
class AsIfRelayed : public ReadingStore {
 public:
  explicit AsIfRelayed(ObjectStore& store) : store_(store) {}

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    try {
      co_return co_await read_object(store_, std::move(request));
    } catch (const Error& error) {
      throw Error(error.code(), "{}", error.what());
    }
  }

  ObjectStore& store_;
};

class PatientReads : public testing::Test {
 protected:
  Task<> begin_with(PatientStore& patient) {
    co_await client_->put("a", {Bytes(std::string("content"))}, kData);
    co_await patient.get("a", kData);
  }

  Task<> go_down_for(Duration span) {
    store_.faults().down = true;
    co_await sleep_for(span);
    store_.faults().down = false;
  }

  static Task<Duration> time_to_fail(PatientStore& patient) {
    const Instant began = now();
    EXPECT_TRUE(co_await failure_of(patient.get("a", kData)));
    co_return now() - began;
  }

  sim::World world_;
  sim::SimStore store_{world_};
  std::unique_ptr<ObjectStore> client_ = store_.attach();
};

TEST_F(PatientReads, OutlastAnyOutagesBetweenWhichTheyMakeProgress) {
  world_.run([&]() -> Task<> {
    PatientStore patient(*client_);
    co_await begin_with(patient);
    for (int outages = 0; outages < 3; ++outages) {
      Scope outage;
      outage.spawn(go_down_for(50min));
      EXPECT_EQ((co_await patient.get("a", kData)).value().text(), "content");
    }
    store_.faults().down = true;
    EXPECT_LT(co_await time_to_fail(patient), PatientStore::kLongestOutage + 1min);
  });
}

TEST_F(PatientReads, DoNotWaitForAStoreThatHasNeverAnswered) {
  world_.run([&]() -> Task<> {
    PatientStore patient(*client_);
    store_.faults().down = true;
    EXPECT_LT(co_await time_to_fail(patient), 2 * store_.faults().patience);
  });
}

TEST_F(PatientReads, WaitNeitherForARefusedObjectNorForALostCluster) {
  world_.run([&]() -> Task<> {
    sim::SimNetwork network(world_);
    const auto node = network.attach({Role::kNode, "n"});
    const auto link = network.attach({Role::kAdmin, "admin"});
    RpcServer server;
    server.handle<HealthRequest>(kEveryone,
                                 [](Identity, HealthRequest) -> Task<NodeHealth> { co_return NodeHealth{}; });
    server.start(node->listen("n:1"));
    RpcClient rpc(*link);
    ClusterClient cluster(rpc, {"n:1"});
    AsIfRelayed relayed(*client_);
    PatientStore patient(relayed, &cluster);
    co_await begin_with(patient);
    Scope outage;
    outage.spawn(go_down_for(10min));
    EXPECT_TRUE(co_await patient.get("a", kData));

    store_.faults().archived = {"a"};
    EXPECT_LT(co_await time_to_fail(patient), 1min);
    store_.faults().down = true;
    server.stop();
    EXPECT_LT(co_await time_to_fail(patient), 1min);
  });
}

}  // namespace
}  // namespace varve
