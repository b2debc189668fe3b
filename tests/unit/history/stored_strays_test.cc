// What is stored today must open for ever, so never change the stored object here.
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "stored/catalogue/stray_objects.h"
#include "world/failure.h"
#include "world/sim_store.h"

namespace varve {
namespace {

using Objects = std::map<std::string, Bytes>;

constexpr const char* kStoredKey =
    "strays/000000000000002a/000000003b9aca00-00000000b2d05e00-b9cce24bab2865b0";
constexpr const char* kStoredContent =
    "01acbc644d7a687e7679f4992d1f5d8b25bc0596d746f535bf00355e6863dcedb7be22f481f7802e64b53a4e07078d73"
    "88ba5d855897fd7ff0a57810eb99acad0c51ccd451ae88adc04c1b8569c0431c423e77bf1ccfff33fd11056af846ac38"
    "3c6a8d4ceb00e8f65504e68cbb2c90544560c5183b2637287da6dc06e468cba8dd39bb947dce57";

StrayBatch example() {
  StrayBatch batch{{{VolumeId{3}, "data"}},
                   {make_write(100, Bytes(std::string("saved"))), make_zero(4096, 512), make_resize(kMiB)}};
  for (uint64_t number = 1; Record & write : batch.writes) {
    write.volume = VolumeId{3};
    write.position = Position{number};
    write.time = Timestamp(1s * number++);
  }
  return batch;
}

void with_bucket(const std::function<Task<>(Bucket, Objects&)>& body) {
  sim::World world(1);
  sim::SimStore store(world);
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    co_await body({*client, Key{7}}, store.objects());
  });
}

Task<StrayName> store_example(Bucket bucket) {
  StrayWriter writer(bucket, GroupId{42});
  GroupState state;
  state.volumes[VolumeId{3}].name = "data";
  writer.see(state);
  for (const Record& write : example().writes) writer.add(write);
  co_return StrayName::parse((co_await writer.store()).key).value();
}

TEST(StoredStrays, OfTheFirstFormatStillOpen) {
  with_bucket([](Bucket bucket, Objects& objects) -> Task<> {
    objects[kStoredKey] = Bytes(boost::algorithm::unhex(std::string(kStoredContent)));
    const auto batch = co_await read_strays(bucket, StrayName::parse(kStoredKey).value());
    EXPECT_TRUE(Bytes(encode(batch.value())) == Bytes(encode(example())));
  });
}

TEST(StoredStrays, AreRefusedUnderAnotherKey) {
  with_bucket([](Bucket bucket, Objects& objects) -> Task<> {
    const StrayName name = co_await store_example(bucket);
    StrayName other = name;
    other.group = GroupId{43};
    objects[other.key()] = objects.at(name.key());
    EXPECT_EQ(co_await failure_of(read_strays(bucket, other)), ErrorCode::kDamaged);
  });
}

}  // namespace
}  // namespace varve
