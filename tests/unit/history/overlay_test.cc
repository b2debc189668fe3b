#include "history/overlay.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEntry = 24;

class OverlayLog : public testing::Test {
 protected:
  OverlayLog() {
    fs::create_directories(folder);
    Descriptor(image, O_RDWR | O_CREAT).sync();
  }
  ~OverlayLog() override { fs::remove_all(folder); }

  void write_and_flush(const std::vector<uint64_t>& offsets) {
    EventLoop().run([&]() -> Task<> {
      Overlay overlay(image, kMiB, log);
      for (const uint64_t offset : offsets) co_await overlay.write(offset, Bytes(std::string("x")));
      co_await overlay.flush();
    });
  }

  void spoil(uint64_t entry) const {
    Descriptor(log, O_RDWR).write(entry * kEntry, {Bytes(std::string("?"))});
  }
  std::vector<Range> held() const { return Overlay(image, kMiB, log).held(0, kMiB); }

  const fs::path folder = fs::temp_directory_path() / fmt::format("varve-overlay-{}", getpid());
  const fs::path image = folder / "image";
  const fs::path log = folder / "log";
};

TEST_F(OverlayLog, DamageToAFlushedEntryIsRefused) {
  write_and_flush({10, 20});
  spoil(1);
  EXPECT_THROW(held(), Error);
}

TEST_F(OverlayLog, ATornFlushLosesNothingEarlierOrLater) {
  write_and_flush({10});
  write_and_flush({20, 30});
  const Descriptor entries(log, O_RDWR);  // As if the last two had shared a sync, which never ended.
  entries.write(3 * kEntry, {entries.read(4 * kEntry, kEntry)});
  fs::resize_file(log, 4 * kEntry);
  spoil(2);
  write_and_flush({40});
  EXPECT_EQ(held(), (std::vector<Range>{{10, 1}, {30, 1}, {40, 1}}));
}

TEST_F(OverlayLog, NoChangeOvertakesOneThatWaitsToBegin) {
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMiB, log);
    overlay.before_change = [](Range, Bytes content) -> Task<> {
      if (content.text() == "old") co_await sleep_for(300ms);
    };
    Scope clients;
    clients.spawn(overlay.write(0, Bytes(std::string("old"))));
    clients.spawn(overlay.write(0, Bytes(std::string("N"))));
    clients.spawn(overlay.zero(1, 1));
    co_await clients.join();
    EXPECT_EQ((co_await overlay.read({0, 3})).text(), std::string("N\0d", 3));
  });
}

TEST_F(OverlayLog, AnAcknowledgedChangeOutlastsARestartWithoutAFlush) {
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMiB, log);
    co_await parallel_for(8, 8, [&](size_t i) { return overlay.write(i, Bytes(std::string("x"))); });
    co_await overlay.zero(8, 2);
  });
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMiB, log);
    std::vector<Filled> moment{{{}, Bytes(std::string(12, 'o'))}};
    co_await overlay.fill(std::move(moment));
    EXPECT_EQ((co_await overlay.read({0, 12})).text(), std::string_view("xxxxxxxx\0\0oo", 12));
  });
}

TEST_F(OverlayLog, AStampStaysUntilTheCopyEndsAndCoversNoChange) {
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, 12, log);
    const auto content = [&] { return std::string(Descriptor(image, O_RDONLY).read(0, 12).text()); };
    co_await overlay.write(2, Bytes(std::string("x")));
    std::vector<Range> places{{1, 3}, {6, 4}};
    co_await overlay.stamp(std::move(places), Bytes(std::string("STMP")));
    std::vector<Filled> moment{{{}, Bytes(std::string("abcdefgh"))}};
    co_await overlay.fill(std::move(moment));
    co_await overlay.fill_zeros(Extents(1, Extent{.offset = 8, .length = 4}));
    co_await overlay.write(6, Bytes(std::string("y")));
    EXPECT_EQ(content(), std::string("aSxMefyTMP\0\0", 12));
    co_await overlay.finish_filling();
    EXPECT_EQ(content(), std::string("abxdefyh\0\0\0\0", 12));
  });
}

TEST_F(OverlayLog, ScratchForTheLargestVolumeNeedsNoLargeFile) {
  constexpr uint64_t kTiB = 1024 * kGiB;
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMaxVolumeSize, std::nullopt);
    co_await overlay.write((17 * kTiB) - 3, Bytes(std::string("across")));
    co_await overlay.zero((17 * kTiB) - 1, 2);
    EXPECT_EQ((co_await overlay.read({(17 * kTiB) - 3, 6})).text(), std::string_view("ac\0\0ss", 6));
  });
  for (const auto& file : fs::directory_iterator(folder)) EXPECT_LE(file.file_size(), kTiB);
}

}  // namespace
}  // namespace varve
