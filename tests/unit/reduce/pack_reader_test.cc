#include "base/runtime/scope.h"
#include "estate.h"
#include "stored/pack/frame_source.h"

namespace varve {
namespace {

using PackReaderTest = Estate;

template <class T>
Task<std::optional<PackId>> blamed_by(Task<T> task) {
  try {
    co_await task;
  } catch (const PackError& error) {
    co_return error.pack();
  }
  co_return std::nullopt;
}

TEST_F(PackReaderTest, DamageToAnyByteIsFound) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const PackId pack = (co_await ship(*node, {write_at(0, noise(300, 1))})).packs[0].id;
    const Bytes sound = bucket_.objects().at(pack_key(pack));
    const auto verify = [&] { return verify_pack({*store_, key_}, pack, Urgency::kData); };
    co_await verify();
    for (size_t at = 0; at < sound.size(); ++at) {
      bucket_.damage(pack_key(pack), at);
      EXPECT_EQ(co_await blamed_by(verify()), pack) << "flipped at " << at;
      for (const Bytes& cut : {sound.slice(0, at), sound.slice(at + 1)}) {
        bucket_.objects()[pack_key(pack)] = cut;
        EXPECT_EQ(co_await blamed_by(verify()), pack) << "cut at " << at;
      }
      bucket_.objects()[pack_key(pack)] = sound;
    }
  });
}

TEST_F(PackReaderTest, NamesTheBaseThatIsDamagedMissingOrSwapped) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const std::vector writes{write_at(0, noise(100'000, 1))};
    const PackId base = (co_await ship(*node, writes)).packs[0].id;
    const Shipped copy = co_await ship(*node, writes);
    const auto read = [&]() -> Task<> { co_await PackReader(*store_, key_).read(copy.recipes[0]); };
    bucket_.damage(pack_key(base), 500);
    EXPECT_EQ(co_await blamed_by(read()), base);
    bucket_.objects()[pack_key(base)] = flatten(copy.packs[0].content);
    EXPECT_EQ(co_await blamed_by(read()), base);
    bucket_.objects().erase(pack_key(base));
    EXPECT_EQ(co_await blamed_by(read()), base);
  });
}

TEST_F(PackReaderTest, RefusesAWrongPieceOrKey) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const Piece sound = (co_await ship(*node, {write_at(0, noise(1000, 1))})).recipes[0][0];
    PackReader reader(*store_, key_);
    for (const Piece& piece :
         {Piece{sound.pack, 0, 1000, sound.checksum + 1}, Piece{sound.pack, 1, 1000},
          Piece{sound.pack, ~uint64_t{0}, 10}, Piece{sound.pack, 0, ~0U}, Piece{sound.pack}}) {
      EXPECT_EQ(co_await blamed_by(reader.read({&piece, 1})), sound.pack);
    }
    EXPECT_EQ(co_await blamed_by(PackReader(*store_, Key{9}).read({&sound, 1})), sound.pack);
  });
}

TEST_F(PackReaderTest, StreamsEveryPieceAndFetchesEachFrameOnce) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes;
    for (uint64_t i = 0; i < 200; ++i) writes.push_back(write_at(i * kMiB, noise(100'000, i % 150)));
    const auto node = start_node(nullptr);
    const Shipped shipped = co_await ship(*node, writes);
    std::vector<Piece> pieces;
    for (const Recipe& recipe : shipped.recipes) pieces.insert(pieces.begin(), recipe.at(0));
    PackReader reader(*store_, key_, 96 * kMiB);
    std::set<size_t> delivered;
    co_await reader.stream(pieces, [&](size_t index, Bytes content) -> Task<> {
      EXPECT_TRUE(content == writes[writes.size() - 1 - index].content);
      EXPECT_TRUE(delivered.insert(index).second);
      co_return;
    });
    EXPECT_EQ(delivered.size(), writes.size());
    EXPECT_LT(bucket_.counters().downloaded_bytes, shipped.uploaded * 101 / 100);
  });
}

TEST_F(PackReaderTest, FetchesBasesAtMostTwiceWhenTheyOutgrowItsMemory) {
  constexpr size_t kPage = 8 * kKiB;
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    std::vector<Content> tables;
    for (uint64_t i = 0; i < 16; ++i)
      co_await ship(*node, {write_at(i * kMiB, tables.emplace_back(noise(32 * kPage, i)))});
    std::vector<HostWrite> edits;
    for (uint64_t i = 0; i < 16 * 32; ++i) {
      Content page(&tables[i % 16][i / 16 * kPage], &tables[i % 16][i / 16 * kPage] + kPage);
      ++page[100];
      edits.push_back(write_at((i % 16 * kMiB) + (i / 16 * kPage), page));
    }
    const Shipped shipped = co_await ship(*node, edits);
    for (const bool has_scratch : {false, true}) {
      PackReader reader(*store_, key_, 4 * kMiB);
      if (has_scratch) reader.scratch().emplace(testing::TempDir());
      bucket_.counters() = {};
      for (size_t i = 0; i < edits.size(); ++i)
        EXPECT_TRUE(flatten(co_await reader.read(shipped.recipes[i])) == edits[i].content);
      EXPECT_EQ(bucket_.counters().downloaded_bytes < bucket_.stored_bytes() * 5 / 2, has_scratch);
    }
  });
}

TEST_F(PackReaderTest, FetchesFewFramesWholeWhenScatteredReadsOutgrowItsMemory) {
  constexpr uint32_t kPage = 8 * kKiB;
  constexpr size_t kReads = 1200;
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    std::vector<Shipped> tables;
    for (uint64_t i = 0; i < 8; ++i)
      tables.push_back(co_await ship(*node, {write_at(i * kMiB, noise(kMiB, i))}));
    for (const bool has_scratch : {false, true}) {
      PackReader reader(*store_, key_, 6 * kMiB);
      if (has_scratch) reader.scratch().emplace(testing::TempDir());
      bucket_.counters() = {};
      for (size_t i = 0; i < kReads; ++i) {
        const Shipped& table = tables[i % tables.size()];
        const Piece piece = table.recipes[0][world_.below(table.recipes[0].size())];
        const PiecePart part{piece, static_cast<uint32_t>(world_.below(piece.length / kPage) * kPage), kPage};
        EXPECT_TRUE((co_await reader.read({&part, 1}, Fetching::kLeastBytes)).at(0) ==
                    table.writes[0].content.slice(piece.offset + part.skip, kPage));
      }
      EXPECT_LT(bucket_.counters().downloaded_bytes,
                has_scratch ? 2 * bucket_.stored_bytes() : kReads * 4 * kPage);
    }
  });
}

TEST_F(PackReaderTest, FetchesAgainWhatCameDamagedIntoScratch) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const Shipped shipped = co_await ship(*node, {write_at(0, noise(100'000, 1))});
    const Piece piece = shipped.recipes[0][0];
    const Bytes sound = bucket_.objects().at(pack_key(piece.pack));
    PackReader reader(*store_, key_);
    reader.scratch().emplace(testing::TempDir());
    bucket_.damage(pack_key(piece.pack), 500);
    EXPECT_TRUE(co_await reader.keep_in_scratch({piece.pack, piece.offset, piece.length}));
    bucket_.objects()[pack_key(piece.pack)] = sound;
    EXPECT_TRUE(flatten(co_await reader.read(shipped.recipes[0])) == shipped.writes[0].content);
  });
}

TEST_F(PackReaderTest, FollowsAPackThatIsRewrittenUnderIt) {
  world_.run([&]() -> Task<> {
    const PackId pack{1, 1};
    const Content content = noise(100'000, 1);
    const auto seal = [&](uint64_t offset, ByteView literals) {
      const uint16_t source = literals.empty() ? Step::kZeros : Step::kLiteral;
      const PackRange range{pack, offset, content.size()};
      return SealedFrame{range, {}, seal_frame(key_, range, {{{0, 100'000, 0, source}}, literals}, 1)};
    };
    PackReader reader(*store_, key_);
    for (const ByteView first : {ByteView(content), ByteView()}) {
      const std::array frames{seal(0, first), seal(content.size(), content)};
      bucket_.objects()[pack_key(pack)] = flatten(assemble_pack(key_, frames));
      co_await reader.directory(pack);
    }
    const Piece piece{pack, content.size(), 100'000, piece_checksum(content)};
    EXPECT_TRUE(flatten(co_await reader.read({&piece, 1})) == Bytes(content));
  });
}

// As a rebuild from the journals leaves it: the next version, with no bases.
void store_as_literals(sim::SimStore& bucket, const Key& key, PackId pack, ByteView content,
                       const std::vector<uint64_t>& ends) {
  std::vector<SealedFrame> frames;
  for (uint64_t start = 0; const uint64_t end : ends) {
    const PackRange range{pack, start, end - start};
    const Frame frame{{{.length = static_cast<uint32_t>(range.length)}},
                      content.subspan(start, range.length)};
    frames.push_back({range, {}, seal_frame(key, range, frame, 1)});
    start = end;
  }
  bucket.objects().erase(pack_key(pack));
  bucket.objects()[pack_key(pack, 1)] = flatten(assemble_pack(key, frames));
}

// As the rounds of a restore do, when each copies rows from frames that outgrow the memory.
TEST_F(PackReaderTest, OpensAFrameOnceForAllWhoWaitForIt) {
  world_.run([&]() -> Task<> {
    constexpr uint64_t kLength = 100'000;
    constexpr size_t kFrames = 12;
    constexpr size_t kReaders = 8;
    const PackId pack{1, 1};
    std::vector<uint64_t> ends;
    while (ends.size() < kFrames) ends.push_back((ends.size() + 1) * kLength);
    store_as_literals(bucket_, key_, pack, Content(ends.back(), 1), ends);
    FrameSource frames({*store_, key_}, 4 * kLength, Urgency::kData);
    co_await frames.tail(pack);
    std::set<std::shared_ptr<const void>> opened;
    co_await parallel_for(kReaders * kFrames, kReaders * kFrames, [&](size_t i) {
      return frames.with_frame({pack, i % kFrames * kLength, kLength},
                               [&](const FrameEntry&, const Frame& frame) -> Task<> {
                                 opened.insert(frame.literals_owner);
                                 co_await sleep_for(1ms);
                               });
    });
    EXPECT_EQ(opened.size(), kFrames);
  });
}

TEST_F(PackReaderTest, NeverPairsACachedFrameWithTheDirectoryOfAnotherVersion) {
  world_.run([&]() -> Task<> {
    constexpr uint32_t kLength = 100'000;
    const Content half = noise(kLength, 1);
    const Content content = noise(2 * kLength, 1);
    const PackRange base{{1, 1}, 0, kLength};
    const PackRange copy{{1, 2}, 0, kLength};
    const PackRange own{copy.pack, kLength, kLength};
    const auto literals = [&](PackRange range, ByteView bytes) {
      return SealedFrame{range, {}, seal_frame(key_, range, {{{.length = kLength}}, bytes}, 1)};
    };
    const ByteView rest = ByteView(content).subspan(kLength);
    bucket_.objects()[pack_key(base.pack)] = flatten(assemble_pack(key_, std::array{literals(base, half)}));
    const Frame delta{{{.length = kLength, .source = Step::kFirstBase}}};
    const std::array frames{SealedFrame{copy, {base}, seal_frame(key_, copy, delta, 1)}, literals(own, rest)};
    bucket_.objects()[pack_key(copy.pack)] = flatten(assemble_pack(key_, frames));

    PackReader reader(*store_, key_);
    const Piece first{copy.pack, 0, kLength, piece_checksum(half)};
    const Piece second{copy.pack, kLength, kLength, piece_checksum(rest)};
    EXPECT_TRUE(flatten(co_await reader.read({&first, 1})) == Bytes(half));
    store_as_literals(bucket_, key_, copy.pack, content, {kLength, 2 * kLength});
    EXPECT_TRUE(std::ranges::equal(flatten(co_await reader.read({&second, 1})).view(), rest));
    EXPECT_TRUE(flatten(co_await reader.read({&first, 1})) == Bytes(half));
  });
}

TEST_F(PackReaderTest, ReadsDeltasOfAPackThatWasCutIntoOtherFrames) {
  for (const bool knows_the_old_directory : {false, true}) {
    world_.run([&]() -> Task<> {
      const auto node = start_node(nullptr);
      const Content first = noise(300'000, 1);
      const PackId base = (co_await ship(*node, {write_at(0, first)})).recipes[0][0].pack;
      Content second = first;
      for (size_t at = 0; at < second.size(); at += 1000) second[at] ^= 1;
      const Shipped delta = co_await ship(*node, {write_at(0, second)});
      EXPECT_LT(delta.uploaded, 50'000U);
      PackReader reader(*store_, key_);
      if (knows_the_old_directory) co_await reader.directory(base);
      store_as_literals(bucket_, key_, base, first, {70'001, 200'000, first.size()});
      EXPECT_TRUE(flatten(co_await reader.read(delta.recipes[0])) == Bytes(second));
    });
  }
}

TEST_F(PackReaderTest, TriesOtherVersionsOfPacksWhoseBasesAreGone) {
  world_.run([&]() -> Task<> {
    std::vector<Piece> pieces;
    Chain written;
    std::set<PackId> bases;
    for (uint64_t seed = 1; seed <= 2; ++seed) {
      const auto node = start_node(nullptr);
      Content content = noise(300'000, seed);
      bases.insert((co_await ship(*node, {write_at(0, content)})).packs[0].id);
      for (size_t at = 0; at < content.size(); at += 1000) content[at] ^= 1;
      const Shipped delta = co_await ship(*node, {write_at(0, content)});
      const NewPack& pack = delta.packs[0];
      store_as_literals(bucket_, key_, pack.id, content, {content.size()});
      bucket_.objects()[pack_key(pack.id)] = flatten(pack.content);
      pieces.insert(pieces.end(), delta.recipes[0].begin(), delta.recipes[0].end());
      written.push_back(delta.writes[0].content);
    }
    for (const PackId base : bases) bucket_.objects().erase(pack_key(base));
    PackReader reader(*store_, key_);
    EXPECT_TRUE(flatten(co_await reader.read(pieces)) == flatten(written));
    const PiecePart part{pieces[0], 100, 1000};
    EXPECT_TRUE(flatten(co_await reader.read({&part, 1}, Fetching::kLeastBytes)) ==
                written[0].slice(100, 1000));

    bucket_.damage(pack_key(pieces[0].pack, 1), 500);
    EXPECT_TRUE(bases.contains((co_await blamed_by(reader.read(pieces))).value_or(PackId{})));
  });
}

TEST_F(PackReaderTest, TriesOtherVersionsOfABaseThatGivesWrongBytes) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    Content content = noise(300'000, 1);
    const NewPack base = (co_await ship(*node, {write_at(0, content)})).packs[0];
    for (size_t at = 0; at < content.size(); at += 1000) content[at] ^= 1;
    const Shipped delta = co_await ship(*node, {write_at(0, content)});
    // Readers take version 0 first. It reads as zeros, as it would if its own base had been hollowed.
    store_as_literals(bucket_, key_, base.id, Content(content.size()), {content.size()});
    bucket_.objects()[pack_key(base.id)] =
        std::exchange(bucket_.objects().at(pack_key(base.id, 1)), flatten(base.content));
    co_await expect_exact(delta);
  });
}

// Each pack copies from the one before. The second was lost and healed, so the first was hollowed. Then the
// second came back. The third has an old version too, which is damaged.
TEST_F(PackReaderTest, ReadsPastAnOldVersionThatCopiesFromAHollowedBase) {
  world_.run([&]() -> Task<> {
    constexpr uint32_t kLength = 100'000;
    const Content content = noise(kLength, 1);
    const auto store = [&](uint32_t serial, uint32_t version, uint16_t source) {
      const PackRange range{{1, serial}, 0, kLength};
      Frame frame{{{.length = kLength, .source = source}}};
      if (source == Step::kLiteral) frame.literals = content;
      SealedFrame sealed{range, {}, seal_frame(key_, range, frame, 1)};
      if (source == Step::kFirstBase) sealed.bases.push_back({{1, serial - 1}, 0, kLength});
      bucket_.objects()[pack_key(range.pack, version)] = flatten(assemble_pack(key_, std::array{sealed}));
    };
    const Piece piece{{1, 4}, 0, kLength, piece_checksum(content)};
    const auto read = [&]() -> Task<> {
      PackReader reader(*store_, key_);
      EXPECT_TRUE(flatten(co_await reader.read({&piece, 1})) == Bytes(content));
    };
    store(1, 2, Step::kZeros);
    store(2, 0, Step::kFirstBase);
    store(2, 1, Step::kLiteral);
    store(3, 1, Step::kFirstBase);
    bucket_.damage(pack_key({1, 3}, 1), 1);
    store(3, 2, Step::kFirstBase);
    store(4, 0, Step::kFirstBase);
    EXPECT_EQ(co_await blamed_by(read()), std::nullopt);
    bucket_.objects().erase(pack_key({1, 2}, 1));
    EXPECT_EQ(co_await blamed_by(read()), piece.pack);
  });
}

TEST_F(PackReaderTest, TriesEachVersionOfADamagedPack) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const Shipped shipped = co_await ship(*node, {write_at(0, noise(100'000, 1))});
    const PackId pack = shipped.packs[0].id;
    const Bytes sound = flatten(shipped.packs[0].content);
    bucket_.objects()[pack_key(pack, 1)] = sound;
    bucket_.objects()[pack_key(pack, 2)] = sound.slice(0, 1000);
    bucket_.damage(pack_key(pack), 500);
    co_await expect_exact(shipped);
    bucket_.objects().erase(pack_key(pack));
    co_await expect_exact(shipped);
  });
}

TEST(PackKey, ParsesOnlyItsOwn) {
  const PackId pack{0xfedcba9876543210, 77};
  EXPECT_EQ(parse_pack_key(pack_key(pack)), pack);
  for (const std::string& key :
       {std::string(), std::string("packs/-"), pack_key(pack) + "x", "x" + pack_key(pack)}) {
    EXPECT_EQ(parse_pack_key(key), std::nullopt);
  }
}

}  // namespace
}  // namespace varve
