#include "clients/etcd/etcd.h"

#include <gmock/gmock.h>

#include <csignal>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "clients/etcd/table.h"
#include "clients/firewall.h"
#include "clients/net/http.h"
#include "clients/servers.h"
#include "config/pki.h"

namespace varve {
namespace {

Bytes text(std::string content) { return Bytes(std::move(content)); }

class EtcdTest : public testing::Test {
 protected:
  void start(size_t count) {
    count_ = count;
    for (size_t member = 0; member < count; ++member) start_member(member);
    etcd_ = std::make_unique<Etcd>(options());
    loop_.run([&] { return until_available(); });
  }

  void start_member(size_t member) {
    std::string cluster;
    for (size_t i = 0; i < count_; ++i)
      cluster += fmt::format("{}m{}=http://{}", i == 0 ? "" : ",", i, peers_[i].address());
    const std::string name = fmt::format("m{}", member);
    const std::string client = "https://" + clients_[member].address();
    const std::string peer = "http://" + peers_[member].address();
    members_[member].emplace(
        std::vector<std::string>{
            "etcd", "--name=" + name, "--data-dir=" + folder_ / name, "--initial-cluster=" + cluster,
            "--listen-client-urls=" + client, "--advertise-client-urls=" + client,
            "--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer, "--client-cert-auth",
            "--trusted-ca-file=" + ca_file_, "--cert-file=" + certificate_file_, "--key-file=" + key_file_,
            "--heartbeat-interval=50", "--election-timeout=500",
            fmt::format("--experimental-watch-progress-notify-interval={}ms",
                        Etcd::kWatchProgressEvery.count()),
            fmt::format("--quota-backend-bytes={}", quota_)},
        folder_ / (name + ".log"));
  }

  EtcdOptions options() const {
    EtcdOptions options{.ca = authority_.certificate, .certificate = node_.certificate, .key = node_.key};
    for (size_t i = 0; i < count_; ++i) options.endpoints.push_back(clients_[i].address());
    return options;
  }

  Task<> until_available() {
    const Instant deadline = now() + 60s;
    while (const auto error = co_await error_of(etcd_->get("any"))) {
      if (now() > deadline) throw Error(*error);
      co_await sleep_for(50ms);
    }
  }

  Task<Revision> put(std::string key, std::string value) {
    co_return (co_await etcd_->commit({.changes = {{std::move(key), text(std::move(value))}}}))
        .value_or(Revision{});
  }

  EventLoop loop_;
  TemporaryFolder folder_;
  KeyPair authority_ = create_authority("etcd");
  KeyPair server_ = issue_certificate(authority_, {"member", "etcd", {"127.0.0.1"}});
  KeyPair node_ = issue_certificate(authority_, {"node1", "node"});
  std::string ca_file_ = folder_.write("ca.pem", authority_.certificate);
  std::string certificate_file_ = folder_.write("server.pem", server_.certificate);
  std::string key_file_ = folder_.write("server.key", server_.key);
  size_t count_ = 0;
  uint64_t quota_ = kGiB;
  std::array<ReservedPort, 3> clients_;
  std::array<ReservedPort, 3> peers_;
  std::array<std::optional<ChildProcess>, 3> members_;
  std::unique_ptr<Etcd> etcd_;
};

TEST_F(EtcdTest, CommitsOnlyWhatIsExpected) {
  start(1);
  loop_.run([&]() -> Task<> {
    const std::string key("k\0\xff y", 5);
    EXPECT_FALSE(co_await etcd_->get(key));
    const KvTransaction create{.expect = {{key, {}}},
                               .changes = {{key, text({"\0\1", 2})}, {"empty", Bytes()}}};
    const Revision first = (co_await etcd_->commit(create)).value();
    EXPECT_FALSE(co_await etcd_->commit(create));
    const KvEntry entry = (co_await etcd_->get(key)).value();
    EXPECT_EQ(entry.key, key);
    EXPECT_EQ(entry.value, text({"\0\1", 2}));
    EXPECT_EQ(entry.revision, first);
    EXPECT_TRUE((co_await etcd_->get("empty")).value().value.empty());
    EXPECT_EQ(co_await etcd_->commit({.expect = {{key, first}}}), first);
    EXPECT_FALSE(co_await etcd_->commit({.expect = {{key, first + 1}}, .changes = {{key, std::nullopt}}}));
    EXPECT_EQ(co_await etcd_->commit({.expect = {{key, first}}, .changes = {{key, std::nullopt}}}),
              first + 1);
    EXPECT_FALSE(co_await etcd_->get(key));
    co_await put("large", std::string(kMiB, 'x'));
    EXPECT_EQ((co_await etcd_->get("large")).value().value.size(), kMiB);
  });
}

TEST_F(EtcdTest, CallsThatShareARequestHaveTheirOwnOutcomes) {
  start(1);
  loop_.run([&]() -> Task<> {
    constexpr size_t kCalls = 300;
    const Revision guard = co_await put("guard", "");
    std::vector<std::optional<Revision>> outcomes(kCalls);
    co_await parallel_for(kCalls, kCalls, [&](size_t i) -> Task<> {
      const std::string key = std::to_string(i);
      KvTransaction transaction{.expect = {{"guard", i % 3 == 0 ? guard + 1 : guard}, {key, {}}},
                                .changes = {{key, text(key)}, {key + "-absent"}}};
      if (i == 100) {
        transaction.changes.push_back({key, text("twice")});
        EXPECT_TRUE(co_await error_of(etcd_->commit(transaction)));
        co_return;
      }
      outcomes[i] = co_await etcd_->commit(transaction);
      EXPECT_EQ(outcomes[i].has_value(), i % 3 != 0) << i;
    });
    EXPECT_LT(std::set(outcomes.begin(), outcomes.end()).size(), 12U);
    co_await parallel_for(2 * kCalls, 2 * kCalls, [&](size_t call) -> Task<> {
      const std::string key = std::to_string(call / 2);
      const std::optional<KvEntry> entry = co_await etcd_->get(key);
      EXPECT_EQ(entry ? std::optional(entry->revision) : std::nullopt, outcomes[call / 2]) << key;
      EXPECT_TRUE(!entry || entry->value == text(key)) << key;
    });
  });
}

TEST_F(EtcdTest, OfCommitsThatExcludeEachOtherOneWins) {
  start(1);
  loop_.run([&]() -> Task<> {
    std::array<int, 20> winners{};
    // Each of a pair writes the key that the other expects to be absent.
    co_await parallel_for(2 * winners.size(), 2 * winners.size(), [&](size_t i) -> Task<> {
      if (co_await etcd_->commit(
              {.expect = {{std::to_string(i ^ 1U), {}}}, .changes = {{std::to_string(i), text("")}}}))
        ++winners[i / 2];
    });
    EXPECT_THAT(winners, testing::Each(1));
  });
}

TEST_F(EtcdTest, TakesChangesAgainAfterItsQuotaWasFull) {
  quota_ = 16 * kMiB;
  start(3);
  loop_.run([&]() -> Task<> {
    EXPECT_FALSE(co_await etcd_->reclaim_space());
    std::optional<Error> refusal;
    for (int i = 0; i < 1000 && !(refusal && std::string(refusal->what()).find("space") != std::string::npos);
         ++i)
      refusal = co_await error_of(put("large", std::string(kMiB / 2, 'x')));
    EXPECT_THAT(refusal.value().what(), testing::HasSubstr("space exceeded"));
    EXPECT_TRUE(co_await error_of(put("small", "1")));
    EXPECT_TRUE(co_await etcd_->reclaim_space());
    co_await put("small", "2");
    EXPECT_EQ((co_await etcd_->get("large")).value().value.size(), kMiB / 2);
    EXPECT_FALSE(co_await etcd_->reclaim_space());
  });
}

TEST_F(EtcdTest, ListsEveryPageAtOneRevision) {
  start(1);
  loop_.run([&]() -> Task<> {
    for (int batch = 0; batch < 12; ++batch) {
      KvTransaction transaction;
      for (int i = 0; i < 100; ++i)
        transaction.changes.push_back({fmt::format("a/{:04}", batch * 100 + i), text("0")});
      co_await etcd_->commit(transaction);
    }
    co_await put("a0", "outside");
    Scope writer;
    writer.spawn([&]() -> Task<> {
      for (int i = 1;; ++i) {
        const Bytes value = text(std::to_string(i));
        co_await etcd_->commit({.changes = {{"a/0000", value}, {"a/1199", value}}});
      }
    });
    for (int round = 0; round < 5; ++round) {
      const KvListing listing = co_await etcd_->list("a/");
      EXPECT_EQ(listing.entries.size(), 1200);
      EXPECT_EQ(listing.entries.at(500).key, "a/0500");
      EXPECT_EQ(listing.entries.front().value, listing.entries.back().value);
    }
  });
}

TEST(EtcdPages, FollowTheSizeOfTheValues) {
  for (const size_t value : {size_t{0}, 100UL, 40 * kKiB, 300 * kKiB, kMiB}) {
    size_t keys = 1;
    for (int page = 0; page < 10; ++page) {
      keys = Etcd::next_page_keys(keys, keys * value);
      EXPECT_GE(keys, 1);
      EXPECT_LE(keys * value, kMiB);
    }
    EXPECT_EQ(keys == 500, value <= 100);
  }
}

TEST_F(EtcdTest, ListsLargeValues) {
  start(1);
  loop_.run([&]() -> Task<> {
    constexpr size_t kKeys = 40;
    const Bytes value(std::string(100 * kKiB, 'v'));
    for (size_t key = 0; key < kKeys; ++key)
      co_await etcd_->commit({.changes = {{fmt::format("a/{:04}", key), value}}});
    const KvListing listing = co_await etcd_->list("a/");
    EXPECT_EQ(listing.entries.size(), kKeys);
    EXPECT_EQ(listing.entries.back().key, "a/0039");
    EXPECT_EQ(listing.entries.back().value, value);
  });
}

TEST_F(EtcdTest, WatchesFromARevisionOrSaysThatItCannot) {
  start(1);
  loop_.run([&]() -> Task<> {
    const Revision first = co_await put("w/a", "1");
    const Revision second = co_await put("w/b", "2");
    co_await put("x", "outside");
    const auto watch = etcd_->watch("w/", first);
    auto changes = co_await watch->next();
    EXPECT_EQ(changes.size(), 1);
    EXPECT_EQ(changes.at(0).key, "w/b");
    EXPECT_EQ(changes.at(0).revision, second);
    EXPECT_THAT((co_await error_of(with_timeout(2s, "quiet", watch->next())))->what(),
                testing::HasSubstr("quiet"));
    const auto erased = co_await etcd_->commit({.changes = {{"w/a", std::nullopt}}});
    changes = co_await watch->next();
    EXPECT_FALSE(changes.at(0).value);
    EXPECT_EQ(changes.at(0).revision, erased);

    HttpClient http({authority_.certificate, node_.certificate, node_.key});
    const HttpResponse compacted =
        co_await http.send({.method = "POST",
                            .url = "https://" + clients_[0].address() + "/v3/kv/compaction",
                            .body = {text(fmt::format(R"({{"revision": {}}})", *erased))}});
    EXPECT_EQ(compacted.status, 200);
    EXPECT_EQ(co_await failure_of(etcd_->watch("w/", first)->next()), ErrorCode::kUnavailable);
    co_await put("w/b", "later");
    EXPECT_EQ(co_await failure_of(etcd_->watch("w/", {erased->value - 1})->next()), ErrorCode::kUnavailable);
    EXPECT_EQ((co_await etcd_->watch("w/", *erased)->next()).at(0).key, "w/b");
    EXPECT_EQ(co_await failure_of(etcd_->watch("w/", first + 1000)->next()), ErrorCode::kUnavailable);
  });
}

TEST_F(EtcdTest, GoesOnWithoutAnyOneMember) {
  start(3);
  loop_.run([&]() -> Task<> {
    EXPECT_EQ((co_await etcd_->members()).size(), 3);
    for (size_t member = 0; member < 3; ++member) {
      members_[member]->signal(SIGSTOP);
      co_await until_available();
      const Revision paused = co_await put("k", "paused");
      members_[member].reset();
      EXPECT_EQ((co_await etcd_->get("k")).value().revision, paused);
      EXPECT_EQ(co_await put("k", "dead"), paused + 1);
      start_member(member);
    }
  });
}

// Whichever leads is paused in its turn, as is the member that the client uses.
TEST_F(EtcdTest, AChangeThatASilentMemberStrandsIsGivenUpWithoutATimeout) {
  start(3);
  loop_.run([&]() -> Task<> {
    for (const size_t distance : {0, 1}) {
      for (size_t paused = 0; paused < 3; ++paused) {
        EtcdOptions patient = options();
        patient.patience = 1min;
        std::swap(patient.endpoints[0], patient.endpoints[(paused + distance) % 3]);
        Etcd etcd(patient);
        while (!(co_await etcd.silent_members()).empty()) co_await sleep_for(50ms);
        co_await etcd.get("k");
        members_[paused]->signal(SIGSTOP);
        while (const auto error = co_await error_of(etcd.commit({.changes = {{"k", text("v")}}})))
          EXPECT_THAT(error->what(), testing::Not(testing::HasSubstr("timed out")));
        members_[paused]->signal(SIGCONT);
      }
    }
  });
}

TEST_F(EtcdTest, AWatchBreaksWhenItsMemberIsPausedOrAlone) {
  start(3);
  loop_.run([&]() -> Task<> {
    EtcdOptions only_first = options();
    only_first.endpoints.resize(1);
    Etcd first(only_first);
    for (const std::vector<size_t>& paused : {std::vector<size_t>{0}, {1, 2}}) {
      while (co_await error_of(first.get("k"))) co_await sleep_for(50ms);
      const auto watch = first.watch("k", (co_await first.list("k")).revision);
      co_await put("k", "seen");
      EXPECT_EQ((co_await watch->next()).size(), 1);
      for (const size_t member : paused) members_[member]->signal(SIGSTOP);
      EXPECT_EQ(co_await failure_of(watch->next()), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(first.get("k")), ErrorCode::kUnavailable);
      for (const size_t member : paused) members_[member]->signal(SIGCONT);
    }
  });
}

TEST_F(EtcdTest, AnIdleWatchLastsAndOneOnAForgottenConnectionBreaks) {
  start(1);
  Firewall firewall(clients_[0].number());
  loop_.run([&]() -> Task<> {
    EtcdOptions behind = options();
    behind.endpoints = {firewall.address()};
    Etcd client(behind);
    const auto watch = client.watch("k", (co_await client.list("k")).revision);
    const Duration idle = 10 * Etcd::kWatchProgressEvery;
    EXPECT_THAT((co_await error_of(with_timeout(idle, "quiet", watch->next())))->what(),
                testing::HasSubstr("quiet"));
    co_await put("k", "seen");
    EXPECT_EQ((co_await watch->next()).size(), 1);

    Mirror<int> mirror(client, "m/");
    co_await mirror.wait_until_loaded();
    const auto set = [&](int value) -> Task<> {
      co_await etcd_->commit({.changes = {{"m/a", encode(value)}}});
      while (mirror.find("a") == nullptr || *mirror.find("a") != value) co_await mirror.changed().wait();
    };
    co_await set(1);
    firewall.forget_connections();
    co_await with_timeout(1min, "following a change", set(2));
  });
}

TEST_F(EtcdTest, BothSidesCheckCertificates) {
  start(1);
  loop_.run([&]() -> Task<> {
    const KeyPair other = create_authority("other");
    EtcdOptions wary = options();
    wary.ca = other.certificate;
    EXPECT_EQ(co_await failure_of(Etcd(wary).get("k")), ErrorCode::kDenied);
    const KeyPair stranger = issue_certificate(other, {"node1", "node"});
    EtcdOptions unknown = options();
    unknown.certificate = stranger.certificate;
    unknown.key = stranger.key;
    unknown.patience = 500ms;
    EXPECT_TRUE(co_await error_of(Etcd(unknown).commit({.changes = {{"k", text("v")}}})));
    EXPECT_FALSE(co_await etcd_->get("k"));
  });
}

}  // namespace
}  // namespace varve
