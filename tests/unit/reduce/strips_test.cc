#include "estate.h"

namespace varve {
namespace {

constexpr size_t kPage = 8 * kKiB;

// A few stock rows, each with a fresh start: 4:1, with nothing to gain from far away.
Content rows(size_t size, uint64_t seed) {
  Content content = noise(size, seed);
  const Content stock = noise(16 * 64, 99);
  for (size_t at = 0; at < size; at += 64)
    std::copy_n(&stock[(content[at] % 16 * 64) + 14], 50, &content[at + 14]);
  return content;
}

// Words from a vocabulary that is larger than a strip.
Content prose(size_t size, uint64_t seed) {
  const Content words = noise(4000 * 16, 98);
  std::mt19937_64 random(seed);
  Content content(size);
  for (size_t at = 0; at < size; at += 16) std::copy_n(&words[random() % 4000 * 16], 16, &content[at]);
  return content;
}

Content mostly_zeros(size_t size, uint64_t seed) {
  Content content = noise(size, seed);
  for (size_t at = 0; at < size; at += kPage) std::fill_n(&content[at + (kPage / 4)], kPage / 4 * 3, 0);
  return content;
}

class StripsTest : public Estate {
 protected:
  Task<Shipped> ship_alone(Content content) {
    const auto node = start_node(nullptr);
    co_return co_await ship(*node, {write_at(0, std::move(content))});
  }

  Task<FrameEntry> first_frame(const Shipped& shipped) {
    co_return (co_await PackReader(*store_, key_).directory(shipped.packs[0].id))->frames[0];
  }

  // Nothing if it is found damaged.
  Task<std::optional<Bytes>> read_part(PiecePart part) {
    try {
      co_return (co_await PackReader(*store_, key_).read({&part, 1}, Fetching::kLeastBytes)).at(0);
    } catch (const PackError&) {
      co_return std::nullopt;
    }
  }
};

TEST_F(StripsTest, APageCostsASmallShareOfItsFrame) {
  world_.run([&]() -> Task<> {
    Content like_a_dictionary = rows(4 * kMiB, 4);
    std::ranges::copy(Content{0x37, 0xa4, 0x30, 0xec}, like_a_dictionary.begin());
    co_await expect_exact(co_await ship_alone(like_a_dictionary));

    for (const Content& content : {noise(kMiB, 1), rows(4 * kMiB, 2), mostly_zeros(4 * kMiB, 3)}) {
      const Shipped shipped = co_await ship_alone(content);
      co_await expect_exact(shipped);
      const FrameEntry frame = co_await first_frame(shipped);
      for (int round = 0; round < 40; ++round) {
        const Piece piece = shipped.recipes[0][round % 3];
        const auto skip = static_cast<uint32_t>(round == 0 ? 0 : world_.random() % (piece.length - kPage));
        const PiecePart part{piece, skip, kPage};
        PackReader reader(*store_, key_);
        co_await reader.directory(frame.content.pack);
        const uint64_t before = bucket_.counters().downloaded_bytes;
        const auto read = co_await reader.read({&part, 1}, Fetching::kLeastBytes);
        EXPECT_TRUE(read.at(0) == shipped.writes[0].content.slice(piece.offset + skip, kPage));
        EXPECT_LT(bucket_.counters().downloaded_bytes - before, frame.stored.length / 25);
      }
    }
  });
}

TEST_F(StripsTest, AnyPartsEqualWhatWasWrittenThroughCopiesAndZeros) {
  world_.run([&]() -> Task<> {
    const Content literals = noise(kMiB, 1);
    Content content;
    Frame frame{.literals = literals};
    for (uint32_t used = 0; used < literals.size();) {
      const auto source = static_cast<uint16_t>(used < 64 * kKiB ? 0 : world_.below(3));
      const auto length = static_cast<uint32_t>(std::min(1 + world_.below(9000), literals.size() - used));
      const auto from =
          static_cast<uint32_t>(source == Step::kSelf ? world_.below(frame.length() - length) : used);
      frame.add({frame.length(), length, source == Step::kZeros ? 0 : from, source});
      for (size_t at = from; at < from + length; ++at)
        content.push_back(source == Step::kZeros ? 0 : (source == Step::kSelf ? content : literals)[at]);
      if (source == Step::kLiteral) used += length;
    }
    const auto length = static_cast<uint32_t>(content.size());
    const Piece piece{{1, 1}, 0, length, piece_checksum(content)};
    frame.pieces = {{0, length, piece.checksum}};
    const SealedFrame sealed{
        {piece.pack, 0, length}, {}, seal_frame(key_, {piece.pack, 0, length}, frame, 1)};
    bucket_.objects()[pack_key(piece.pack)] = flatten(assemble_pack(key_, {&sealed, 1}));
    for (int round = 0; round < 300; ++round) {
      const auto size = static_cast<uint32_t>(1 + world_.below(20'000));
      const auto skip = static_cast<uint32_t>(world_.below(length - size + 1));
      const auto read = co_await read_part({piece, skip, size});
      EXPECT_TRUE(read && std::ranges::equal(read->view(), std::span(content).subspan(skip, size)));
    }
    EXPECT_LT(bucket_.counters().downloaded_bytes, 300 * literals.size() / 4);
  });
}

TEST_F(StripsTest, DataThatWouldGrowIsStoredWhole) {
  world_.run([&]() -> Task<> {
    Content changing = noise(256 * kKiB, 1);
    std::ranges::copy(prose(kMiB, 2), std::back_inserter(changing));
    for (const Content& content : {prose(kMiB, 1), changing}) {
      const Shipped shipped = co_await ship_alone(content);
      EXPECT_EQ((co_await first_frame(shipped)).head_size, 0);
      co_await expect_exact(shipped);
    }
  });
}

TEST_F(StripsTest, DamageIsFoundWhereverItLies) {
  world_.run([&]() -> Task<> {
    const Shipped shipped = co_await ship_alone(rows(kMiB, 1));
    const FrameEntry frame = co_await first_frame(shipped);
    const Piece piece = shipped.recipes[0][0];
    const std::string key = pack_key(piece.pack);
    const Bytes sound = bucket_.objects().at(key);
    const Bytes right = shipped.writes[0].content.slice(1, piece.length - 1);
    EXPECT_TRUE(co_await read_part({piece, 1, piece.length - 1}) == right);
    for (size_t at = 0; at < frame.stored.length; at += at < 40 ? 1 : 1997) {
      bucket_.damage(key, at);
      const auto read = co_await read_part({piece, 1, piece.length - 1});
      EXPECT_TRUE(!read || (read == right && at > frame.stored.length / 5)) << at;
      EXPECT_THROW(co_await verify_pack({*store_, key_}, piece.pack, Urgency::kData), PackError) << at;
      bucket_.objects()[key] = sound;
    }
  });
}

TEST_F(StripsTest, APieceIsReadInPartOnlyUnderTheHostsChecksum) {
  world_.run([&]() -> Task<> {
    const Shipped shipped = co_await ship_alone(noise(kMiB, 1));
    Piece other = shipped.recipes[0][1];
    ++other.checksum;
    EXPECT_FALSE(co_await read_part({other, 0, kPage}));

    // As hollowing leaves it, or a fault between the host's checksum and the frame.
    const FrameEntry entry = co_await first_frame(shipped);
    const std::string key = pack_key(other.pack);
    Frame frame = open_frame(key_, entry, bucket_.objects().at(key).slice(0, entry.stored.length));
    Content changed(frame.literals.begin(), frame.literals.end());
    changed[other.offset + 5] ^= 1;
    frame.literals = changed;
    const SealedFrame sealed{entry.content, {}, seal_frame(key_, entry.content, frame, 1)};
    bucket_.objects()[key] = flatten(assemble_pack(key_, {&sealed, 1}));
    EXPECT_TRUE(co_await read_part({shipped.recipes[0][0], 0, kPage}));
    EXPECT_FALSE(co_await read_part({shipped.recipes[0][1], 0, kPage}));
  });
}

TEST_F(StripsTest, WhatOneVersionOfAPackVouchedForIsNotTakenFromTheNext) {
  world_.run([&]() -> Task<> {
    const Shipped shipped = co_await ship_alone(noise(kMiB, 1));
    const PiecePart part{shipped.recipes[0][1], 0, kPage};
    PackReader reader(*store_, key_);
    co_await reader.read({&part, 1}, Fetching::kLeastBytes);

    const PackRange range = (co_await first_frame(shipped)).content;
    const Frame hollow{.steps = {{.length = static_cast<uint32_t>(range.length), .source = Step::kZeros}}};
    const SealedFrame sealed{range, {}, seal_frame(key_, range, hollow, 1)};
    bucket_.objects()[pack_key(range.pack, 1)] = flatten(assemble_pack(key_, {&sealed, 1}));
    bucket_.objects().erase(pack_key(range.pack));
    EXPECT_THROW(co_await reader.read({&part, 1}, Fetching::kLeastBytes), PackError);
  });
}

TEST_F(StripsTest, ABaseIsReadInPartToo) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const Shipped first = co_await ship(*node, {write_at(0, noise(kMiB, 1))});
    const Bytes old = first.writes[0].content.slice(300 * kKiB, 32 * kKiB);
    const Shipped copy = co_await ship(*node, {write_at(kGiB, {old.view().begin(), old.view().end()})});
    EXPECT_LT(copy.uploaded, kPage);
    const uint64_t before = bucket_.counters().downloaded_bytes;
    EXPECT_TRUE(co_await read_part({copy.recipes[0][0], 5, kPage}) == old.slice(5, kPage));
    EXPECT_LT(bucket_.counters().downloaded_bytes - before, 128 * kKiB);
  });
}

}  // namespace
}  // namespace varve
