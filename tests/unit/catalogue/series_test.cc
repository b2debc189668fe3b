#include "stored/catalogue/series.h"

#include <gtest/gtest.h>

#include <set>

#include "base/util/codec.h"
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/layout.h"
#include "unit/ship/hooks.h"
#include "world/sim_store.h"

namespace varve {
namespace {

class SeriesTest : public testing::Test {
 protected:
  Task<> publish(uint64_t sequence) { co_await series_.publish(sequence, encode(sequence)); }
  Task<uint64_t> newest() { co_return decode<uint64_t>((co_await series_.newest()).value().content); }

  void prune(uint64_t newest) {
    std::erase_if(store_.objects(),
                  [&](const auto& object) { return series_.is_superseded(object.first, newest); });
  }

  sim::World world_;
  sim::SimStore store_{world_};
  std::unique_ptr<ObjectStore> client_ = store_.attach();
  Bucket bucket_{*client_, {1}};
  Series series_{bucket_, "s/"};
};

TEST_F(SeriesTest, FindsTheNewestInTwoRoundTripsAndGivesNoKeyOtherContent) {
  store_.faults().least = store_.faults().most = 300ms;
  std::set<std::string> written;
  store_.observe([&](const std::string& key, const std::optional<Bytes>&) {
    EXPECT_TRUE(written.insert(key).second) << key;
  });
  world_.run([&]() -> Task<> {
    EXPECT_FALSE(co_await series_.newest());
    for (uint64_t sequence = 1; sequence < 1100; ++sequence) {
      co_await publish(sequence);
      prune(sequence);
      const Instant began = now();
      EXPECT_EQ(co_await newest(), sequence);
      EXPECT_LT(now() - began, 700ms);
      EXPECT_LT(store_.objects().size(), 100U);
    }
  });
}

TEST_F(SeriesTest, FindsTheNewestInAFewRoundTripsWhenListingsShowNothing) {
  store_.faults().least = store_.faults().most = 300ms;
  store_.faults().list_delay = 24h;
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence < 1100; ++sequence) {
      co_await publish(sequence);
      prune(sequence);
      const Instant began = now();
      EXPECT_EQ(co_await newest(), sequence);
      EXPECT_LT(now() - began, 1900ms);
    }
  });
}

TEST_F(SeriesTest, VersionsThatLandLateHideNothingEvenIfAnyOneObjectIsLost) {
  store_.faults().list_delay = 24h;
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence < 1200; ++sequence) {
      co_await publish(sequence);
      prune(sequence);
      if (!world_.chance(0.03)) continue;
      co_await publish(sequence -
                       world_.below(world_.chance(0.5) ? sequence : std::min<uint64_t>(sequence, 3)));
      const auto sound = store_.objects();
      for (const auto& [key, content] : sound) {
        store_.objects().erase(key);
        EXPECT_EQ(co_await newest(), sequence) << key;
        store_.objects()[key] = content;
      }
    }
  });
}

TEST_F(SeriesTest, ACallerThatExpectsAnOlderVersionLearnsOfTheNewest) {
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence < 200; ++sequence) {
      co_await publish(sequence);
      prune(sequence);
      EXPECT_TRUE((co_await series_.survey_from(sequence)).has(sequence));
      EXPECT_FALSE((co_await series_.survey_from(sequence + 1)).has(sequence + 1));
      EXPECT_EQ((co_await series_.survey_from(world_.below(sequence))).highest, sequence);
    }
  });
}

TEST_F(SeriesTest, ReadsTheSharedCopyOfTheFirstRelease) {
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
      co_await publish(sequence);
      store_.objects().erase(series_.copy_key_of(sequence));
    }
    const std::pair<uint64_t, Bytes> copy(3, encode(uint64_t{3}));
    store_.objects()["s/newest"] = wrap(bucket_.key, "s/newest", encode(copy));
    for (int losses = 0; losses < 2; ++losses) {
      EXPECT_EQ(co_await newest(), 3U);
      EXPECT_EQ((co_await series_.newest()).value().later, Series::Later::kNone);
      store_.objects().erase(series_.key_of(3));
    }
  });
}

// Buckets hold that key already, so its name and its content are part of the format.
TEST_F(SeriesTest, AVersionWhoseCopyMustStayIsMarkedAsOld) {
  const rig::Interceptor only_new_objects = [](rig::Request request) -> Task<> {
    if (request.what.ends_with("-copy")) throw Error(ErrorCode::kDenied, "only new objects");
    co_return;
  };
  rig::HookedStore strict(store_.attach(), "node", only_new_objects);
  const Series series({strict, bucket_.key}, "s/");
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence <= 11; ++sequence) co_await publish(sequence);
    co_await series.supersede(11);
    const std::string marker = "s/000000000000000a-old";
    EXPECT_EQ(decode<uint64_t>(unwrap(bucket_.key, marker, store_.objects().at(marker))), 11U);
    for (const char* key : {"s/000000000000000b", "s/000000000000000b-copy"}) store_.objects().erase(key);
    EXPECT_EQ(co_await newest(), 10U);
    EXPECT_EQ((co_await series_.newest()).value().later, Series::Later::kPossible);
    store_.objects().erase(marker);
    EXPECT_EQ((co_await series_.newest()).value().later, Series::Later::kNone);
  });
}

TEST_F(SeriesTest, ACopyThatHasReturnedDoesNotHideALostVersion) {
  world_.run([&]() -> Task<> {
    co_await publish(1);
    const auto old_bucket = store_.objects();
    for (const uint64_t sequence : {2, 3}) {
      co_await publish(sequence);
      co_await series_.supersede(sequence);
    }
    store_.objects().insert(old_bucket.begin(), old_bucket.end());
    for (const char* key : {"s/0000000000000003", "s/0000000000000003-copy"}) store_.objects().erase(key);
    EXPECT_EQ((co_await series_.newest()).value().later, Series::Later::kPossible);
  });
}

TEST_F(SeriesTest, NoCommitRaisesTheAlarmWhereverItsWriterDies) {
  store_.faults().stragglers = 0.2;
  std::vector<std::map<std::string, Bytes>> states;
  store_.observe(
      [&](const std::string&, const std::optional<Bytes>&) { states.push_back(store_.objects()); });
  world_.run([&]() -> Task<> {
    const auto write = [&]() -> Task<> {
      for (uint64_t sequence = 1; sequence <= 40; ++sequence) {
        co_await publish(sequence);
        co_await series_.supersede(sequence);
      }
    };
    const auto expect_no_alarm = [&]() -> Task<> {
      EXPECT_EQ((co_await series_.newest()).value_or(Series::Version{}).later, Series::Later::kNone);
    };
    Scope reader;
    reader.spawn(repeat("reading", 1ms, expect_no_alarm));
    co_await write();
    reader.cancel();
    store_.observe({});
    for (const auto& state : states) {
      store_.objects() = state;
      co_await expect_no_alarm();
    }
  });
}

TEST_F(SeriesTest, ALaterEraWinsWhateverAnEarlierOneGoesOnWriting) {
  world_.run([&]() -> Task<> {
    uint64_t old = 0;
    for (uint64_t sequence = 0, round = 0; round < 100; ++round) {
      co_await publish(sequence = next_sequence(sequence, 3));
      co_await publish(old = next_sequence(old, round < 50 ? 0 : 1));
      prune(sequence);
      EXPECT_EQ(co_await newest(), sequence);
    }
  });
}

TEST_F(SeriesTest, AnyOneObjectMayBeLostAndTwoAreNeverPassedOverInSilence) {
  const auto spoil = [&](const std::string& key, bool deletes) {
    if (deletes) store_.objects().erase(key);
    if (!deletes) store_.damage(key);
  };
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence <= 70; ++sequence) {
      co_await publish(sequence);
      prune(sequence);
      const auto sound = store_.objects();
      const std::string copy = series_.copy_key_of(sequence);
      for (const auto& [key, content] : sound) {
        for (const bool deletes : {false, true}) {
          spoil(key, deletes);
          const Series::Version found = (co_await series_.newest()).value();
          EXPECT_EQ(decode<uint64_t>(found.content), sequence) << key;
          EXPECT_EQ(found.later != Series::Later::kNone, key == copy && deletes) << key;
          if (key != copy && sequence > 1 && (deletes || key == series_.key_of(sequence))) {
            spoil(copy, deletes);
            const Series::Survey survey = co_await series_.survey();
            EXPECT_FALSE(survey.has(sequence));
            EXPECT_NE(survey.readable.value().later, Series::Later::kNone) << key;
          }
          store_.objects() = sound;
        }
      }
    }
  });
}

TEST_F(SeriesTest, AListingThatStillShowsALostVersionRaisesTheAlarm) {
  store_.faults().list_delay = 30s;
  world_.run([&]() -> Task<> {
    for (uint64_t sequence = 1; sequence <= 5; ++sequence) co_await publish(sequence);
    co_await publish(2);  // It lands late.
    co_await sleep_for(1min);
    std::vector<std::string> both = {series_.key_of(5), series_.copy_key_of(5)};
    co_await client_->remove(std::move(both));
    EXPECT_EQ(co_await newest(), 4U);
    EXPECT_EQ((co_await series_.newest()).value().later, Series::Later::kDamaged);
  });
}

TEST_F(SeriesTest, AWrongKeyOrBucketIsNotTakenForAnUnknownGroup) {
  const auto complaint = [&](Key key) -> Task<std::string> {
    try {
      co_await find_catalogue({*client_, key}, "g");
    } catch (const Error& error) {
      co_return error.what();
    }
    co_return "";
  };
  world_.run([&]() -> Task<> {
    EXPECT_NE((co_await complaint({1})).find("no Varve history"), std::string::npos);
    co_await write_label(bucket_, 0, {7});
    EXPECT_NE((co_await complaint({2})).find("key is wrong"), std::string::npos);
    EXPECT_NE((co_await complaint({1})).find("no group g"), std::string::npos);
  });
}

}  // namespace
}  // namespace varve
