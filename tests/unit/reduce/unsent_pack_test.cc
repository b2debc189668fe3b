// The checks that stand between the reducer and the release of the journals.
#include "stored/pack/unsent_pack.h"

#include <gtest/gtest.h>

#include "node/ship/recipe_check.h"

namespace varve {
namespace {

constexpr PackId kPack{7, 1};
constexpr PackRange kBase{{7, 0}, 0, 26};
constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyz";
const Key kKey{1};

Piece piece_of(std::string_view content, uint64_t offset = 0) {
  return {kPack, offset, static_cast<uint32_t>(content.size()), piece_checksum(as_view(content))};
}

// "1234", a copy of that, and four bytes of the base.
UnsentPack pack_with(uint32_t own_from, uint32_t base_from) {
  Frame frame{.literals = as_view("1234")};
  frame.add({.length = 4});
  frame.add({.start = 4, .length = 3, .from = own_from, .source = Step::kSelf});
  frame.add({.start = 7, .length = 4, .from = base_from, .source = Step::kFirstBase});
  const PackRange content{kPack, 0, frame.length()};
  const std::vector<SealedFrame> frames = {{content, {kBase}, seal_frame(kKey, content, frame, 1)}};
  return {kKey, kPack, assemble_pack(kKey, frames)};
}

void read_alphabet(PackRange /*base*/, const Step& step, uint8_t* out) {
  copy_bytes(as_view(kAlphabet.substr(step.from, step.length)), out);
}

TEST(UnsentPack, RefusesAPieceThatReadsBackOtherwise) {
  const std::vector pieces = {piece_of("12341"), piece_of("23cdef", 5)};
  EXPECT_NO_THROW(pack_with(0, 2).require_pieces(0, pieces, read_alphabet));
  EXPECT_THROW(pack_with(1, 2).require_pieces(0, pieces, read_alphabet), PackError);
  EXPECT_THROW(pack_with(0, 3).require_pieces(0, pieces, read_alphabet), PackError);
  EXPECT_THROW(pack_with(0, 2).require_pieces(0, pieces), PackError);
  EXPECT_THROW(pack_with(0, 2).sort_by_frame({piece_of("defg", 8)}), PackError);
}

TEST(UnsentPack, ARangesImageShowsWhereItCopiesFrom) {
  const auto image = [](const UnsentPack& pack, Range range) {
    return RangeImage(pack.frames()[0], pack.open(0), range);
  };
  EXPECT_TRUE(image(pack_with(0, 2), {0, 7}) == image(pack_with(0, 3), {0, 7}));
  EXPECT_FALSE(image(pack_with(0, 2), {0, 11}) == image(pack_with(0, 3), {0, 11}));
  EXPECT_FALSE(image(pack_with(0, 2), {4, 3}) == image(pack_with(1, 2), {4, 3}));
}

TEST(RecipeCheck, TakesOnlyThePiecesOfWhatTheHostWrote) {
  Record write = make_write(0, Bytes(std::string("abcd\0\0", 6)));
  const Piece zeros{.length = 2};
  EXPECT_TRUE(is_recipe_of(write, {piece_of("ab"), piece_of("cd"), zeros}, {kPack}));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("cd"), piece_of("ab"), zeros}, {kPack}));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("ab"), zeros, zeros}, {kPack}));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("abcd")}, {kPack}));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("abcd"), zeros, zeros}, {kPack}));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("abcd"), zeros}, {}));
  write.payload = Bytes(std::string("abce\0\0", 6));
  EXPECT_FALSE(is_recipe_of(write, {piece_of("abce"), zeros}, {kPack}));
}

}  // namespace
}  // namespace varve
