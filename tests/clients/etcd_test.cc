#include "clients/etcd/etcd.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "clients/etcd/seal.h"
#include "clients/etcd/table.h"
#include "clients/firewall.h"
#include "clients/net/http.h"
#include "clients/servers.h"
#include "config/pki.h"
#include "node/etcd/database.h"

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
            fmt::format("--experimental-watch-progress-notify-interval={}ms", progress_every_.count()),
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

  std::string database(size_t member) { return folder_ / fmt::format("m{}/member/snap/db", member); }

  std::string read_database(size_t member) {
    return (std::ostringstream() << std::ifstream(database(member), std::ios::binary).rdbuf()).str();
  }

  // Flips a bit in every copy of `words`, in place: a running member maps the file.
  void rot(size_t member, const std::string& words) {
    const std::string content = read_database(member);
    std::fstream file(database(member), std::ios::in | std::ios::out | std::ios::binary);
    for (size_t at = content.find(words); at != std::string::npos; at = content.find(words, at + 1))
      file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(words[0] ^ 1));
  }

  // The first member starts again without any row of `key`.
  Task<> lose_rows(std::string key) {
    for (const std::string later : {"the next commit", "the one after it"}) {
      co_await put("later", later);
      while (read_database(0).find(later) == std::string::npos) co_await sleep_for(50ms);
    }
    members_[0].reset();
    rot(0, key);
    start_member(0);
    while (!(co_await etcd_->silent_members()).empty()) co_await sleep_for(50ms);
    while (co_await error_of(Etcd(options()).require_every_member())) co_await sleep_for(50ms);
  }

  // A client that asks that member first.
  EtcdOptions beginning_with(size_t member) const {
    EtcdOptions chosen = options();
    std::ranges::rotate(chosen.endpoints, chosen.endpoints.begin() + static_cast<ptrdiff_t>(member));
    return chosen;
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
  std::chrono::milliseconds progress_every_ = Etcd::kWatchProgressEvery;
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
    EXPECT_EQ(co_await etcd_->commit({.expect = {{key, first}}}), first + 2);  // Each has a receipt.
    EXPECT_EQ((co_await etcd_->get(key)).value().revision, first);
    EXPECT_FALSE(co_await etcd_->commit({.expect = {{key, first + 1}}, .changes = {{key, std::nullopt}}}));
    EXPECT_EQ(co_await etcd_->commit({.expect = {{key, first}}, .changes = {{key, std::nullopt}}}),
              first + 4);
    EXPECT_FALSE(co_await etcd_->get(key));
    co_await put("large", std::string(kMiB, 'x'));
    EXPECT_EQ((co_await etcd_->get("large")).value().value.size(), kMiB);
  });
}

TEST(EtcdSeal, NoFlippedBitPassesForSoundOrForAValueWithoutASeal) {
  for (const std::string value : {"", "a value"}) {
    const std::string sealed = seal_value("key", value);
    EXPECT_EQ(unseal_value("key", text(sealed)), text(value));
    EXPECT_EQ(unseal_value("key", text(value)), text(value));
    EXPECT_EQ(check_seal("kex", sealed), SealState::kBroken);
    for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
      std::string rotten = sealed;
      rotten[bit / 8] = static_cast<char>(rotten[bit / 8] ^ (1 << (bit % 8)));
      EXPECT_EQ(check_seal("key", rotten), SealState::kBroken) << bit;
      rotten[3] = '?';
      if (bit >= 16) EXPECT_EQ(check_seal("key", rotten), SealState::kBroken) << bit;
    }
  }
}

TEST_F(EtcdTest, AValueThatRotsUnderARunningMemberIsReadFromAnother) {
  start(3);
  loop_.run([&]() -> Task<> {
    etcd_->seal_values_but({});
    const Revision revision = co_await put("key", "precious");
    // A member answers from memory until later changes have reached its file.
    const auto spoil = [&](size_t member) -> Task<> {
      while (co_await etcd_->digest(clients_[member].address(), revision)) {
        co_await put("later", "");
        co_await sleep_for(150ms);
        rot(member, "precious");
      }
    };
    for (size_t member = 0; member < 2; ++member) co_await spoil(member);
    EXPECT_EQ((co_await Etcd(options()).get("key")).value().value, text("precious"));
    EXPECT_EQ((co_await Etcd(options()).list("")).entries.at(0).value, text("precious"));
    co_await spoil(2);
    EXPECT_TRUE(co_await error_of(etcd_->get("key")));
  });
}

TEST_F(EtcdTest, AValueThatHasLostItsSealOnOneMemberIsNotSealedAgain) {
  start(3);
  loop_.run([&]() -> Task<> {
    etcd_->seal_values_but({});
    const Revision revision = co_await put("key", "precious");
    EtcdOptions only_first = options();
    only_first.endpoints.resize(1);
    Etcd damaged(only_first);
    const auto sound = co_await etcd_->digest(clients_[1].address(), revision);
    while ((co_await etcd_->digest(clients_[0].address(), revision)).value_or(*sound) == sound) {
      co_await put("later", "");
      co_await sleep_for(150ms);
      rot(0, seal_value(options().prefix + "key", "precious"));
      rot(0, "precious");
    }
    damaged.use_endpoints(options().endpoints);
    damaged.seal_values_but({});
    co_await error_of(damaged.seal_old_values());
    etcd_->use_endpoints({clients_[1].address()});
    const KvEntry entry = (co_await etcd_->get("key")).value();
    EXPECT_EQ(entry.value, text("precious"));
    EXPECT_EQ(entry.revision, revision);
  });
}

TEST_F(EtcdTest, AChangeIsForgottenOnlyIfTwoMembersLackIt) {
  start(3);
  loop_.run([&]() -> Task<> {
    const Revision revision = co_await put("precious-mark", "");
    co_await lose_rows("precious-mark");
    const auto is_forgotten = [&](std::string key, Revision given) -> Task<bool> {
      co_return co_await Etcd(options()).has_forgotten(std::move(key), given);
    };
    EXPECT_FALSE(co_await is_forgotten("precious-mark", revision));
    EXPECT_TRUE(co_await is_forgotten("precious-mark", revision + 1));
    EXPECT_TRUE(co_await is_forgotten("never made", revision));
    EXPECT_TRUE(co_await is_forgotten("never made", revision + 1000));

    const Revision erased = co_await put("erased", "");
    const Revision last = (co_await etcd_->commit({.changes = {{"erased", std::nullopt}}})).value();
    EXPECT_FALSE(co_await is_forgotten("erased", erased));
    HttpClient http({authority_.certificate, node_.certificate, node_.key});
    co_await http.send({.method = "POST",
                        .url = "https://" + clients_[0].address() + "/v3/kv/compaction",
                        .body = {text(fmt::format(R"({{"revision": {}}})", last))}});
    EXPECT_FALSE(co_await is_forgotten("erased", erased));
  });
}

TEST_F(EtcdTest, ARowThatOneMemberHasLostIsStillReadListedAndWatched) {
  start(3);
  loop_.run([&]() -> Task<> {
    const Revision before = co_await put("w/first", "");
    const Revision revision = co_await put("w/precious", "value");
    co_await put("w/last", "");
    co_await lose_rows("w/precious");
    for (size_t first = 0; first < 3; ++first) {
      SCOPED_TRACE(first);
      EXPECT_EQ((co_await Etcd(beginning_with(first)).get("w/precious")).value_or(KvEntry{}).revision,
                revision);
      EXPECT_EQ((co_await Etcd(beginning_with(first)).list("w/")).entries.size(), 3U);
      Etcd together(beginning_with(first));
      co_await parallel_for(9, 9, [&](size_t call) -> Task<> {
        EXPECT_EQ((co_await together.get(call == 8 ? "w/precious" : std::to_string(call))).has_value(),
                  call == 8);
      });
      Etcd watching(beginning_with(first));
      const auto watch = watching.watch("w/", before);
      EXPECT_EQ((co_await watch->next()).at(0).key, "w/precious");
    }

    EtcdOptions only_first = options();
    only_first.endpoints.resize(1);
    EXPECT_TRUE(co_await Etcd(only_first).get("w/precious"));

    members_[2].reset();
    co_await until_available();
    EXPECT_EQ(co_await failure_of(Etcd(options()).get("w/precious")), ErrorCode::kUnavailable);
  });
}

TEST_F(EtcdTest, NoCommitHasTheOutcomeThatOnlyADamagedMemberCameTo) {
  start(3);
  loop_.run([&]() -> Task<> {
    std::vector<Revision> revisions;
    for (size_t index = 0; index < 4; ++index)
      revisions.push_back(co_await put(fmt::format("precious-{}", index), ""));
    co_await lose_rows("precious");
    for (size_t index = 0; index < revisions.size(); ++index) {
      SCOPED_TRACE(index);
      const bool is_expected = index % 2 == 1;
      const std::string key = fmt::format("precious-{}", index);
      Etcd client(options());
      if (index < 2) client.mark().key = "mark";
      const KvTransaction change{.expect = {{key, is_expected ? revisions[index] : Revision{}}},
                                 .changes = {{key, text("changed")}}};
      EXPECT_EQ(co_await failure_of(client.commit(change)), ErrorCode::kUnavailable);
      EXPECT_EQ((co_await client.get(key)).value().value, text(is_expected ? "changed" : ""));
      EXPECT_TRUE(
          co_await client.commit({.expect = {{key + "-new", {}}}, .changes = {{key + "-new", text("")}}}));
    }
  });
}

TEST_F(EtcdTest, OldValuesAreSealedOnce) {
  start(1);
  loop_.run([&]() -> Task<> {
    const Revision spared = co_await put("spared", "value");
    const Revision empty = co_await put("empty", "");
    for (int i = 0; i < 30; ++i) co_await put(fmt::format("old/{}", i), "value");
    const Revision before = (co_await etcd_->list("")).revision;
    etcd_->seal_values_but({"spared"});
    co_await etcd_->seal_old_values();
    const KvListing sealed = co_await etcd_->list("old/");
    EXPECT_EQ(sealed.entries.size(), 30U);
    for (const KvEntry& entry : sealed.entries) {
      EXPECT_EQ(entry.value, text("value"));
      EXPECT_GT(entry.revision, before);
    }
    EXPECT_EQ((co_await etcd_->get("spared")).value().revision, spared);
    EXPECT_EQ((co_await etcd_->get("empty")).value().revision, empty);
    co_await etcd_->seal_old_values();
    EXPECT_EQ((co_await etcd_->list("")).revision, sealed.revision);
  });
}

TEST_F(EtcdTest, NothingIsCommittedWhereTheMarkIsOlder) {
  start(1);
  loop_.run([&]() -> Task<> {
    etcd_->mark().key = "mark";
    KvTransaction widest;
    for (int i = 0; i < 126; ++i) widest.changes.push_back({std::to_string(i), text("value")});
    const Revision last = (co_await etcd_->commit(widest)).value();
    EXPECT_EQ(etcd_->mark().revision, last);
    EXPECT_FALSE(co_await etcd_->commit({.expect = {{"0", {}}}, .changes = {{"0", std::nullopt}}}));
    ++etcd_->mark().revision.value;
    for (int i = 0; i < 3; ++i) co_await etcd_->put_without_mark("another's");
    EXPECT_TRUE(co_await error_of(put("key", "value")));
    EXPECT_FALSE(co_await etcd_->get("key"));
  });
}

TEST_F(EtcdTest, AStoppedMembersDatabaseIsCheckedWhateverItHolds) {
  start(1);
  loop_.run([&]() -> Task<> {
    etcd_->seal_values_but({});
    for (size_t i = 0; i < 40; ++i) co_await put(fmt::format("key-{}", i), std::string(i * 150, 'x'));
    co_await put("last", "precious");
    while (read_database(0).find("precious") == std::string::npos) co_await sleep_for(50ms);
    co_await put("later", "so that the commit before has ended");
    while (read_database(0).find("has ended") == std::string::npos) co_await sleep_for(50ms);
  });
  members_[0].reset();
  const std::string sound = read_database(0);
  EXPECT_FALSE(is_database_damaged(folder_ / "m0"));
  for (const char* words : {"precious", "varve/key-7"}) {
    rot(0, words);
    EXPECT_TRUE(is_database_damaged(folder_ / "m0")) << words;
    std::ofstream(database(0), std::ios::binary) << sound;
  }

  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  size_t found = 0;
  const auto level = spdlog::get_level();
  spdlog::set_level(spdlog::level::err);
  for (int round = 0; round < 1000; ++round) {
    std::string fuzzed = sound;
    for (int flips = 0; flips < 8; ++flips)  // Where the pages have their heads and entries.
      fuzzed.at((random() % (sound.size() / 4096) * 4096) + (random() % 96)) = static_cast<char>(random());
    std::ofstream(database(0), std::ios::binary) << fuzzed;
    found += is_database_damaged(folder_ / "m0") ? 1 : 0;
  }
  spdlog::set_level(level);
  EXPECT_GT(found, 100U);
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

TEST_F(EtcdTest, NoticesOfProgressDoNotKeepAWatchOnAMemberThatIsAlone) {
  progress_every_ /= 5;
  start(3);
  loop_.run([&]() -> Task<> {
    EtcdOptions only_first = options();
    only_first.endpoints.resize(1);
    Etcd first(only_first);
    while (co_await error_of(first.get("k"))) co_await sleep_for(50ms);
    const auto watch = first.watch("k", (co_await first.list("k")).revision);
    for (const size_t member : {1, 2}) members_[member].reset();
    const auto error = co_await error_of(with_timeout(1min, "the test", watch->next()));
    EXPECT_THAT(error.value().what(), testing::Not(testing::HasSubstr("the test")));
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
