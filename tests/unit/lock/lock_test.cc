#include <gtest/gtest.h>

#include <set>

#include "clients/s3/past_store.h"
#include "node/lock/lock_pass.h"
#include "node/lock/lock_schedule.h"
#include "node/lock/put_back.h"
#include "stored/catalogue/authentic.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/writer_id.h"
#include "stored/pack/pack_file.h"
#include "stored/timeline/objects.h"
#include "unit/lock/locked_bucket.h"
#include "world/failure.h"
#include "world/known_issue.h"
#include "world/world.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 12 * 24h;

class LockTest : public testing::Test {
 protected:
  std::string pack(uint32_t serial, uint32_t version = 0) const {
    return pack_key({make_writer_id(key_, serial % 40 * 7919), serial + 1}, version);
  }

  Task<LockTally> pass() {
    const Timestamp began = bucket_.time();
    const auto is_garbage = [this](const OwnKey&, std::string_view key) {
      return !needed_.contains(std::string(key));
    };
    const LockTally tally = co_await run_lock_pass(bucket_, key_, {{kPeriod}, began, last_, is_garbage});
    last_ = began;
    co_return tally;
  }

  Task<> pass_for(Duration duration) {
    for (const Instant end = now() + duration; now() < end;) {
      co_await sleep_for(kPeriod / kPassesInPeriod);
      co_await pass();
    }
  }

  // All that the nodes' keys can do.
  Task<> rob() {
    std::vector<VersionName> versions;
    std::vector<std::string> keys;
    for (const auto& [key, stored] : bucket_.keys) {
      keys.push_back(key);
      for (const auto& each : stored) versions.push_back({key, each.version.id});
    }
    co_await bucket_.erase(versions);
    for (size_t i = 0; i < keys.size(); i += 2) bucket_.put(keys[i], "forged");
    for (size_t i = 0; i < keys.size(); i += 3) co_await bucket_.hide({keys[i]});
  }

  void run(const std::function<Task<>()>& test) { world_.run(test, 100 * kPeriod); }

  sim::World world_;
  Key key_{1};
  LockedBucket bucket_{kPeriod};
  std::set<std::string> needed_;
  std::optional<Timestamp> last_;
};

TEST_F(LockTest, WhatIsNeededAlwaysHasHalfAPeriodLeftAndGarbageGoesAfterOne) {
  run([&]() -> Task<> {
    constexpr uint32_t kPasses = 120;
    std::map<std::string, Timestamp> deleted;
    for (uint32_t serial = 0; serial < kPasses; ++serial) {
      // As late as the promise allows.
      for (int half = 0; half < 2; ++half) {
        co_await sleep_for(kPeriod / kPassesInPeriod);
        bucket_.put(*needed_.insert(pack(2 * serial + half)).first, "ours");
      }
      for (const std::string& key : needed_)
        EXPECT_GE(bucket_.keys.at(key).back().locked_until, bucket_.time() + kPeriod / 2) << key;
      const std::string doomed =
          needed_.extract(std::next(needed_.begin(), runtime().random() % needed_.size())).value();
      co_await bucket_.hide({doomed});
      deleted[doomed] = bucket_.time();
      co_await pass();
      for (const auto& [key, time] : deleted)
        EXPECT_TRUE(bucket_.time() <= time + kPeriod || !bucket_.keys.contains(key)) << key;
    }
    co_await pass_for(kPeriod / kPassesInPeriod);  // Until no version is new.
    const size_t calls = bucket_.lock_calls;
    co_await pass_for(kPeriod);
    EXPECT_EQ(bucket_.lock_calls - calls, kRenewalsInPeriod * needed_.size());
  });
}

TEST_F(LockTest, WhatAThiefHidesOrOverwritesUnnoticedStaysLocked) {
  run([&]() -> Task<> {
    for (uint32_t serial = 0; serial < 12; ++serial) bucket_.put(*needed_.insert(pack(serial)).first, "ours");
    const Timestamp before = bucket_.time();
    for (int round = 0; round < 3; ++round) {
      co_await pass_for(2 * kPeriod);
      co_await rob();
    }
    PastStore past(bucket_, before);
    for (const std::string& key : needed_)
      EXPECT_EQ((co_await past.get(key, Urgency::kData)).value_or(Bytes()).text(), "ours");
    EXPECT_EQ((co_await past.list("packs/")).size(), needed_.size());
  });
}

TEST_F(LockTest, WhatWasWrittenWithoutALockGetsOneInTheNextPass) {
  run([&]() -> Task<> {
    co_await pass();
    co_await sleep_for(1min);
    bucket_.put(*needed_.insert(pack(0)).first, "ours");
    bucket_.keys.at(pack(0)).front().locked_until = {};
    co_await sleep_for(1min);
    co_await pass();
    EXPECT_GT(bucket_.keys.at(pack(0)).front().locked_until, bucket_.time() + kPeriod / 2);
  });
}

TEST_F(LockTest, WhatListingsLeaveOutIsLockedByNameAndFailsThePass) {
  run([&]() -> Task<> {
    LockPass pass{.rule = {kPeriod}, .is_garbage = [](const OwnKey&, std::string_view) { return false; }};
    pass.needed.add(parse_pack_key(pack(0)).value());
    pass.needed.add(parse_pack_key(pack(1)).value());
    pass.needed_keys = {"owners/0"};
    const std::vector<std::string> keys = {pack(0), pack(1, 2), "owners/0"};
    for (const std::string& key : keys) bucket_.put(key, "ours");
    for (const char* folder : {"packs", "owners"}) bucket_.put(folder, "");
    pass.began = bucket_.time();
    co_await run_lock_pass(bucket_, key_, pass);  // Listings may be that late.
    co_await sleep_for(kPeriod / 2);
    pass.last_began = std::exchange(pass.began, bucket_.time());
    EXPECT_EQ(co_await failure_of(run_lock_pass(bucket_, key_, pass)), ErrorCode::kFailed);
    PastStore past(bucket_, bucket_.time());
    for (const std::string& key : keys) {
      EXPECT_GT(bucket_.keys.at(key).front().locked_until, bucket_.time() + kPeriod / 2) << key;
      EXPECT_EQ((co_await past.get(key, Urgency::kData)).value_or(Bytes()).text(), "ours");
    }
    for (const std::string& key : keys) bucket_.keys.erase(key);
    EXPECT_EQ(co_await failure_of(run_lock_pass(bucket_, key_, pass)), ErrorCode::kFailed);
    pass.may_be_gone = pass.needed;
    co_await run_lock_pass(bucket_, key_, pass);
  });
}

TEST_F(LockTest, WhatIsBothUnlistedAndHiddenStaysLocked) {
  run([&]() -> Task<> {
    LockPass pass{.rule = {kPeriod}, .is_garbage = [](const OwnKey&, std::string_view) { return false; }};
    pass.needed.add(parse_pack_key(pack(0)).value());
    pass.needed.add(parse_pack_key(pack(1)).value());
    pass.needed_keys = {"owners/0"};
    const std::vector<std::string> keys = {pack(0), pack(1), pack(1, 2), "owners/0"};
    for (const std::string& key : keys) bucket_.put(key, "ours");
    for (const char* folder : {"packs", "owners"}) bucket_.put(folder, "");
    for (int round = 0; round < 2 * kPassesInPeriod; ++round) {
      co_await sleep_for(kPeriod / kPassesInPeriod);
      for (int marker = 0; marker < 2; ++marker) co_await bucket_.hide(keys);
      pass.began = bucket_.time();
      EXPECT_EQ(co_await failure_of(run_lock_pass(bucket_, key_, pass)), ErrorCode::kFailed);
    }
    for (const std::string& key : keys) {
      EXPECT_GT(bucket_.keys.at(key).back().locked_until, bucket_.time() + kPeriod / 2) << key;
      EXPECT_EQ(bucket_.shown(key), key == pack(1) ? "" : "ours");
    }
  });
}

TEST(KnownIssue, AnUnlistedObjectThatIsWrittenOverLosesItsLock) {
  expect_known_issue("locked_until", [](bool is_written_over) {
    sim::World world;
    LockedBucket bucket(kPeriod);
    world.run(
        [&]() -> Task<> {
          for (const char* key : {"owners/0", "owners"}) bucket.put(key, "ours");
          if (is_written_over) bucket.put("owners/0", "pay up");
          co_await sleep_for(kPeriod / 2);
          const LockPass pass{.rule = {kPeriod}, .began = bucket.time(), .needed_keys = {"owners/0"}};
          EXPECT_EQ(co_await failure_of(run_lock_pass(bucket, Key{1}, pass)), ErrorCode::kFailed);
          EXPECT_GT(bucket.keys.at("owners/0").back().locked_until, bucket.time() + kPeriod / 2);
        },
        2 * kPeriod);
  });
}

TEST_F(LockTest, RevocationsStayLockedAndAreNeverTakenBack) {
  run([&]() -> Task<> {
    const Timestamp before = bucket_.time();
    co_await sleep_for(1min);
    const std::vector<std::string> keys = {"revocations/A/1", "revocations/A/2"};
    for (const std::string& key : keys) bucket_.put(key, "ours");
    co_await pass_for(2 * kPeriod);
    co_await rob();
    co_await put_back(bucket_, key_, before, "");
    for (const std::string& key : keys) EXPECT_EQ(bucket_.shown(key), "ours");
  });
}

TEST_F(LockTest, AStoreThatDatesAVersionAnewFailsThePass) {
  run([&]() -> Task<> {
    bucket_.put(pack(0), "ours");
    bucket_.redates = true;
    co_await sleep_for(1min);
    EXPECT_EQ(co_await failure_of(pass()), ErrorCode::kFailed);
  });
}

TEST_F(LockTest, ThePastHasTheVersionsThatAuthenticateWhateverTheirDates) {
  run([&]() -> Task<> {
    const ObjectId id = parse_pack_key(pack(0)).value();
    const Bytes block(std::string(3000, 'x'));
    const std::string first(seal_block(key_, id, 0, block, false).text());
    const std::string layer = first + std::string(seal_block(key_, id, first.size(), block, false).text());
    const std::map<std::string, std::string> ours = {
        {timeline_key(id), layer}, {"owners/0", std::string(wrap(key_, "owners/0", block).text())}};
    for (const auto& [key, content] : ours) {
      for (const std::string& each : {std::string("before"), content, first, content + "more", std::string()})
        bucket_.put(key, each);
    }
    PastStore past(bucket_, bucket_.time(), authenticator_for(key_));
    for (const auto& [key, content] : ours)
      EXPECT_TRUE((co_await past.get(key, Urgency::kData)).value().text() == content) << key;
    co_await put_back(bucket_, key_, bucket_.time(), "");
    for (const auto& [key, content] : ours) EXPECT_TRUE(bucket_.shown(key) == content) << key;
  });
}

TEST_F(LockTest, OthersObjectsAreLeftAlone) {
  run([&]() -> Task<> {
    const std::vector<std::string> keys = {"packs/0-notes.txt", "photos/1",
                                           pack_key({make_writer_id(Key{2}, 5), 1})};
    for (const std::string& key : keys) bucket_.put(key, "theirs");
    co_await pass();
    co_await bucket_.hide(keys);
    co_await pass_for(2 * kPeriod);
    EXPECT_EQ(bucket_.keys.size(), keys.size());
    EXPECT_EQ(bucket_.lock_calls, 0U);
  });
}

TEST_F(LockTest, ARefusalIsReportedAndHoldsUpNoOtherLock) {
  run([&]() -> Task<> {
    for (uint32_t serial = 0; serial < 20; ++serial) bucket_.put(*needed_.insert(pack(serial)).first, "ours");
    bucket_.refused = *needed_.begin();
    co_await sleep_for(kPeriod / 2);
    EXPECT_EQ(co_await failure_of(pass()), ErrorCode::kDenied);
    for (const auto& [key, stored] : bucket_.keys)
      EXPECT_EQ(stored.front().locked_until > bucket_.time() + kPeriod / 2, key != bucket_.refused);
  });
}

TEST_F(LockTest, GarbageThatIsLockedForLongerKeepsItsMarker) {
  run([&]() -> Task<> {
    bucket_.put(pack(0), "ours");
    bucket_.keys.at(pack(0)).front().locked_until += 2 * kPeriod;
    co_await bucket_.hide({pack(0)});
    co_await pass_for(2 * kPeriod);
    EXPECT_EQ(bucket_.shown(pack(0)), "");
    EXPECT_EQ((co_await pass()).locked_garbage_bytes, 4U);
    co_await pass_for(kPeriod);
    EXPECT_TRUE(bucket_.keys.empty());
  });
}

TEST_F(LockTest, PuttingBackShowsWhatTheBucketShowedThen) {
  run([&]() -> Task<> {
    for (uint32_t serial = 0; serial < 12; ++serial) bucket_.put(pack(serial), "ours");
    co_await bucket_.hide({pack(0)});
    const Timestamp then = bucket_.time();
    co_await sleep_for(1s);
    bucket_.put(pack(0), "forged");
    co_await put_back(bucket_, key_, then, "");
    EXPECT_EQ(bucket_.shown(pack(0)), "");

    bucket_.put(pack(1, 1), "hollowed later");
    bucket_.put("owners/7", "forged");
    co_await rob();
    bucket_.put("owners/1", "the adopter's");
    for (int attempt = 0; attempt < 2; ++attempt) {
      co_await put_back(bucket_, key_, then, "owners/1");
      for (uint32_t serial = 1; serial < 12; ++serial) EXPECT_EQ(bucket_.shown(pack(serial)), "ours");
      for (const std::string& key : {pack(1, 1), std::string("owners/7")}) EXPECT_EQ(bucket_.shown(key), "");
      EXPECT_EQ(bucket_.shown("owners/1"), "the adopter's");
    }
  });
}

}  // namespace
}  // namespace varve
