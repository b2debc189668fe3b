// What leaves an entry in the audit log, and what a host may ask.
#include "protocol/access_messages.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<size_t> count_entries(Site& site, std::string action) {
  co_return std::ranges::count(co_await site.admin.call_any(ReadAuditRequest{}, kPatience), action,
                               &AuditEntry::action);
}

TEST(Audit, ListsEachAcceptedLossOnceAndEachHostThatIsGivenUp) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    ObjectSet lost;
    lost.add({1, 1});
    co_await site.collect();
    co_await await_job(site.admin, CollectRequest{.dry_run = true, .accepted_losses = lost.encode()},
                       kPatience);
    EXPECT_EQ(co_await count_entries(site, "accept-lost-objects"), 0);
    co_await await_job(site.admin, CollectRequest{.accepted_losses = lost.encode()}, kPatience);
    EXPECT_EQ(co_await count_entries(site, "accept-lost-objects"), 1);

    // The reply names no volume, as when only withheld moments are given up.
    co_await site.admin.call_leader("g", GiveUpRequest{.host = "gone"}, kPatience);
    EXPECT_EQ(co_await count_entries(site, "give-up-host"), 1);
  });
}

TEST(Roles, AHostIsNotToldHowOtherGroupsShip) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto network = site.network.attach({Role::kHost, "another"});
    RpcClient rpc(*network);
    ClusterClient host(rpc, {"n1:1"});
    EXPECT_EQ(co_await failure_of(host.call_leader("g", ShipStatusRequest{}, kPatience)), ErrorCode::kDenied);
    EXPECT_EQ(co_await failure_of(host.call_any(ShipCountersRequest{}, kPatience)), ErrorCode::kDenied);
  });
}

}  // namespace
}  // namespace varve::rig
