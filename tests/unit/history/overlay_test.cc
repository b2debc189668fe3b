#include "history/overlay.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

class Overlays : public testing::Test {
 protected:
  Overlays() {
    fs::create_directories(folder);
    Descriptor(image, O_RDWR | O_CREAT).sync();
  }
  ~Overlays() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / fmt::format("varve-overlay-{}", getpid());
  const fs::path image = folder / "image";
};

TEST_F(Overlays, ChangesLandInOrder) {
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMiB);
    Scope clients;
    clients.spawn(overlay.write(0, Bytes(std::string("old"))));
    clients.spawn(overlay.write(0, Bytes(std::string("N"))));
    clients.spawn(overlay.zero(1, 1));
    co_await clients.join();
    EXPECT_EQ((co_await overlay.read({0, 3})).text(), std::string("N\0d", 3));
  });
}

TEST_F(Overlays, ScratchForTheLargestVolumeNeedsNoLargeFile) {
  constexpr uint64_t kTiB = 1024 * kGiB;
  EventLoop().run([&]() -> Task<> {
    Overlay overlay(image, kMaxVolumeSize);
    co_await overlay.write((17 * kTiB) - 3, Bytes(std::string("across")));
    co_await overlay.zero((17 * kTiB) - 1, 2);
    EXPECT_EQ((co_await overlay.read({(17 * kTiB) - 3, 6})).text(), std::string_view("ac\0\0ss", 6));
  });
  for (const auto& file : fs::directory_iterator(folder)) EXPECT_LE(file.file_size(), kTiB);
}

}  // namespace
}  // namespace varve
