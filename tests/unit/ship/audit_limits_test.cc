// What one holder can do to the audit log and to the list of tokens.
#include "node/access/audit_log.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<std::vector<AuditEntry>> read_entries(Site& site) {
  return site.admin.call_any(ReadAuditRequest{}, kPatience);
}

TEST(Audit, AFloodPushesOutOnlyItsOwnEntries) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto kv = site.kv.attach("admin");
    co_await parallel_for(20'000, 1000, [&](size_t) {
      return record_in_etcd(*kv, {Role::kViewer, "vera"}, "issue-token", "");
    });
    // One entry in a hundred has the log trimmed.
    co_await parallel_for(1000, 100, [&](size_t) -> Task<> {
      co_await site.admin.call_any(RecordAuditRequest{.action = "later"}, kPatience);
    });
    const auto entries = co_await read_entries(site);
    EXPECT_LT(std::ranges::count(entries, "issue-token", &AuditEntry::action), 20'000);
    EXPECT_EQ(std::ranges::count(entries, "create-group", &AuditEntry::action), 1);
  });
}

TEST(Audit, NamesEveryGroupOfALongRestoreAndEachGrant) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    std::string purpose = "restore";
    for (int group = 100; group < 500; ++group) purpose += fmt::format(" group-{}", group);
    co_await site.admin.call_any(RecordAuditRequest{.action = "read-history", .detail = purpose}, kPatience);
    co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "for-host-lab1"}, kPatience);
    std::string all;
    for (const AuditEntry& entry : co_await read_entries(site)) all += entry.detail + "\n";
    for (int group = 100; group < 500; ++group)
      EXPECT_NE(all.find(fmt::format("group-{}", group)), std::string::npos);
    EXPECT_NE(all.find("g@for-host-lab1"), std::string::npos);
  });
}

TEST(Tokens, ThatAreAskedForAtOnceKeepToTheLimit) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    size_t granted = 0;
    co_await parallel_for(140, 140, [&](size_t index) -> Task<> {
      const RecordTokenRequest request{fmt::format("{:X}", index), Role::kViewer, 1h};
      if (!co_await failure_of(
              site.admin.rpc().call(fmt::format("n{}:1", 1 + (index % 3)), request, kPatience)))
        ++granted;
    });
    EXPECT_EQ(granted, 100);
  });
}

TEST(Tokens, AreTakenAtOnceByANodeWhoseWatchIsLate) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto network = site.network.attach({Role::kNode, "n3"});
    RpcClient web(*network);
    site.kv.faults().watch_lag = 20s;
    for (const char* id : {"A", "B", "C"}) {
      co_await site.admin.rpc().call("n1:1", RecordTokenRequest{id, Role::kViewer, 1h}, kPatience);
      EXPECT_FALSE(co_await failure_of(web.call("n2:1", CheckTokenRequest{id}, kPatience)));
    }
    for (const bool is_down : {false, true}) {
      site.kv.faults().down = is_down;
      EXPECT_EQ(co_await failure_of(web.call("n2:1", CheckTokenRequest{"D"}, 5s)), ErrorCode::kDenied);
    }
  });
}

TEST(Tokens, ThatEndedWithTheirCertificateAreListedSoAndDoNotCount) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    size_t made = 0;
    for (const char* serial : {"A", "B"}) {
      const auto network = site.network.attach({Role::kViewer, "bob", serial, runtime().wall_time() + 30s});
      RpcClient rpc(*network);
      do {
        co_await rpc.call("n1:1", RecordTokenRequest{fmt::format("{:08X}", made), Role::kViewer, 24h},
                          kPatience);
      } while (++made % 100 != 0);
      co_await sleep_for(1min);
    }
    for (const Credential& each : co_await site.admin.call_any(ListCredentialsRequest{}, kPatience))
      EXPECT_LT(each.expires, runtime().wall_time());
  });
}

}  // namespace
}  // namespace varve::rig
