#include "config/pki.h"
#include "protocol/access_messages.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(Revocation, ReachesANodeWithoutEtcdThroughItsPeersOrTheBucket) {
  for (const bool has_peers : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      const KeyPair authority = create_authority("ours");
      const std::string pem = issue_certificate(authority, {"bob", "operator", {}}).certificate;
      const Identity bob{Role::kOperator, "bob", inspect_certificate(pem).serial, Timestamp::max()};
      const Identity unlisted{Role::kOperator, "bob", "AB", Timestamp::max()};
      co_await site.admin.call_any(RecordCertificateRequest{pem}, kPatience);
      const auto direct = store.attach();
      const auto list_of = [&](const char* node) -> CredentialList& {
        return site.machines.at(node).node->credentials();
      };
      for (const char* node : {"n1", "n2"}) {
        if (!has_peers) list_of(node).keep_in({*direct, site.key}, authority.certificate);
      }
      co_await sleep_for(1s);
      site.kv.cut("n1");
      for (const char* node : {"n2", "n3"}) {
        if (!has_peers) site.network.cut("n1", node);
      }
      co_await site.admin.rpc().call("n2:1", RevokeRequest{"bob"}, kPatience);
      EXPECT_FALSE(list_of("n1").is_shut_out(bob));
      co_await sleep_for(20s);
      EXPECT_TRUE(list_of("n1").is_shut_out(bob));
      EXPECT_TRUE(list_of("n1").is_shut_out(unlisted));
      for (const char* node : {"n1", "n2"}) site.kill(node);
    });
  }
}

TEST(Revocation, AListThatIsWithheldAfterARecoveryLetsNoUnlistedPersonIn) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const KeyPair authority = create_authority("ours");
    const std::string pem = issue_certificate(authority, {"bob", "operator", {}}).certificate;
    const Identity bob{Role::kOperator, "bob", inspect_certificate(pem).serial, Timestamp::max()};
    const Identity carol{Role::kOperator, "carol", "AB", Timestamp::max()};
    const auto direct = store.attach();
    site.machines.at("n1").node->credentials().keep_in({*direct, site.key}, authority.certificate);
    co_await site.admin.call_any(RecordCertificateRequest{pem}, kPatience);
    co_await site.admin.rpc().call("n1:1", RevokeRequest{"bob"}, kPatience);
    for (const auto& [name, machine] : site.machines) site.kill(name);
    for (const auto& [key, content] : store.objects()) {
      if (key.starts_with("revocations/")) store.faults().archived.insert(key);
    }

    Site recovered(world, store);
    co_await sleep_for(3s);
    co_await await_job(recovered.admin, AdoptRequest{}, kPatience);
    CredentialList& list = recovered.machines.at("n1").node->credentials();
    list.keep_in({*direct, site.key}, authority.certificate);
    co_await sleep_for(10s);
    EXPECT_TRUE(list.is_shut_out(bob));
    EXPECT_FALSE(list.is_shut_out({Role::kAdmin, "founder", "CD", Timestamp::max()}));
    const auto kv = recovered.kv.attach("admin");
    EXPECT_NE(co_await load_doubt_of_revocations(*kv), "");
    store.faults().archived.clear();
    co_await sleep_for(10s);
    EXPECT_EQ(co_await load_doubt_of_revocations(*kv), "");
    EXPECT_TRUE(list.is_shut_out(bob));
    EXPECT_FALSE(list.is_shut_out(carol));
    recovered.kill("n1");
  });
}

TEST(Tokens, ExpireByTheClustersClock) {
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto make = [&](const char* id, Duration lifetime) {
      return site.admin.rpc().call("n1:1", RecordTokenRequest{id, Role::kViewer, lifetime}, kPatience);
    };
    co_await make("A1", 24h);
    co_await make("A2", 1s);
    site.machines.at("n1").process.shift_wall_clock(48h);
    co_await sleep_for(5s);
    EXPECT_LT((co_await make("A3", 1h)).expires, runtime().wall_time() + 2h);
    std::set<std::string> listed;
    for (const Credential& each : co_await site.admin.call_any(ListCredentialsRequest{}, kPatience))
      listed.insert(each.id);
    EXPECT_EQ(listed, (std::set<std::string>{"A1", "A3"}));
  });
}

}  // namespace
}  // namespace varve::rig
