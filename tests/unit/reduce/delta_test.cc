#include "estate.h"
#include "node/reduce/effort.h"
#include "node/reduce/frame_builder.h"

namespace varve {
namespace {

using DeltaTest = Estate;

constexpr size_t kPage = 8192;

TEST_F(DeltaTest, ARewrittenPageCostsAboutWhatChanged) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    Content volume = noise(256 * kPage, 1);
    co_await ship(*node, {write_at(0, volume)});
    std::vector<HostWrite> writes;
    for (size_t at = 0; at < volume.size(); at += kPage) {
      // So dense that no anchor survives: only the address leads to the last version.
      for (size_t change = 0; change < kPage; change += 120) ++volume[at + change];
      writes.insert(writes.begin(), write_at(at, Content(&volume[at], &volume[at] + kPage)));
    }
    const Shipped shipped = co_await ship(*node, writes);
    EXPECT_LT(shipped.uploaded, volume.size() / 50);
    co_await expect_exact(shipped);
  });
}

// Each names one of a few tenants.
Content lines_of_one_length(size_t size, size_t words_in_id, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text;
  while (text.size() < size) {
    text +=
        fmt::format(R"({{"ts":"19:{:06}Z","level":"info","service":"tracking-gateway","event":"scan","id":")",
                    random() % 1'000'000);
    std::mt19937_64 id(random() % 300);
    for (size_t word = 0; word < words_in_id; ++word) text += fmt::format("{:016x}", id());
    text += fmt::format(R"(","parcel":"{:016x}"}})", random());
  }
  return {text.begin(), text.begin() + static_cast<ptrdiff_t>(size)};
}

TEST(Matcher, ComparesInProportionToABlockThoughEachOfItsRowsLeadsToAnAlignmentThatFitsThemAll) {
  for (const size_t words : {5, 13}) {
    for (const size_t size : {4 * kKiB, size_t{kMaxBlock}}) {
      FrameCache frames(16 * kMiB);
      const CacheView cache(frames);
      Admission admission;
      FrameBuilder builder(cache, {}, 0, {kMiB, admission, false, true}, size);
      std::list<Content> contents;
      const auto next_block = [&] {
        const uint64_t number = contents.size();
        const ByteView content = contents.emplace_back(lines_of_one_length(size, words, number));
        return Block{.address = number * size, .content = content, .anchors = find_anchors(content)};
      };
      while (contents.size() * size < 512 * kKiB) builder.add(next_block());
      Matcher matcher(cache, true);
      size_t matched = 0;
      for (int i = 0; i < 4; ++i) {
        for (const Match& match : matcher.match(next_block())) matched += match.size();
      }
      EXPECT_LT(matcher.compared(), 16 * 4 * size) << words << " " << size;
      EXPECT_GT(matched, 0) << words << " " << size;
    }
  }
}

TEST_F(DeltaTest, AMovedAndEditedPageIsFoundByItsContent) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const Content volume = noise(256 * kPage, 1);
    co_await ship(*node, {write_at(0, volume)});
    Content log;
    for (size_t page = 0; page < 256; ++page) {
      const uint8_t* at = &volume[page * 37 % 256 * kPage];
      log.insert(log.end(), at + 10, at + 3000);
      log.insert(log.end(), 7, page);
      log.insert(log.end(), at + 3100, at + kPage);
    }
    const Shipped shipped = co_await ship(*node, {write_at(kGiB, log, 2)});
    EXPECT_LT(shipped.uploaded, log.size() / 100);
    co_await expect_exact(shipped);
  });
}

TEST_F(DeltaTest, RowsThatWereLoggedCostLittleWhenTheirPagesFollow) {
  world_.run([&]() -> Task<> {
    constexpr size_t kRow = 320;
    constexpr size_t kRowsInPage = 25;
    const auto node = start_node(nullptr);
    std::vector<HostWrite> log;
    std::vector<Content> pages(100);
    for (size_t row = 0; row < pages.size() * kRowsInPage; ++row) {
      const Content content = noise(kRow, row);
      log.push_back(write_at(row * kRow, content));
      std::ranges::copy(content, std::back_inserter(pages[row % pages.size()]));
    }
    const Shipped logged = co_await ship(*node, log);
    std::vector<HostWrite> writes;
    for (const Content& page : pages) writes.push_back(write_at(kGiB + writes.size() * kPage, page));
    const Shipped shipped = co_await ship(*node, writes);
    EXPECT_LT(shipped.uploaded, logged.uploaded / 20);
    co_await expect_exact_from_what_it_names(shipped);
  });
}

TEST_F(DeltaTest, APageRewrittenThousandsOfTimesIsReadInFewRequests) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    Content page = noise(kPage, 1);
    for (size_t batch = 0; batch < 150; ++batch) {
      std::vector<HostWrite> writes;
      for (size_t version = 0; version < (batch % 50 == 0 ? 1000 : 1); ++version) {
        std::ranges::copy(noise(30, world_.random()), &page[world_.below(kPage - 30)]);
        writes.push_back(write_at(0, page));
      }
      writes.push_back(
          write_at(kGiB, noise(40 * kKiB, batch + 2)));  // So that the tail does not hold the frame.
      const Shipped shipped = co_await ship(*node, writes);
      if (writes.size() == 2) EXPECT_LT(shipped.uploaded, 40 * kKiB + kPage / 2);

      bucket_.faults().least = bucket_.faults().most = 300ms;
      const Instant began = now();
      const uint64_t gets = bucket_.counters().gets;
      const Recipe& last = shipped.recipes[writes.size() - 2];
      EXPECT_TRUE(flatten(co_await PackReader(*store_, key_).read(last)) == Bytes(page));
      EXPECT_LT(now() - began, (2 + kMaxDepth) * 300ms + 100ms);
      EXPECT_LT(bucket_.counters().gets - gets, 80U);
      co_await expect_exact(shipped);
    }
  });
}

TEST_F(DeltaTest, ARefreshLeansOnNothing) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(&index_);
    HostWrite write = write_at(0, noise(kMiB, 1));
    co_await ship(*node, {write});
    write.is_refresh = true;
    const Shipped shipped = co_await ship(*node, {write});
    EXPECT_TRUE(shipped.leans_on.empty());
    co_await expect_exact(shipped);
  });
}

TEST(EffortDial, WorksHardOnlyWhereThatPays) {
  EXPECT_EQ(LevelChooser().level_for(kHighestEffort, noise(kMiB, 1)), 1);
  Content letters = noise(kMiB, 1);
  for (uint8_t& letter : letters) letter = 'a' + letter % 26;
  EXPECT_EQ(LevelChooser().level_for(kHighestEffort, letters), 1);
  Content words;
  for (const size_t word : noise(kMiB / 4, 2))
    words.insert(words.end(), &letters[word * 16], &letters[word * 16 + 2 + word % 5]);
  EXPECT_GT(LevelChooser().level_for(kHighestEffort, words), 9);
}

}  // namespace
}  // namespace varve
