#include "history/page_sums.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPage = 4096;

Bytes pages_of(char letter, size_t count = 1) { return Bytes(std::string(count * kPage, letter)); }

class FillSums : public testing::Test {
 protected:
  ~FillSums() override { fs::remove_all(folder); }

  static fs::path make_folder() {
    const fs::path path = fs::temp_directory_path() / fmt::format("varve-sums-{}", getpid());
    fs::create_directories(path);
    return path;
  }

  PageSums::Change announce(uint64_t offset, const Bytes& content) {
    const PageSums::Change change = sums.expect({offset, content.size()}, content);
    sums.permit(change);
    return change;
  }

  void write(uint64_t offset, const Bytes& content) {
    const PageSums::Change change = announce(offset, content);
    target.write(offset, {content});
    sums.settle({change});
  }

  bool passes_after_a_restart() const { return PageSums(folder / "sums").are_in(target); }

  const fs::path folder = make_folder();
  Descriptor target{folder / "target", O_RDWR | O_CREAT};
  PageSums sums{folder / "sums"};
};

TEST_F(FillSums, ADiskThatLacksAnyOneWriteFails) {
  const std::vector<uint64_t> offsets{0, kPage + 7, (5 * kPage) - 2, 3 * kMiB, 64 * kGiB};
  for (const uint64_t offset : offsets) write(offset, Bytes(std::string("mine")));
  EXPECT_TRUE(passes_after_a_restart());
  for (const uint64_t offset : offsets) {
    target.write(offset + 3, {Bytes(std::string("?"))});
    EXPECT_FALSE(passes_after_a_restart()) << offset;
    target.write(offset + 3, {Bytes(std::string("e"))});
  }
}

TEST_F(FillSums, AnInterruptedWriteLeavesEitherVersionButNoOlderOne) {
  write(0, pages_of('a', 2));
  write(0, pages_of('b', 2));
  announce(0, pages_of('c', 2));
  EXPECT_TRUE(passes_after_a_restart());
  target.write(0, {pages_of('c')});
  EXPECT_TRUE(passes_after_a_restart());
  target.write(kPage, {pages_of('a')});
  EXPECT_FALSE(passes_after_a_restart());
}

TEST_F(FillSums, TwoWritesUnderWayNeverFailTheTarget) {
  write(0, pages_of('a'));
  const PageSums::Change first = announce(0, pages_of('b'));
  const PageSums::Change second = announce(0, pages_of('c'));
  target.write(0, {pages_of('b')});
  EXPECT_TRUE(passes_after_a_restart());
  target.write(0, {pages_of('c')});
  sums.settle({first});
  EXPECT_TRUE(passes_after_a_restart());
  sums.settle({second});
  target.write(0, {pages_of('b')});
  EXPECT_FALSE(passes_after_a_restart());
}

TEST_F(FillSums, AWriteDoesNotSettleALaterOneWithTheSameBytes) {
  const PageSums::Change first = announce(0, pages_of('a'));
  announce(0, pages_of('b'));
  announce(0, pages_of('a'));
  sums.settle({first});
  target.write(0, {pages_of('b')});
  EXPECT_TRUE(passes_after_a_restart());
}

TEST_F(FillSums, ALongZeroingEndsTheSumsThatItCoversAndNoOthers) {
  for (const uint64_t offset : {kPage, 99 * kMiB, 100 * kMiB}) write(offset, pages_of('a'));
  const PageSums::Change zeroing = sums.expect({100, (100 * kMiB) - 100}, {});
  for (const uint64_t offset : {kPage, 99 * kMiB}) target.write(offset, {pages_of('\0')});
  sums.settle({zeroing});
  EXPECT_TRUE(passes_after_a_restart());
  target.write(kPage, {pages_of('a')});
  EXPECT_FALSE(passes_after_a_restart());
  for (const uint64_t offset : {kPage, 100 * kMiB}) target.write(offset, {pages_of('\0')});
  EXPECT_FALSE(passes_after_a_restart());
}

TEST_F(FillSums, TheCopyMayOverwriteAnInterruptedWrite) {
  write(0, Bytes(std::string("mine")));
  announce(0, pages_of('b'));
  target.write(0, {pages_of('b')});
  sums.forget_missing(target, false);
  target.write(4, {pages_of('o')});
  EXPECT_TRUE(sums.knows({0, kPage}));
  EXPECT_FALSE(sums.knows({kPage, kPage}));
  EXPECT_TRUE(passes_after_a_restart());
}

TEST_F(FillSums, APersonWhoOverrulesThemIsNotAskedAgain) {
  write(0, pages_of('a', 2));
  target.write(0, {pages_of('?')});
  sums.forget_missing(target, false);
  EXPECT_FALSE(passes_after_a_restart());
  sums.forget_missing(target, true);
  EXPECT_TRUE(passes_after_a_restart());
  target.write(kPage, {pages_of('?')});
  EXPECT_FALSE(passes_after_a_restart());
}

}  // namespace
}  // namespace varve
