#include <numeric>

#include "encoders.h"
#include "estate.h"
#include "node/collect/hollow.h"
#include "node/reduce/effort.h"
#include "stored/pack/column.h"
#include "stored/pack/unsent_pack.h"
#include "stored/text/phrases.h"
#include "stored/text/sorted_runs.h"
#include "stored_texts.h"

namespace varve {
namespace {

using encoders::rows;

// Few symbols, at either end of the alphabet, and often with a period: the sort then recurses deeply.
Content awkward_text(uint64_t seed) {
  std::mt19937_64 random(seed);
  Content text(1 + (random() % (seed % 50 == 0 ? 3000 : 40)));
  const size_t symbols = 1 + (random() % 4);
  const size_t first = random() % 2 == 0 ? 0 : 256 - symbols;
  const size_t period = seed % 3 == 0 ? 1 + (random() % 20) : text.size();
  for (size_t at = 0; at < text.size(); ++at)
    text[at] = at >= period && random() % 50 != 0 ? text[at - period] : first + (random() % symbols);
  return text;
}

TEST(SuffixSort, AgreesWithComparingTheSuffixes) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const Bytes text(awkward_text(seed));
    std::vector<uint32_t> expected(text.size());
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::sort(expected, {}, [&](uint32_t start) { return text.text().substr(start); });
    const auto suffixes = text::sort_suffixes(text);
    std::vector<uint32_t> found;
    for (size_t i = 0; i < text.size(); ++i) found.push_back(suffixes[i].start());
    ASSERT_EQ(found, expected) << seed;
  }
}

TEST(TextCodec, EachStageGivesBackAnyBytes) {
  std::vector<Content> texts{Content(kMiB), Content(70'000, 255), rows(300'000, 1), noise(100'000, 1)};
  for (const size_t size : {16'447, 16'448, 16'449, 2 * 16'448}) texts.push_back(rows(size, size));
  encoders::append(texts.emplace_back(rows(70'000, 1)), as_view("0123abcd-ef01- has the only dashes"));
  const std::string_view letters = "0123456789abcdef0123456789abcdef09AF-\xff";
  for (size_t size = 1; size < 200; ++size) {
    texts.push_back(awkward_text(size));
    for (uint8_t& byte : texts.emplace_back(noise(size, size))) byte = letters[byte % letters.size()];
  }
  for (const Content& text : texts) {
    EXPECT_TRUE(text::unsort_runs(text::sort_into_runs(text), text.size()) == Bytes(text));
    EXPECT_TRUE(text::spell_out(text::find_phrases(text)) == Bytes(text));
  }
}

// tests/fixtures/codecs/ has longer ones.
TEST(TextCodec, GivesBackWhatWasOnceStored) {
  EXPECT_EQ(expand_column({Codec::kText, stored_texts::phrased_squares_and_ids()}, kMiB).text(),
            stored_texts::squares_and_ids());
}

TEST(TextCodec, SetsIdsAsideButNeitherNumbersNorWords) {
  const auto aside = [](std::string_view text) { return text::find_phrases(as_view(text)).aside; };
  EXPECT_EQ(aside("id=0123abcd4 then 89ABCDEF.").text(), "\x01\x23\xab\xcd\x89\xab\xcd\xef");
  EXPECT_EQ(aside("123e4567-e89b-12d3-a456-426614174000").size(), 16);
  EXPECT_TRUE(aside("1700000000123 deadbeef 0123abc").empty());
}

TEST(TextCodec, BeatsZstdAndMoreSoWhenItSorts) {
  const Bytes text(rows(kMiB, 1));
  const Column plain = compress_column(text, 6);
  const Column phrased = compress_text_column(text, 6);
  const Column sorted = compress_text_column(text, kSortingLevel);
  EXPECT_LT(phrased.stored.size(), plain.stored.size() * 97 / 100);
  EXPECT_LT(sorted.stored.size(), phrased.stored.size() * 90 / 100);
  for (const Column& column : {phrased, sorted}) {
    EXPECT_TRUE(expand_column(column, text.size()) == text);
    EXPECT_THROW(expand_column(column, text.size() - 1), Error);
  }
  EXPECT_EQ(compress_text_column(Bytes(noise(100'000, 1)), kSortingLevel).codec, Codec::kRaw);
}

TEST(TextCodec, RefusesWhatIsCutShortAndSurvivesAnyChangedByte) {
  const Bytes text(rows(1500, 1));
  const Column sound = compress_text_column(text, kSortingLevel);
  ASSERT_EQ(sound.codec, Codec::kText);
  for (size_t at = 0; at < sound.stored.size(); ++at) {
    EXPECT_THROW(expand_column({Codec::kText, sound.stored.slice(0, at)}, text.size()), Error);
    Content changed(sound.stored.view().begin(), sound.stored.view().end());
    changed[at] ^= 1 << (at % 8);
    try {
      EXPECT_EQ(expand_column({Codec::kText, Bytes(changed)}, text.size()).size(), text.size());
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), ErrorCode::kDamaged);
    }
  }
}

class TextFrames : public Estate {
 protected:
  // What a node with these options uploads for a text.
  Task<size_t> uploaded_with(ReducerOptions options) {
    options.next_pack = [this] { return PackId{++writers_, 1}; };
    options.cache_size = 64 * kMiB;
    Reducer node(*store_, key_, nullptr, options);
    const Shipped shipped = co_await ship(node, {write_at(0, rows(500 * kKiB, 1))});
    co_await expect_exact(shipped);
    co_return shipped.uploaded;
  }
};

TEST_F(TextFrames, AreSortedUnlessTheNodeIsBehindAndItsUplinkIdle) {
  world_.run([&]() -> Task<> {
    ReducerOptions options;
    const size_t calm = co_await uploaded_with(options);
    options.is_behind = [] { return true; };
    const size_t hurried = co_await uploaded_with(options);
    options.uplink_queue = [] { return Duration(3s); };
    const size_t queued = co_await uploaded_with(options);
    EXPECT_LT(calm, hurried * 92 / 100);
    EXPECT_NEAR(queued, calm, 100);
  });
}

TEST_F(TextFrames, AreNoneThatHoldPagesOfADatabase) {
  world_.run([&]() -> Task<> {
    const auto is_text_with_headers_each = [&](size_t distance) -> Task<bool> {
      Content content = rows(400 * kKiB, 1);
      for (size_t at = 4 * kKiB; at + 16 <= content.size(); at += distance) std::fill_n(&content[at], 16, 1);
      const Shipped shipped = co_await ship(*start_node(nullptr), {write_at(kGiB, content)});
      const NewPack& pack = shipped.packs.at(0);
      co_return UnsentPack(key_, pack.id, pack.content).open(0).is_text;
    };
    EXPECT_FALSE(co_await is_text_with_headers_each(16 * kKiB));
    EXPECT_TRUE(co_await is_text_with_headers_each(701));
  });
}

TEST_F(TextFrames, ShrinkInProportionWhenTheyAreHollowed) {
  world_.run([&]() -> Task<> {
    effort_ = kHighestEffort;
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
