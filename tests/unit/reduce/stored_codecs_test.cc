// What is stored today must open for ever. If one of these fails, the code is wrong: never change a fixture
// or a checksum here. A new codec or variant gets new ones.
#include <filesystem>
#include <fstream>

#include "base/util/codec.h"
#include "encoders.h"
#include "estate.h"
#include "node/reduce/effort.h"
#include "stored/fold/fold.h"

namespace varve {
namespace {

using namespace encoders;

const std::filesystem::path kFolder = VARVE_FIXTURES "/codecs";

struct StoredFile {
  std::string codec;
  std::vector<Piece> pieces;
  uint64_t checksum = 0;
};

struct Fixture {
  std::map<std::string, Bytes> objects;
  std::vector<StoredFile> files;
};

class StoredCodecs : public Estate {
 protected:
  Task<> expect_files_in_store(const Fixture& fixture) {
    for (const StoredFile& stored : fixture.files) {
      PackReader reader(*store_, key_, 64 * kMiB);
      EXPECT_EQ(checksum(flatten(co_await reader.read(stored.pieces))), stored.checksum) << stored.codec;
    }
  }
};

TEST_F(StoredCodecs, EachFixtureGivesBackItsFiles) {
  size_t files = 0;
  for (const auto& entry : std::filesystem::directory_iterator(kFolder)) {
    std::ifstream file(entry.path());
    const auto fixture = decode<Fixture>(Bytes(Content(std::istreambuf_iterator<char>(file), {})));
    world_.run([&]() -> Task<> {
      for (const auto& [key, object] : fixture.objects) co_await store_->put(key, {object}, Urgency::kData);
      co_await expect_files_in_store(fixture);
    });
    files += fixture.files.size();
  }
  EXPECT_GE(files, 16);
}

// VARVE_CAPTURE=RELEASE keeps it as that release's fixture.
TEST_F(StoredCodecs, SoDoesOneThatIsMadeToday) {
  world_.run([&]() -> Task<> {
    Fixture fixture;
    effort_ = kHighestEffort;
    auto node = start_node(nullptr);
    const auto add = [&](std::string codec, Content content, size_t most_stored) -> Task<> {
      const Shipped shipped = co_await ship(*node, {write_at(fixture.files.size() * kGiB, content)});
      EXPECT_LT(shipped.uploaded, most_stored) << codec << " is stored as it came";
      for (const NewPack& pack : shipped.packs) fixture.objects[pack_key(pack.id)] = flatten(pack.content);
      fixture.files.push_back({codec, shipped.recipes.at(0), checksum(content)});
    };
    const Content text = rows(400 * kKiB, 1);
    co_await add("Sorted", text, zstd(6)(text).size() * 9 / 10);
    for (const Kind& kind : kKinds) {
      const Content file = table_of(text, kind.block_size, kind.encode);
      co_await add(kind.name, file, file.size() / 10);
    }
    Content mixed = noise(70 * kKiB, 1);
    append(mixed, text);
    const Content file = deflated(kGzip, 6)(mixed);
    co_await add("GzipWithStoredBlocks", file, (70 * kKiB) + (file.size() / 10));
    // Ids of either case, rare bytes, and long runs.
    Content odd = rows(70 * kKiB, 2);
    append(odd, as_view("123E4567-E89B-12D3-A456-426614174000"));
    append(odd, noise(600, 2));
    for (int line = 0; line < 700; ++line) append(odd, as_view(fmt::format("{:=^40}\n", line * line)));
    for (const int effort : {kHighestEffort, kHighestEffort - 1}) {
      effort_ = effort;
      node = start_node(nullptr);
      co_await add(fmt::format("TextAtEffort{}", effort), odd, zstd(6)(odd).size());
    }
    co_await expect_files_in_store(fixture);
    if (const char* release = std::getenv("VARVE_CAPTURE"))
      std::ofstream(kFolder / release) << Bytes(encode(fixture)).text();
  });
}

// This covers the variants that no encoder on this machine makes, and what follows a wrong guess.
TEST(Predictors, GuessWhatTheyAlwaysDid) {
  struct Known {
    fold::Scheme scheme;
    uint8_t variants;
    uint64_t checksum;
  };
  using enum fold::Scheme;
  fold::Predictors predictors;
  for (const Known& known : std::vector<Known>{{kSnappy, 3, 5692659774382055870U},
                                               {kLz4, 2, 17748681268699036360U},
                                               {kLzf, 1, 8812757310239395732U},
                                               {kDeflate, 9, 16889437198144810534U},
                                               {kZstd, 4, 15306199291525098165U}}) {
    VarintWriter guesses;
    fold::Predictor& predictor = predictors.of(known.scheme);
    for (const size_t size : {200, 4000, 20'000, 140'000, 270'000}) {
      Content text = rows(size, size);
      std::ranges::copy(noise(size / 20, 1), &text[size / 2]);
      for (uint8_t variant = 0; variant < known.variants; ++variant) {
        predictor.begin(text, 0, variant);
        for (size_t count = 1; auto guess = predictor.guess(UINT32_MAX); ++count) {
          for (const uint32_t number : {guess->start, guess->length, guess->distance}) guesses.put(number);
          if (count % 50 == 0) --guess->length;
          predictor.advance(*guess);
        }
      }
    }
    EXPECT_EQ(checksum(guesses.view()), known.checksum);
  }
}

}  // namespace
}  // namespace varve
