#include "history/image_target.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/runtime/event_loop.h"
#include "world/failure.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

// A restore has died when only the first of its two images had its name.
class HalfNamed : public testing::Test {
 protected:
  HalfNamed() {
    EventLoop().run([&]() -> Task<> {
      FolderTarget target(folder, GroupId{1}, Timestamp(1s), volumes);
      co_await target.open();
      co_await target.finish();
    });
    fs::rename(folder / ".varve-restore/a.partial", folder / "a.img");
  }
  ~HalfNamed() override { fs::remove_all(folder); }

  Task<> restore_again() const {
    FolderTarget target(folder, GroupId{1}, Timestamp(1s), volumes);
    EXPECT_TRUE((co_await target.open()).has_value());
    co_await target.finish();
    target.publish();
  }

  const fs::path folder = fs::temp_directory_path() / fmt::format("varve-named-{}", getpid());
  const Shapes volumes{{VolumeId{1}, {"a", kKiB}}, {VolumeId{2}, {"b", kKiB}}};
};

TEST_F(HalfNamed, TheNextRestoreGoesOn) {
  EventLoop().run([&] { return restore_again(); });
  EXPECT_TRUE(fs::exists(folder / "a.img") && fs::exists(folder / "b.img"));
}

TEST_F(HalfNamed, AnImageThatHasBeenWrittenSinceIsLeftAlone) {
  fs::last_write_time(folder / "a.img", fs::last_write_time(folder / "a.img") + 1s);
  EventLoop().run([&]() -> Task<> { EXPECT_EQ(co_await failure_of(restore_again()), ErrorCode::kExists); });
  EXPECT_TRUE(fs::exists(folder / "a.img"));
}

}  // namespace
}  // namespace varve
