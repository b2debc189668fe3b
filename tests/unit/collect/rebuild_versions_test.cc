// Packs that are stored again from the journals after they have been hollowed or healed.
#include "node/collect/ledger.h"
#include "node/collect/versions.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

enum class Harm : uint8_t { kLoss, kRottenFrame, kRottenDirectory };
constexpr std::array kHarms = {Harm::kLoss, Harm::kRottenFrame, Harm::kRottenDirectory};

// One pack, of which a pinned bookmark needs half. No key of a pack may be written twice.
class Story {
 public:
  Story(Site& its_site, sim::SimStore& its_store) : site(its_site), store(its_store) {
    store.observe([again = may_be_written_again, written = std::set<std::string>()](
                      const std::string& put, const std::optional<Bytes>& content) mutable {
      if (content && put.starts_with("packs/") && put != *again)
        EXPECT_TRUE(written.insert(put).second) << put;
    });
  }

  Task<> write() {
    co_await site.create("g", kShort);
    for (const uint64_t seed : {1, 2}) co_await site.write("g", 0, noise(128 * kKiB, seed));
    const CreateBookmarkRequest bookmark{.name = "b", .pinned = true};
    point = co_await site.point("g");
    point.time = (co_await site.admin.call_leader("g", bookmark, kPatience)).time;
    co_await site.write("g", 0, noise(4 * kKiB, 3));
    const auto packs = co_await added_by(site.ship("g"), store, "packs/");
    EXPECT_EQ(packs.size(), 1U);
    pack = parse_pack_key(packs.begin()->first).value();
    co_await site.restart_each();  // So no node has it among its recent uploads.
  }

  Task<> hollow() {
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_EQ(versions(), std::vector{1U});
  }

  void harm(Harm how) {
    const std::string key = pack_key(pack, versions().at(0));
    if (how == Harm::kLoss) {
      store.objects().erase(key);
    } else {
      store.damage(key, how == Harm::kRottenFrame ? 100 : store.objects().at(key).size() - 12);
    }
  }

  // Until the hook is cleared.
  void fail_uploads() {
    site.hook = [](Request request) -> Task<> {
      if (puts_a_version(request)) throw Error(ErrorCode::kDenied, "AccessDenied");
      co_return;
    };
  }

  Task<> expect_cure() {
    const CheckReport report = co_await site.check();
    EXPECT_FALSE(report.damage.at(0).cure.empty()) << "it was not stored again";
    co_await site.expect_exact(point);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  }

  Task<> expect_one_version_after_collections() {
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_TRUE((co_await site.collect()).problems.empty());
    EXPECT_EQ(versions().size(), 1U);
    const auto etcd = site.kv.attach();
    const auto direct = store.attach();
    Ledger ledger(*etcd, {*direct, site.key});
    co_await ledger.load(0);
    const PackFacts& facts = *ledger.table.find(pack);
    EXPECT_EQ(facts.version, versions().at(0));
    EXPECT_EQ(facts.size, bytes_under(store, pack_key(pack)));
    co_await site.expect_exact(point);
  }

  std::vector<uint32_t> versions() const {
    std::vector<uint32_t> stored;
    for (uint32_t version = 0; version <= kMaxPackVersion + 1; ++version) {
      if (store.objects().contains(pack_key(pack, version))) stored.push_back(version);
    }
    return stored;
  }

  std::shared_ptr<std::string> may_be_written_again = std::make_shared<std::string>();
  Site& site;
  sim::SimStore& store;
  PackId pack;
  KnownPoint point;
};

void tell(const std::function<Task<>(Story&)>& rest) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    Story story(site, store);
    co_await story.write();
    co_await rest(story);
  });
}

TEST(RebuildVersions, AHollowedPackIsStoredAgain) {
  for (const Harm harm : kHarms) {
    SCOPED_TRACE(static_cast<int>(harm));
    tell([&](Story& story) -> Task<> {
      co_await story.hollow();
      story.harm(harm);
      co_await story.expect_cure();
      EXPECT_TRUE(story.store.objects().contains(pack_key(story.pack, 2)));
      co_await story.expect_one_version_after_collections();
    });
  }
}

TEST(RebuildVersions, AHealedPackIsStoredAgain) {
  for (const Harm first : kHarms) {
    for (const Harm second : kHarms) {
      SCOPED_TRACE(fmt::format("{} {}", static_cast<int>(first), static_cast<int>(second)));
      tell([&](Story& story) -> Task<> {
        for (const Harm harm : {first, second}) {
          story.harm(harm);
          co_await story.expect_cure();
        }
        EXPECT_TRUE(story.store.objects().contains(pack_key(story.pack, 2)));
        co_await story.expect_one_version_after_collections();
      });
    }
  }
}

TEST(RebuildVersions, LostVersionsMayComeBack) {
  tell([](Story& story) -> Task<> {
    auto& objects = story.store.objects();
    std::map<std::string, Bytes> away = {*objects.find(pack_key(story.pack))};
    co_await story.hollow();
    for (const uint32_t version : {1, 2}) {
      away.insert(objects.extract(pack_key(story.pack, version)));
      co_await story.expect_cure();
    }
    objects.merge(away);
    EXPECT_EQ(story.versions(), (std::vector{0U, 1U, 2U, 3U}));
    co_await story.site.expect_exact(story.point);
    co_await story.expect_one_version_after_collections();
  });
}

// As after an adoption, or an upgrade from a release that kept no record of it.
TEST(RebuildVersions, EtcdNeedNotKnowOfTheHollowing) {
  for (const Harm harm : kHarms) {
    tell([&](Story& story) -> Task<> {
      co_await story.hollow();
      ObjectSet forgotten;
      forgotten.add(story.pack);
      const auto etcd = story.site.kv.attach();
      co_await drop_allotments(*etcd, forgotten);
      story.harm(harm);
      co_await story.expect_cure();
      co_await story.expect_one_version_after_collections();
    });
  }
}

TEST(RebuildVersions, FailedUploadsDoNotUseThemUp) {
  for (const bool of_hollowing : {true, false}) {
    SCOPED_TRACE(of_hollowing);
    tell([&](Story& story) -> Task<> {
      story.fail_uploads();
      for (uint32_t round = 0; round < 2 * kMaxPackVersion && of_hollowing; ++round)
        co_await failure_of(story.site.collect());
      story.harm(Harm::kRottenFrame);
      for (uint32_t round = 0; round < 2 * kMaxPackVersion && !of_hollowing; ++round)
        co_await failure_of(story.site.check());
      story.site.hook = {};
      EXPECT_EQ(story.versions(), std::vector{0U});
      co_await story.expect_cure();
      EXPECT_EQ(story.versions(), std::vector{kMaxPackVersion});
      co_await story.expect_one_version_after_collections();
    });
  }
}

TEST(RebuildVersions, HealingStoresTheLastAgainAndAnEarlierUploadOfItMayLandLate) {
  tell([](Story& story) -> Task<> {
    for (uint32_t version = 0; version < kMaxPackVersion; ++version) {
      story.harm(Harm::kRottenFrame);
      co_await story.expect_cure();
    }
    const std::string key = pack_key(story.pack, kMaxPackVersion);
    *story.may_be_written_again = key;
    const Bytes earlier = story.store.objects().at(key);
    for (const Harm harm : kHarms) {
      story.harm(harm);
      co_await story.expect_cure();
      co_await story.expect_one_version_after_collections();
    }
    story.store.objects()[key] = earlier;
    co_await story.expect_one_version_after_collections();
  });
}

// The store takes the new upload without its disk, and then lists the rotten one that the disk still has.
TEST(RebuildVersions, AnEarlierUploadOfTheLastDoesNotPassForALaterOne) {
  tell([](Story& story) -> Task<> {
    auto& objects = story.store.objects();
    const auto first = *objects.find(pack_key(story.pack));
    for (uint32_t version = 0; version < kMaxPackVersion; ++version) {
      story.harm(Harm::kRottenFrame);
      co_await story.expect_cure();
    }
    const std::string last = *story.may_be_written_again = pack_key(story.pack, kMaxPackVersion);
    story.harm(Harm::kRottenFrame);
    const Bytes rotten = objects.at(last);
    objects.insert(first);
    story.harm(Harm::kRottenFrame);
    story.site.hook = [&](Request request) -> Task<> {
      if (request.is_done && request.what == "put " + last) objects[last] = rotten;
      co_return;
    };
    co_await failure_of(story.site.check());
    EXPECT_EQ(story.versions(), (std::vector{0U, kMaxPackVersion}));
    story.site.hook = {};
    co_await story.expect_cure();
    co_await story.expect_one_version_after_collections();
  });
}

// That hollowing reads the old version, and a collection would keep what it makes in favour of a lower one.
TEST(RebuildVersions, HealingEndsAboveAHollowingThatBeganDuringItsUpload) {
  Gate gate;
  tell([&](Story& story) -> Task<> {
    story.harm(Harm::kRottenFrame);
    story.site.hook = gate.before("put " + pack_key(story.pack, 1));
    Scope healing;
    healing.spawn(story.expect_cure());
    co_await gate.reached();
    const auto etcd = story.site.kv.attach();
    const Allotment hollowing = (co_await allot_to_hollowing(*etcd, story.pack, 0)).value();
    gate.open();
    co_await healing.join();
    EXPECT_GT(story.versions().back(), hollowing.version);
    co_await story.expect_one_version_after_collections();
  });
}

// As if an earlier release had hollowed it for the seventh time.
TEST(RebuildVersions, DamageToALastVersionThatIsNotHealingsIsReportedAndItIsKept) {
  tell([](Story& story) -> Task<> {
    co_await story.hollow();
    auto& objects = story.store.objects();
    objects[pack_key(story.pack, kMaxPackVersion)] = objects.extract(pack_key(story.pack, 1)).mapped();
    story.harm(Harm::kRottenFrame);
    const CheckReport report = co_await story.site.check();
    EXPECT_TRUE(report.damage.at(0).cure.empty());
    EXPECT_FALSE(report.damage.at(0).spoils.empty());
    EXPECT_EQ(story.versions(), std::vector{kMaxPackVersion});
  });
}

TEST(RebuildVersions, AHollowedVersionStaysBesideALaterOneThatLacksItsEnd) {
  tell([](Story& story) -> Task<> {
    co_await story.hollow();
    const std::string start = noise(64 * kKiB, 1);
    const PackRange range{story.pack, 0, 64 * kKiB};
    const Frame frame{.steps = {{.length = 64 * kKiB}}, .literals = as_view(start)};
    const std::vector<SealedFrame> frames = {{range, {}, seal_frame(story.site.key, range, frame, 1)}};
    story.store.objects()[pack_key(story.pack, 2)] = flatten(assemble_pack(story.site.key, frames));
    EXPECT_FALSE((co_await story.site.collect()).problems.empty());
    EXPECT_EQ(story.versions(), (std::vector{1U, 2U}));
    story.store.objects().erase(pack_key(story.pack, 2));
    co_await story.site.expect_exact(story.point);
  });
}

}  // namespace
}  // namespace varve::rig
