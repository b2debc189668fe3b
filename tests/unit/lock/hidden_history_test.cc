// Markers that Varve did not place, whatever their dates.
#include "stored/catalogue/hidden_history.h"

#include <gtest/gtest.h>

#include "base/util/codec.h"
#include "node/lock/put_back.h"
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/layout.h"
#include "stored/catalogue/writer_id.h"
#include "stored/timeline/objects.h"
#include "unit/lock/locked_bucket.h"
#include "world/world.h"

namespace varve {
namespace {

// What an ordinary client sees of the bucket.
class Present : public PastStore {
 public:
  explicit Present(LockedBucket& bucket) : PastStore(bucket, Timestamp::max()), bucket_(bucket) {}

  Task<std::optional<Bytes>> get(std::string key, Urgency /*urgency*/) override {
    const auto shown = co_await bucket_.find_unlisted(key);
    if (!shown || shown->is_marker) co_return std::nullopt;
    co_return Bytes(bucket_.shown(key));
  }
  Task<> put(std::string key, Chain content, Urgency /*urgency*/) override {
    bucket_.put(key, content.empty() ? "" : std::string(content.front().text()));
    co_return;
  }
  Task<> remove(std::vector<std::string> keys) override { return bucket_.hide(std::move(keys)); }

 private:
  LockedBucket& bucket_;
};

class HiddenHistory : public testing::Test {
 protected:
  Task<> take(uint32_t era) {
    co_await sleep_for(1min);
    co_await write_label(ours_, era, {runtime().random()});
  }

  Task<Timestamp> commit(uint64_t first, uint64_t last) {
    const Series series = catalogue_series(ours_, "g");
    for (uint64_t sequence = first; sequence <= last; ++sequence) {
      co_await sleep_for(1s);
      co_await series.publish(sequence, encode(Catalogue{.sequence = sequence, .group = {.name = "g"}}));
      co_await series.supersede(sequence);
    }
    const Timestamp time = bucket_.time();
    co_await sleep_for(1s);
    co_return time;
  }

  Task<> hide_all_as_if_at_once() {
    for (auto& [key, stored] : bucket_.keys) {
      const Timestamp written = stored.front().version.written;
      co_await bucket_.hide(std::vector(1, key));
      stored.front().version.written = written;
    }
  }

  Task<Catalogue> newest_in(ObjectStore& view) {
    const Bucket bucket{view, key_};
    co_return co_await find_catalogue(bucket, "g");
  }

  sim::World world_;
  Key key_{1};
  LockedBucket bucket_{14 * 24h};
  Present present_{bucket_};
  Bucket ours_{present_, key_};
};

TEST_F(HiddenHistory, BackdatedMarkersHideNothingThatThePastNeeds) {
  world_.run([&]() -> Task<> {
    co_await take(0);
    const ObjectId id{make_writer_id(key_, 5), 1};
    const std::string layer(seal_block(key_, id, 0, Bytes(std::string(300, 'x')), false).text());
    bucket_.put(timeline_key(id), layer);
    const Timestamp then = co_await commit(1, 3);
    co_await commit(4, 5);
    co_await hide_all_as_if_at_once();

    PastBucket past(bucket_, key_, then);
    const Catalogue found = co_await newest_in(past);
    EXPECT_EQ(found.sequence, 3U);
    EXPECT_FALSE(found.later_is_damaged);
    EXPECT_TRUE(co_await past.get(label_key(0), Urgency::kData));
    EXPECT_TRUE(co_await past.get(timeline_key(id), Urgency::kData));
    co_await put_back(bucket_, key_, then, "", {}, past.uncovered());
    EXPECT_TRUE(bucket_.shown(timeline_key(id)) == layer);
    EXPECT_EQ((co_await newest_in(present_)).sequence, 3U);
  });
}

TEST_F(HiddenHistory, WhatAnAdoptionOfThePastGaveUpStaysHiddenAndRaisesNoAlarm) {
  world_.run([&]() -> Task<> {
    co_await take(0);
    const Timestamp then = co_await commit(1, 3);
    co_await take(1);
    co_await commit(kEraLength, kEraLength + 9);
    co_await take(2);
    co_await commit(2 * kEraLength, 2 * kEraLength);
    co_await take(1);
    co_await put_back(bucket_, key_, then, label_key(1));
    const Timestamp later = co_await commit(kEraLength, kEraLength + 2);

    PastBucket past(bucket_, key_, later);
    WatchedBucket watched(present_, bucket_, key_);
    const std::array<ObjectStore*, 2> views = {&past, &watched};
    for (ObjectStore* view : views) {
      const Catalogue found = co_await newest_in(*view);
      EXPECT_EQ(found.sequence, kEraLength + 2);
      EXPECT_FALSE(found.later_is_damaged);
      EXPECT_FALSE(co_await view->get(label_key(2), Urgency::kData));
    }
  });
}

TEST_F(HiddenHistory, ABucketThatWasPutBackDoesNotPassForWhole) {
  world_.run([&]() -> Task<> {
    co_await take(0);
    const Timestamp then = co_await commit(1, 3);
    co_await commit(4, 40);
    WatchedBucket watched(present_, bucket_, key_);
    EXPECT_FALSE((co_await newest_in(watched)).later_is_damaged);
    co_await put_back(bucket_, key_, then, "");
    bucket_.put(label_key(0), bucket_.shown(label_key(0)));
    for (uint64_t sequence = 4; sequence < 32; ++sequence)  // As a collection would have.
      bucket_.keys.erase(catalogue_series(ours_, "g").key_of(sequence));
    EXPECT_FALSE((co_await newest_in(present_)).later_is_damaged);
    bucket_.read_latency = 5s;
    const Catalogue found = co_await newest_in(watched);
    EXPECT_EQ(found.sequence, 3U);
    EXPECT_TRUE(found.later_is_damaged);
  });
}

TEST_F(HiddenHistory, WhatTheEncryptionKeyAloneHasBackdatedIsNoPartOfThePast) {
  world_.run([&]() -> Task<> {
    co_await take(0);
    const Timestamp then = co_await commit(1, 3);
    bucket_.signs = false;
    co_await take(1);
    co_await commit(3, 40);
    co_await commit(kEraLength, kEraLength);
    for (auto& [key, stored] : bucket_.keys) {
      for (auto& each : stored) each.version.written = std::min(each.version.written, then);
    }
    bucket_.signs = true;
    PastBucket past(bucket_, key_, then);
    const Catalogue found = co_await newest_in(past);
    EXPECT_EQ(found.sequence, 3U);
    EXPECT_FALSE(found.later_is_damaged);
    EXPECT_FALSE(co_await past.get(label_key(1), Urgency::kData));

    co_await put_back(bucket_, key_, then, "", {}, past.uncovered());
    EXPECT_EQ((co_await newest_in(present_)).sequence, 3U);
    EXPECT_EQ(bucket_.shown(label_key(1)), "");
  });
}

}  // namespace
}  // namespace varve
