#include "node/mirror/service.h"
#include "stored/catalogue/stray_objects.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(MirroredStrays, OutlastTheFirstBucketsAndGoWithTheirGroup) {
  simulate([](Site& site, sim::SimStore& first, sim::World& world) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const GroupInfo group = (co_await site.admin.locate("g", kPatience)).group;
    sim::SimStore second(world);
    const auto from = first.attach();
    const auto to = second.attach();
    StrayWriter writer({*from, site.key}, group.id);
    writer.add(make_write(0, Bytes(noise(100, 1))));
    const std::string key = (co_await writer.store()).key;
    mirror::Service service({*from, site.key}, {*to, site.key}, {.delete_after = 3min});
    const auto mirror_for_long = [&]() -> Task<> {
      for (int round = 0; round < 3; ++round, co_await sleep_for(4min)) co_await service.catch_up();
      EXPECT_FALSE(service.status().trouble);
    };
    co_await service.catch_up();
    first.objects().erase(key);
    co_await mirror_for_long();
    EXPECT_TRUE(co_await read_strays({*to, site.key}, StrayName::parse(key).value()));

    co_await site.admin.call_any(DeleteGroupRequest{group}, kPatience);
    co_await site.collect();
    co_await mirror_for_long();
    EXPECT_FALSE(second.objects().contains(key));
  });
}

}  // namespace
}  // namespace varve::rig
