#include "stored/pack/sorted_text.h"

#include "encoders.h"
#include "estate.h"
#include "node/collect/hollow.h"
#include "node/reduce/effort.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

using encoders::rows;

TEST(SortedText, GivesBackAnyBytes) {
  std::vector<Content> texts{Content(3 * kMiB), Content(70'000, 255), rows(300'000, 1), noise(100'000, 1)};
  for (size_t size = 1; size < 300; ++size) {
    texts.push_back(noise(size, size));
    for (uint8_t& byte : texts.emplace_back(noise(size, size))) byte %= 2;
  }
  for (const Content& text : texts)
    EXPECT_TRUE(std::ranges::equal(expand_sorted(compress_sorted(text), text.size()).view(), text));
}

TEST(SortedText, RefusesMoreThanItsLimit) {
  EXPECT_THROW(expand_sorted(compress_sorted(Content(1000)), 999), Error);
}

TEST(SortedText, IsKeptOnlyWhereItSavesMuch) {
  EXPECT_EQ(compress_text_column(Bytes(rows(kMiB, 1)), 6).codec, Codec::kSorted);
  Content letters = noise(256 * kKiB, 1);
  for (uint8_t& letter : letters) letter = 'a' + (letter % 26);
  EXPECT_EQ(compress_text_column(Bytes(letters), 6).codec, Codec::kZstd);
}

class SortedFrames : public Estate {
 protected:
  SortedFrames() { effort_ = kHighestEffort; }
};

TEST_F(SortedFrames, ShrinkInProportionWhenTheyAreHollowed) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes{write_at(0, rows(900 * kKiB, 1)), write_at(kGiB, rows(300 * kKiB, 2))};
    Shipped shipped = co_await ship(*start_node(nullptr), writes);
    shipped.writes.pop_back();
    shipped.recipes.pop_back();
    Marks needed(kMiB, 0);
    needed.add(shipped.recipes[0]);
    const PackId pack = shipped.packs.at(0).id;
    const auto fetched = co_await HollowPack::fetch({*store_, key_}, pack, 0);
    const Chain hollowed = co_await fetched.value().hollow(*needed.cells(pack));
    EXPECT_LT(size_of(hollowed), shipped.uploaded * 78 / 100);
    co_await store_->put(pack_key(pack), hollowed, Urgency::kData);
    co_await expect_exact(shipped);
  });
}

}  // namespace
}  // namespace varve
